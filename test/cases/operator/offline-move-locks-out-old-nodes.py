# mark: fixed
"""The operator's program is upgraded first, as docs/upgrading.md says, and the nodes still run 0.6.0. The authority's
nodes then need new ports, so the operator follows the help of `node set-address --offline`. The cluster must come back,
unless the command is refused. --control runs the command of 0.6.0."""

import os

from deployed import CONTROL, NEW, Cluster, need, run

OLD = os.environ.get("ROOTFENCE_0_6")


def main():
    need(OLD, "set ROOTFENCE_0_6")
    with Cluster([{"name": "tickets", "handler": "tickets"}], program=OLD, edges=1) as c:
        every = c.names + c.edges
        c.stop(*every)
        for name in c.authorities:
            move = ("node", "set-address", name, "--port", str(c.description["firstPort"] + 40), "--offline")
            code, said = c.run(*move, program=OLD if CONTROL else NEW)
            if code != 0:
                need("version" in said, said)
                return False, "the move is refused: " + said
        c.reload()
        c.start(*every)
        down = [name for name in every if not c.ready(name, seconds=30)]
        last = c.log(down[0]).splitlines()[-1].replace(c.dir, "") if down else ""
        print("`status` of 0.6.0:", c.run("status")[1].replace(c.dir, "").splitlines()[0][:200])
        return bool(down), f"each move exited 0, and {len(down)} of {len(every)} processes do not start. {last}"


run(main)
