# mark: fixed
"""authority-2 is down during two revokes. authority-0 is then lost, and authority-1 loses its disk. After an attempted vouch
with --accept-loss, a new suspension and a new revoke must stop their roots. --control keeps authority-2 up."""

from losses import *

with Cluster() as c:
    earlier = ["earlier-1", "earlier-2"]
    tokens = {root: c.carrier(root, ["tickets"]) for root in [*earlier, "suspended", "revoked"]}
    for token in tokens.values():
        c.receipt(token, "first")
    lag(c, c.authorities)
    for root in earlier:
        c.revoke(root)[0] is None or give_up("a revoke was not acknowledged")
    accept_loss(c, c.authorities)

    body = {"roots": [{"root": "suspended", "epoch": 1}], "reason": "test", "waitMs": 3000}
    answers = {"suspended": c.call("authority", "Authority/Suspend", body, 5)[0], "revoked": c.revoke("revoked", 1)[0]}
    for root in earlier:
        c.revoke(root, 3)
    if "--restart" in sys.argv:
        for name in [name for name in c.names if c.up(name)]:
            c.stop(name)
            c.start(name)
            c.ready(name)
        time.sleep(60)
    answers = {"suspended": c.call("authority", "Authority/Suspend", body, 5)[0], "revoked": c.revoke("revoked", 8)[0]}
    finish(
        [
            f"the {root} root commits an effect after the answer {answer or 'OK'}"
            for root, answer in answers.items()
            if not c.commit(tokens[root], "late", 3)[0]
        ],
        f"neither root acts; the answers were {answers}",
    )
