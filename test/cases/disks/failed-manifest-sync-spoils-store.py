# mark: fixed
"""A sync of a store's MANIFEST fails at an authority node, which exits. Started again on a sound disk, the node must go
on serving, also through the store's next compaction. That takes about four minutes, almost idle.

--control lets the sync succeed, and kills the node just after it."""

from manifests import *

STORE = "group-2"  # authority.0

with Cluster() as c:
    victim = c.authorities[-1]
    root = c.must("authority", "Authority/CreateRoot", {"root": "run", "services": ["tickets"]})["token"]

    def spawn(n: int) -> None:
        carrier = {"name": f"c{n}", "kind": "job", "services": ["tickets"]}
        c.call("authority", "Authority/Spawn", {"token": root, "carriers": [carrier]}, 1)

    with trickle(spawn):
        fail_next_sync(c, [victim], STORE)
        c.start(victim)
        c.ready(victim)
        tables = files(c, victim, STORE, "*.sst")
        compacted = lambda: len(tables - files(c, victim, STORE, "*.sst")) > len(tables) / 2
        until(lambda: harm(c, victim) or compacted(), "no compaction came", 420 + PATIENCE)
        time.sleep(3)
    # A store that was mended at the start had been spoiled too.
    spoiled = "a failed sync has left" in c.log(victim)
    finish([*filter(None, [harm(c, victim)]), *["the store was spoiled"] * spoiled], "the node has compacted its store")
