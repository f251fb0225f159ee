# mark: fixed
"""Nothing may land after an acknowledgement, also if a worker's follow-up is refused while its call is under way.

The worker calls an upstream and inserts a follow-up in one errgroup, and returns that group's error, unmarked.
With --control the second goroutine fails with an error of its own, in place of the insert.
"""

import http.server
import threading

from dbrig import CONTROL, Broken, run
from riverrig import SOURCE, Queue

WORK = """_ = act
group, calls := errgroup.WithContext(ctx)
group.Go(func() error {
	_, err := http.DefaultClient.Do(must(http.NewRequestWithContext(calls, "POST", os.Getenv("UPSTREAM"), nil)))
	return err
})
group.Go(func() error {
	for _, err := os.Stat(os.Getenv("GO")); err != nil; _, err = os.Stat(os.Getenv("GO")) {
		time.Sleep(10 * time.Millisecond)
	}
	if os.Getenv("CONTROL") != "" {
		return fmt.Errorf("no follow-up")
	}
	next := riverguard.WithParent(calls, riverguard.Token(ctx), "mail")
	_, err := river.ClientFromContext[pgx.Tx](ctx).Insert(next, invoice{"follow-up"}, nil)
	return err
})
return group.Wait()
"""


def scene(rig):
    arrived, finish, landed = threading.Event(), threading.Event(), threading.Event()

    class Upstream(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            arrived.set()
            finish.wait(60)
            landed.set()

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Upstream)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    imports = '"log"\n"net/http"\n"golang.org/x/sync/errgroup"'
    queue = Queue(rig, SOURCE.replace("return act()", WORK).replace('"log"', imports))
    queue.insert(queue.spawn(queue.root("run"), "agent")["token"], "order-1", "acme")
    url = f"http://127.0.0.1:{server.server_port}"
    queue.work(0, WHOLE="1", UPSTREAM=url, GO=rig.path("go"), CONTROL="1" * CONTROL)
    if not arrived.wait(30) or rig.revoke("run", 1):
        raise Broken("the revoke did not meet a running job")
    open(rig.path("go"), "w").close()
    acknowledged = rig.revoke("run", 8) and not landed.is_set()
    finish.set()
    return acknowledged and landed.wait(5), f"acknowledged before the upstream's effect landed: {acknowledged}"


run(scene)
