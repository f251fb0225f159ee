# mark: open
"""The authority's nodes get new ports with no moveId, as `node set-address --offline` of release 0.6.0 gives them.
Before the map has those moves, one node is given its old port again, and is restarted. It must rejoin.
--control keeps the moveId."""

import re
from pathlib import Path

from disks import *
from ports import claim_ports

with Cluster() as c:
    token = c.carrier("run", ["tickets"])
    c.receipt(token, "first")
    back, first = "authority-0", claim_ports()
    old = c.node[back]["url"].rsplit(":", 1)[1]
    moves = [("node", "set-address", name, "--port", str(first + 8 * i)) for i, name in enumerate(c.authorities)]
    c.stop(*c.names)
    for move in moves:
        c.must_run(*move, "--offline")
    for path in [] if CONTROL else Path(c.dir).glob("c/**/*.json"):
        path.write_text(re.sub(r'"moveId": ?"\w+"', '"moveId": ""', path.read_text()))
    c.reload()
    c.start(*c.names)
    c.ready(*c.names, leaders=True) or give_up("the moved cluster did not start")
    c.stop(back)
    print(c.must_run("node", "set-address", back, "--port", old))
    c.reload()
    c.start(back)
    ready = c.ready(back, seconds=20, leaders=True)
    ready or print(c.run("status")[1])
    finish([f"{back} has not rejoined after 20 s"] * (not ready), f"{back} has rejoined")
