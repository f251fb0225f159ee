# mark: fixed
"""sink-2 is down during a revoke. sink-0 is then lost, and sink-1 loses its disk. After an attempted vouch with
--accept-loss, the partition must serve again, and revokes must end. --control keeps sink-2 up during the revoke."""

from losses import *

with Cluster() as c:
    tokens = {root: c.carrier(root, ["tickets"]) for root in ("earlier", "later", "live")}
    c.receipt(tokens["live"], "first")
    lag(c, c.sinks)
    c.revoke("earlier")[0] is None or give_up("the revoke was not acknowledged")
    accept_loss(c, c.sinks)
    c.revoke("earlier", 3)
    if "--restart" in sys.argv:
        running = [name for name in c.names if c.up(name)]
        for name in running:
            c.stop(name)
            c.start(name)
            c.ready(name)
        time.sleep(60)
    effect, revoke = c.commit(tokens["live"], "second", 15)[0], c.revoke("later", 5)[0]
    harm = [f"a live root's effect gets {effect}"] * bool(effect) + [f"a new revoke gets {revoke}"] * bool(revoke)
    if not c.commit(tokens["earlier"], "late", 1)[0]:
        harm.append("the revoked root acts again")
    finish(harm, "the partition serves, and a new revoke is acknowledged")
