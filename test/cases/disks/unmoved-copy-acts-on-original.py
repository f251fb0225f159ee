# mark: open
"""A cluster's files are copied for a drill, and the copy keeps the original's addresses. The drill revokes a root with
the copy's cluster file. The original's root must stay live.

--control moves the copy's nodes with `node set-address --offline`."""

from copies import *

with Cluster() as c:
    token = c.carrier("run", ["tickets"])
    if CONTROL:
        other = copy_of(c)
    else:
        other = copy.copy(c)
        other.file = c.dir + "/copy/cluster.json"
        c.stop(*c.names)
        shutil.copytree(c.dir + "/c", c.dir + "/copy")
        c.start(*c.names)
        c.ready(*c.names, leaders=True) or give_up("the original did not come back")
    other.run("revoke", "run", "--reason", "drill", "--yes", "--wait", "30s", "--out", c.dir + "/o")
    effect = c.commit(token, "real")[0]
    effect in (None, "REVOKED") or give_up(effect)
    saw = f"after the drill, the original's effect is {effect or 'committed'}"
    finish([saw] * bool(effect), saw)
