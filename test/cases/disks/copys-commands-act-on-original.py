# mark: fixed
"""A backup of a cluster's files is tested beside the original, on ports of its own from `node set-address --offline`.
A drill revokes a root with the copy's cluster file, which names only the copy's ports. The original's root must stay live.

--control sends the drill's revoke straight to the copy's ports."""

from contextlib import closing

from copies import *

with Cluster() as c:
    token = c.carrier("run", ["tickets"])
    time.sleep(3)
    with closing(copy_of(c)) as other:
        with open(other.file) as f:
            text = f.read()
        if any(url in text for n in c.info["nodes"] for name, url in n.items() if name.lower().endswith("url") and url):
            give_up("the copy's cluster file names a port of the original")
        if CONTROL:
            print(other.revoke("run", 5)[0] or "acknowledged")
        else:
            print(
                "the drill exits",
                other.run("revoke", "run", "--reason", "drill", "--yes", "--wait", "5s", "--out", c.dir + "/o")[0],
            )
        reason, state = other.call("authority", "Authority/GetRevocation", {"root": "run", "epoch": 1}, 2)
    effect = c.commit(token, "real")[0]
    effect in (None, "REVOKED") or give_up(effect)
    saw = f"after the drill, the original's effect is {effect or 'committed'}, and in the copy the root is {reason or state['state']}"
    finish([saw] * bool(effect), saw)
