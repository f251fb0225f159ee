"""A cluster runs an earlier release (ROOTFENCE_OLD), and one proxy has calls under way that take 8 s. All three sinks
are told to stop at once, and each starts with the new program as soon as it has exited. The calls must settle, and no
revoke may need a person. --control starts the earlier release again."""

import os
import time

from rig import CONTROL, Api, Cluster, background, need, run, wait_for

NEW, OLD = os.environ["ROOTFENCE"], os.environ.get("ROOTFENCE_OLD")


def main():
    need(OLD, "set ROOTFENCE_OLD")
    os.environ["ROOTFENCE"] = OLD
    api = Api(lambda r: time.sleep(8) or r.reply(201, {"id": 7}))
    with Cluster(api.url) as c:
        agents = [c.agent() for _ in range(6)]  # Some fall to partitions that another node leads.
        calls = [background(c.send, token, "POST", "/orders", "k1", b"{}", node=2, timeout=90) for _, token in agents]
        wait_for(lambda: len(api.seen) == len(calls), 20, "the calls did not arrive")
        began = time.monotonic()

        def restart(node):
            c.stop(node)
            node["argv"][0] = OLD if CONTROL else NEW
            c.start(node, wait=False)
            return round(time.monotonic() - began, 1)

        restarts = [background(restart, node) for node in c.sinks]
        for thread in [*restarts, *calls]:
            thread.join()
        c.program = OLD if CONTROL else NEW
        time.sleep(5)
        revokes = [background(c.revoke, root, "30s") for root, _ in agents]
        for thread in revokes:
            thread.join()
        need(all(thread.result is not None for thread in [*restarts, *revokes]), "a restart or a revoke failed")
        pending = sum(not thread.result for thread in revokes)
        return pending > 0, (
            f"the stops took {[thread.result for thread in restarts]} s, the calls got "
            f"{[thread.result for thread in calls]}, and {pending} of {len(revokes)} revokes are pending after 30 s"
        )


run(main)
