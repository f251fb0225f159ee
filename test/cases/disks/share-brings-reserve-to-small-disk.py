# mark: by-hand
"""Each of two partitions has about 6,400 open permits. A sink with a disk of 850 MiB is added to the healthy cluster, and
nothing else is done. Effects must go on. The disk is a tmpfs in a mount namespace of that node's own (needs the right
to make one). --control makes it larger."""

from concurrent.futures import ThreadPoolExecutor

from disks import *

with nodes.Cluster([{"name": "billing", "external": True, "partitions": 2}], machines=ZONES, edges=0, shards=1) as c:
    tokens = [c.carrier(f"run-{i}", ["billing"]) for i in range(64)]
    with ThreadPoolExecutor(12) as pool:
        refusals = pool.map(lambda i: c.admit(tokens[i % 64], f"open-{i}")[0], range(64 * 200))
        any(refusals) and give_up("a permit was refused")
    c.must_run("node", "repair", "on", "--after", "3s")  # The default does the same after three minutes.
    c.must_run("node", "add", "sink-3", "--like", "sink-0", "--host", "127.0.0.4", "--zone", "zone-4")
    c.reload()
    os.makedirs(c.data("sink-3"), exist_ok=True)
    mount = f'mount -t tmpfs -o size={"2g" if CONTROL else "850m"} tmpfs "$0" && exec "$@"'
    c.start("sink-3", prefix=["unshare", "--mount", "sh", "-c", mount, c.data("sink-3")])
    c.ready("sink-3") or give_up("the new node did not start: " + c.log("sink-3")[-300:])
    time.sleep(20)
    refused = [reason for token in tokens[:16] if (reason := c.admit(token, "new", seconds=1)[0])]
    print(c.run("status")[1])
    saw = f"20 s after a node was added, {len(refused)} of 16 roots get no permit {set(refused) or ''}"
    finish([saw] * bool(refused), saw)
