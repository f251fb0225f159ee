# mark: fixed
"""authority-2 is down while a root is created. authority-0 is then lost, and authority-1 loses its disk. After an attempted
vouch with --accept-loss, that root must be revocable, or stop acting. --control keeps authority-2 up."""

from losses import *

with Cluster() as c:
    lag(c, c.authorities)
    token = c.carrier("run", ["tickets"])
    c.receipt(token, "first")
    accept_loss(c, c.authorities)
    revoke, effect = c.revoke("run", 5)[0], c.commit(token, "late", 5)[0]
    finish(
        [f"the revoke gets {revoke or 'OK'}, and the root goes on committing effects"] * (not effect),
        f"the revoke gets {revoke or 'OK'}, and an effect {effect}",
    )
