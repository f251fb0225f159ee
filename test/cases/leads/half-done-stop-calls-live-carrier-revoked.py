# mark: fixed
"""A carrier has moved to a second root, and its first root is revoked. Its stop meets an outage of the second root's
shard, and gets OUTCOME_UNKNOWN. Once all is well again, the carrier is rebound and finished. --control makes no stop.
"""

import itertools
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
        birth, third = [name for name in roots if name not in there][:2]
        agent = c.spawn(roots[birth], "agent")
        need(c.rebind(agent, there[0])[0] is None, "the rebind failed")
        need(c.revoke(birth)[0] is None, "the revoke was not acknowledged")
        c.kill(*nodes)
        time.sleep(4)
        live = next(name for name in c.of("authority") if name not in nodes)
        stop = "not made" if CONTROL else c.stop(agent, wait_ms=500, seconds=0, node=live)[0]
        need(stop != "NO_ANSWER", "the stop got no answer")
        c.start(*nodes)
        c.ready(*nodes)
        time.sleep(15)
        why, answer = c.rebind(agent, third)
        print(answer.get("message"))
        # A fix may pass the stop on only when the rebind meets it.
        acts = not until(lambda: c.commit(agent)[0] == "REVOKED", 5) and c.commit(agent)[0] is None
        finish = c.call("FinishCarrier", {"token": agent["token"]})[0]
        for root in (there[0], third):
            need(c.revoke(root)[0] is None, "the revoke was not acknowledged")
        certificate = c.certificate(there[0])
        print(certificate["carriers"], certificate.get("endings"))
        marked = "finished" in str([certificate["carriers"], certificate.get("endings")])
        return acts and (why == "REVOKED" or finish is None and not marked), (
            f"the stop was {stop}; 15 s after the outage the rebind got {why or 'success'} "
            f"and the carrier then commits: {acts}; "
            f"its finish got {finish or 'success'}, and the certificate has the mark: {marked}"
        )


main(scene)
