# mark: by-hand
"""A shard with a kept revoke is down as the wait for the archive ends, and callers revoke another root every 3 s.
The down shard should hold up the others for about 5 s. With --control nobody revokes once the store is back."""

import itertools

from rig import *


def choose(groups):
    """Returns a shard to stop, one to spare, and the nodes to stop."""
    for down, sound in itertools.permutations([name for name in groups if name != "control"], 2):
        for stopped in itertools.combinations(sorted(groups[down]), 2):
            if all(len(groups[g] & set(stopped)) <= 1 for g in ("control", sound)):
                return down, sound, stopped
    raise Broken("the groups share too many nodes")


def main(folder):
    archive = folder + "/a"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=4, authorityNodes=5, archive={"location": archive})
    m = c.must("authority", "Cluster/GetMap", {})["map"]
    names = {n["id"]: n["name"] for n in m["nodes"]}
    groups = {g["name"]: {names[i] for i in g["members"]} for g in m["groups"] if g["kind"] != "sink"}
    down, sound, stopped = choose(groups)
    roots = {f"run-{i}": c.root(f"run-{i}", ["payments"]) for i in range(96)}
    there, here = ([r["root"] for r in c.pages("ListRoots", "roots", shard=s)[0]] for s in (down, sound))
    bystander = c.spawn(roots[here.pop()], ["payments"])
    await_archived(archive, c.trust)
    c.stop(*c.names("authority"))
    os.rename(archive, archive + ".away")
    c.start(*c.names("authority"))
    c.local.conns = {}
    wait_for(lambda: "has kept" in c.revoke(there[0], seconds=0)[1], 30, "the revoke was not kept")
    wait_for(lambda: c.pay(bystander, uuid.uuid4().hex, seconds=0)[0] == "STALE_VIEW", 20, "the views last")
    c.stop(*stopped)
    c.nodes = [n for n in c.nodes if n["name"] not in stopped]
    time.sleep(3)  # The other groups elect their leaders.
    os.rename(archive + ".away", archive)
    back, over, answers = time.monotonic(), threading.Event(), []

    def revoke_others():
        while not CONTROL and here and not over.wait(3):
            answers.append(c.revoke(here.pop(), wait_ms=0, seconds=0)[0])

    threading.Thread(target=revoke_others, daemon=True).start()
    why = c.pay(bystander, "during", seconds=25)[0]
    over.set()
    ended = time.monotonic()
    line = f"{ended - back:.0f} s after the store was back, a payment at a sound shard is {why or 'committed'}"
    line += f", and {len(answers)} new revokes got {sorted(set(map(str, answers)))}"
    if why:
        if after := c.pay(bystander, "after", seconds=15)[0]:
            raise Broken(f"{line}; without revokes it is still {after}")
        line += f"; {time.monotonic() - ended:.0f} s after the revokes have ended, it is committed"
    return why, line


run(main)
