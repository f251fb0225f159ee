# mark: fixed
"""A rebound carrier is stopped while its child has a call open, and the command is run again, as it advises.

The carrier's birth root has ended before, and leaves for the archive meanwhile. --control keeps it on the nodes.
"""

import time

from corerig import CONTROL, Cluster, main, need


def scene():
    with Cluster(archive_after_ms=3_600_000 if CONTROL else 2000) as c:
        agent = c.spawn(c.root("old"), "agent")
        c.root("new")
        need(c.rebind(agent, "new")[0] is None, "the rebind failed")
        need(c.revoke("old")[0] is None, "the old root's revoke was not acknowledged")
        child = c.spawn(agent, "payer")
        why, call = c.admit(child)
        need(why is None, f"Admit: {why}")

        def stop():
            return c.cli("revoke", "--carrier", agent["id"], "--reason", "it loops", "--yes", "--wait", "1s")

        ran = stop()
        need(ran.returncode == 3, f"the first stop should wait for the permit: {ran}")
        began = time.monotonic()
        while ran.returncode != 0 and time.monotonic() < began + 30:
            time.sleep(1)
            ran = stop()
        print(ran.stderr + ran.stdout)
        if ran.returncode != 0:
            return False, "for 30 s the stop was not acknowledged while the child's permit was open"
        api = c.stop(agent, wait_ms=500)[0] or "acknowledged"
        why, settled = c.settle(call["permit"])
        need(why is None, f"Settle: {why}")
        outcome = settled["receipt"]["outcome"]
        return outcome == "committed", (
            f"after {time.monotonic() - began:.0f} s `revoke --carrier` exited 0 and RevokeCarrier said {api}, "
            f"and the child's call then ended as {outcome}"
        )


main(scene)
