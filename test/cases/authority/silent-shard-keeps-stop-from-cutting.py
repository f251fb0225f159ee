# mark: fixed
"""A carrier was once rebound to a root that is now revoked. That root's shard loses its majority, and the carrier is
stopped from the command line. Its live root's shard is well. --control leaves out the rebind.
"""

import itertools
import subprocess
import time

from corerig import CONTROL, Cluster, Trouble, main, need, until


def one_shard(c):
    """Returns a shard, and two of its nodes without which every other group has a majority."""
    cluster = c.must("Cluster/GetMap", {})["map"]
    names = {n["id"]: n["name"] for n in cluster["nodes"]}
    for shard in (g for g in cluster["groups"] if g["kind"] == "authority"):
        for pair in itertools.combinations(shard["members"], 2):
            if all(g is shard or not set(pair) <= set(g["members"]) for g in cluster["groups"]):
                return shard["name"], [names[n] for n in pair]
    raise Trouble("no shard can be silenced alone")


def scene():
    with Cluster(authorityNodes=6, shards=3) as c:
        shard, nodes = one_shard(c)
        roots = {f"run-{i}": c.root(f"run-{i}") for i in range(20)}
        there = [r["root"] for r in c.must("ListRoots", {"shard": shard})["roots"]]
        agent = c.spawn(next(grant for name, grant in roots.items() if name not in there), "agent")
        if not CONTROL:
            need(c.rebind(agent, there[0])[0] is None, "the rebind failed")
        need(c.revoke(there[0])[0] is None, "the revoke was not acknowledged")
        c.kill(*nodes)
        time.sleep(4)
        need(c.commit(agent)[0] is None, "the carrier should act")
        try:
            ran = c.cli("revoke", "--carrier", agent["id"], "--reason", "it loops", "--yes", "--wait", "5s", timeout=30)
            print(ran.stderr + ran.stdout)
            end = f"exited {ran.returncode}"
        except subprocess.TimeoutExpired as late:
            end = f"hung for 30 s with --wait 5s, and printed {(late.stderr or b'') + (late.stdout or b'')!r}"
        if c.commit(agent, seconds=2)[0] is not None:
            return False, f"the command {end}, and the carrier is fenced"
        answer = c.stop(agent, wait_ms=500, seconds=3)[0]
        fenced = until(lambda: c.commit(agent, seconds=0)[0] == "REVOKED", 5)
        return True, (
            f"the command {end}; the carrier still commits under its healthy root; "
            f"RevokeCarrier then said {answer}, and {'fenced' if fenced else 'did not fence'} it"
        )


main(scene)
