"""A rig for the cases in which roots are created through nodes that have not heard of a provider's event."""

import itertools
import time

from rig import Provider, Spread, need, until


def scene(*, silenced, restarted=False):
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
        silent = informed if silenced else ()
        c.pause(*silent)
        c.resume(*others)
        time.sleep(6)
        later = [c.agent(f"later-{i}", labels=labels) for i in range(12)]
        if restarted:
            c.kill(*others)
            c.start(*others)
        c.resume(*silent)
        need(until(lambda: provider.push(informed[0], event) == 202, 40), "the retry was not accepted")
        time.sleep(2)
        need(not c.acts(earlier), "the earlier root was not revoked")
        revoked = sum(not c.acts(carrier) for carrier in later)
    return revoked > 0, f"after the retry, {revoked} of the 12 roots that she got since the 503 are revoked"
