# mark: fixed
"""The cluster runs, and the operator prepares one node's move with --offline. No file has been handed out yet. A revoke
with the directory's cluster.json must work, or at least again once the move is taken back. --control makes no move."""

import json

from deployed import CONTROL, Cluster, run


def main():
    with Cluster([{"name": "tickets", "handler": "tickets"}], edges=0) as c:
        token, name = c.carrier("run", "tickets"), c.sinks[0]
        with open(f"{c.dir}/c/nodes/{name}/node.json") as f:
            had = int(json.load(f)["listen"].rpartition(":")[2])
        for port in () if CONTROL else (c.description["firstPort"] + 40, had):
            code, said = c.run("node", "set-address", name, "--port", str(port), "--offline")
            if code != 0 and port != had:
                return False, "the move is refused: " + said
        online = c.run("node", "set-address", name, "--port", str(had))[0]
        code, said = c.run("revoke", "run", "--reason", "test", "--yes", "--out", c.dir + "/incident")
        return code != 0, (
            f"set-address without --offline exits {online}, and the revoke {code}: {said.splitlines()[0][:170]}; "
            f"an effect is then {c.commit('tickets', token, 'late')[0] or 'committed'}"
        )


run(main)
