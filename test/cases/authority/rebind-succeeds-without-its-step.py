"""A rebind cannot move a step, a revoke ends that step, and the repeated rebind succeeds without a word of it.

The step's birth root has used up its rebinds. --control leaves them unused.
"""

import concurrent.futures
import json

from rig import CONTROL, Cluster, main, need, until

TICKETS = ["tickets"]


def rebind(c, root, *carriers):
    body = {"carriers": [carrier["id"] for carrier in carriers], "toRoot": root, "toEpoch": 1}
    return c.call("authority", "Authority/Rebind", body, seconds=120, timeout=30)


def use_up_rebinds(c, root):
    batches = [c.spawn(root, TICKETS, *(f"{batch}{i}" for i in range(1000))) for batch in "ab"]

    def rebind_all(n):
        c.root(f"other-{n}", TICKETS)
        for batch in batches:
            reply = rebind(c, f"other-{n}", *batch)
            need(reply.reason in (None, "TOO_LARGE"), f"Rebind: {reply}")

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        list(pool.map(rebind_all, range(50)))


def scene():
    with Cluster("--services", "tickets") as c:
        parent, old = c.agent("first"), c.root("old", TICKETS)
        need(rebind(c, "old", parent).reason is None, "the first rebind failed")
        c.ok("revoke", "first", "--reason", "replaced", "--yes")
        spec = {"name": "step", "kind": "step", "services": TICKETS}
        step = c.must("authority", "Authority/Spawn", {"token": parent["token"], "carriers": [spec]})["carriers"][0]
        c.root("new", TICKETS)
        if CONTROL:
            need(rebind(c, "new", parent).reason is None, "the second rebind failed")
        else:
            use_up_rebinds(c, old)
            body = {"carriers": [parent["id"]], "toRoot": "new", "toEpoch": 1}
            need(until(lambda: step["id"] in str(c.api("Authority/Rebind", body)), 60), "no answer named the step")
        c.ok("revoke", "old", "--reason", "replaced", "--yes")
        again = rebind(c, "new", parent)
        need(c.acts(parent), "the parent has ended")
        lost = not c.acts(step)
        silent = again.reason is None and step["id"] not in json.dumps(again.body)
    return lost and silent, f"the step {'has ended' if lost else 'acts'}, and the repeated rebind got {again.body}"


main(scene)
