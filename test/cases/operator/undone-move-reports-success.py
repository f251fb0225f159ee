# mark: fixed
"""The node that `node move` fills dies during the move, and repair gives the replica back. --control lets it live."""

import os
import time

from deployed import CONTROL, Cluster, background, need, run, wait_for


def main():
    with Cluster([{"name": "tickets", "handler": "tickets", "partitions": 1}], edges=0) as c:
        c.must_run("node", "add", "sink-3", "--like", "sink-0", "--host", "127.0.0.4")
        c.reload()
        c.start("sink-3")
        c.must_be_ready("sink-3")

        def group():
            return next(g for g in c.status()["groups"] if g["name"] == "tickets.0")

        wait_for(lambda: "sink-3" in group().get("standbys", []), 30, "the new node is no standby")
        c.must_run("node", "repair", "on", "--after", "10s")  # The default only takes longer.

        def files():
            return {
                os.path.join(at, name) for at, folders, _ in os.walk(c.node["sink-3"]["dataDir"]) for name in folders
            }

        before = files()
        move = background(c.run, "node", "move", "tickets.0", "--from", "sink-0", "--to", "sink-3", timeout=70)
        end = time.monotonic() + 20
        while files() == before and time.monotonic() < end:  # Until the node begins its copy.
            time.sleep(0.001)
        if not CONTROL:
            c.kill("sink-3")
        killed = time.monotonic()
        move.join()
        code, said = move.result
        need(CONTROL or code != 0 or time.monotonic() - killed > 5, "the move had ended before the node died")
        members = group()["members"]
        return code == 0 and "sink-3" not in members, (
            f"`node move` exited {code} with {said.strip().splitlines()[-1:]}, and tickets.0 is on {members}"
        )


run(main)
