# mark: fixed
"""A provider's retry spares the roots that were asked for since its first delivery, through whichever node.

Two of six authority nodes hear of the first delivery, while the others are silent. Then those two are silent for a
few seconds, and the person gets new roots through one of the others. --control leaves the two running.
"""

import itertools
import time

from rig import CONTROL, Provider, Spread, main, need, until


def scene():
    with Spread() as c:
        cluster = c.api("Cluster/GetMap", {})[1]["map"]
        ids = {n["name"]: n["id"] for n in cluster["nodes"]}
        spare = lambda two: all(len({ids[n["name"]] for n in two} & set(g["members"])) < 2 for g in cluster["groups"])
        informed = next(filter(spare, itertools.combinations(c.of("authority"), 2)))
        others = [n for n in c.of("authority") if n not in informed]
        provider, labels = Provider(), {"owner": "ada@example.com"}
        provider.add_to(c)
        event, earlier = provider.disabled(labels["owner"]), c.agent("run", labels=labels)
        c.pause(*others)
        time.sleep(12)
        first = provider.push(informed[0], event, 60)
        need(first == 503, f"the first delivery got {first}")
        silent = () if CONTROL else informed
        c.pause(*silent)
        c.resume(*others)
        time.sleep(6)
        later = [c.agent(f"later-{i}", labels=labels) for i in range(12)]
        c.resume(*silent)
        need(until(lambda: provider.push(informed[0], event) == 202, 40), "the retry was not accepted")
        time.sleep(2)
        need(not c.acts(earlier), "the earlier root was not revoked")
        revoked = sum(not c.acts(carrier) for carrier in later)
    return revoked > 0, f"after the retry, {revoked} of the 12 roots that she got since the 503 are revoked"


main(scene)
