# mark: fixed
"""A revoke of two roots that share twelve rebound carriers counts twelve. --control shares three."""

import re

from rig import CONTROL, Cluster, main, need

MOVERS = 3 if CONTROL else 12


def scene():
    with Cluster() as c:
        grants = [
            c.must("authority", "Authority/CreateRoot", {"root": root, "services": ["tickets"]})
            for root in ("first", "second", "refuge")
        ]
        for i in range(1, MOVERS + 1):
            c.spawn(grants[0], ["tickets"], f"mover-{i}")
            for root in ("second", "refuge"):
                c.must("authority", "Authority/Rebind", {"carriers": [f"first/1/{i}"], "toRoot": root, "toEpoch": 1})
        said = re.search(r"(\d+) rebound carriers", c.ok("revoke", "first", "second", "--reason", "leak", "--yes"))
        need(said, "the revoke gave no count")
    return int(said[1]) != MOVERS, f"{MOVERS} carriers go on, and the revoke counted {said[1]}"


main(scene)
