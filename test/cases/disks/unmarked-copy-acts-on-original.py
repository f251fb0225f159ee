# mark: fixed
"""A copy of a cluster's files has ports of its own, as release 0.6.0 or an editor would give them: with no moveId.
A drill revokes a root with the copy's cluster file. The original's root must stay live.

--control leaves the files as `node set-address --offline` wrote them."""

from contextlib import closing
from pathlib import Path

from copies import *


def unmark(other):
    for path in [] if CONTROL else [Path(other.file), *Path(other.dir).glob("c/nodes/*/node.json")]:
        settings = json.loads(path.read_text())
        del settings["moveId"]
        for move in settings.get("movedPeers", []):
            del move["url"]
        path.write_text(json.dumps(settings))


with Cluster() as c:
    token = c.carrier("run", ["tickets"])
    with closing(copy_of(c, unmark)) as other:
        other.run("revoke", "run", "--reason", "drill", "--yes", "--wait", "30s", "--out", c.dir + "/o")
    effect = c.commit(token, "real")[0]
    effect in (None, "REVOKED") or give_up(effect)
    saw = f"after the drill, the original's effect is {effect or 'committed'}"
    finish([saw] * bool(effect), saw)
