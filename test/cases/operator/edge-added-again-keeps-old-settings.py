# mark: fixed
"""A shared edge is removed, and its name is added again as the edge of an isolated service, on another port.
--control takes a new name."""

import json

from deployed import CONTROL, Cluster, run, wait_for

SERVICES = [{"name": "tickets", "handler": "tickets"}, {"name": "vault", "handler": "generic", "isolated": True}]


def main():
    with Cluster(SERVICES, edges=2) as c:
        shared, isolated = c.carrier("run-1", "tickets"), c.carrier("run-2", "vault")
        c.node["before"] = c.node["edge-1"]
        c.stop("edge-1")
        c.must_run("edge", "remove", "edge-1")
        name, port = "edge-9" if CONTROL else "edge-1", str(c.description["firstPort"] + 50)
        code, said = c.run("edge", "add", name, "--host", "127.0.0.2", "--port", port, "--service", "vault")
        if code != 0:
            return False, "the command was refused: " + said.strip()
        c.reload()
        c.start(name)
        answers = wait_for(lambda: [n for n in (name, "before") if c.fetch(c.node[n]["url"], "/readyz")[0] == 200], 15)
        with open(c.node[name]["config"]) as f:
            wrote = {field: value for field, value in json.load(f).items() if field in ("listen", "only", "except")}
        own = answers and c.commit("vault", isolated, "k", at=answers, seconds=5)[0] or "committed"
        other = answers and c.commit("tickets", shared, "k", at=answers, seconds=5)[0] or "committed"
        return answers != [name] or own != "committed" or other == "committed", (
            f"the command said {said.split('. ')[0]!r} and left {wrote}; the edge answers at "
            f"{[c.node[n]['url'] for n in answers]}; a call for vault got {own}, and one for tickets got {other}"
        )


run(main)
