# mark: fixed
"""A backup is tested as the manual says, with every node moved by --offline. One of the copy's nodes has the address of
an authority node of the original that is down. A second one restarts, so the original has no leader for a moment. A
revoke with the original's current cluster.json must not be acknowledged by the copy. --control gives only fresh ports."""

import copy
import urllib.parse

from disks import *
from ports import claim_ports

with Cluster() as c:
    token = c.carrier("run", ["tickets"])
    c.stop(*c.names)
    other = copy.copy(c)
    other.dir, other.procs, other.env = c.dir + "/copy", {}, {}
    other.file = other.dir + "/c/cluster.json"
    shutil.copytree(c.dir + "/c", other.dir + "/c")
    with open(c.file) as source, open(other.file, "w") as target:
        target.write(source.read().replace(c.dir, other.dir))
    other.reload()
    down, first = "authority-0", claim_ports()
    port = lambda key: str(urllib.parse.urlparse(c.node[down][key]).port)
    for i, name in enumerate(c.names):
        ports = ("--port", str(first + 8 * i))
        if name == "authority-1" and not CONTROL:
            ports = ("--port", port("url"), "--operator-port", port("operatorUrl"))
        other.must_run("node", "set-address", name, *ports, "--offline")
    other.reload()
    c.start(*c.names)
    c.ready(*c.names, leaders=True) or give_up("the original did not come back")
    c.stop(down)
    try:
        other.start(*other.names)
        if not other.ready(*other.names, leaders=True, seconds=5):
            for name in other.names:
                other.run("node", "vouch", name, "--note", "copied while the cluster was stopped")
        other.ready(*other.names, leaders=True, seconds=15) or give_up("the copy did not start")
        c.stop("authority-2")
        time.sleep(3)
        code, said = c.run("revoke", "run", "--reason", "real", "--yes", "--wait", "3s", "--out", c.dir + "/o")
    finally:
        other.kill(*other.procs)
    c.start(down, "authority-2")
    c.ready(*c.names, leaders=True) or give_up("the original did not recover")
    effect = c.commit(token, "late")[0]
    saw = f"the revoke exits {code} with {said.splitlines()[:2]}, and the original's effect is then {effect or 'committed'}"
    finish([saw] * (code == 0 and not effect), saw)
