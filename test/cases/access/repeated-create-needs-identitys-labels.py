# mark: fixed
"""An identity's repeated CreateRoot may leave the labels out, as a key's may. It gives no token of a root that a revoke
by the identity's label would miss, and that refusal advises no second root. --control sends the labels again.
"""

from issuers import Issuer, accepted
from rig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:
        issuer = Issuer()
        issuer.trust(c, "k8s", "--subject", "launcher", "--role", "issuer", "--label", "pod=pod")
        first, second = (accepted(c, issuer.token("launcher", pod=name)) for name in "ab")
        bare = {"root": "order-1", "services": ["tickets"]}
        labelled = {**bare, "labels": {"team": "billing"}}
        why, grant = c.api("Authority/CreateRoot", labelled, first)
        need(why is None, f"CreateRoot: {why}")
        _, again = c.api("Authority/CreateRoot", labelled if CONTROL else bare, first)
        other, _ = c.api("Authority/CreateRoot", labelled, second)
    return (
        again != grant or other != "FORBIDDEN",
        f"the same Pod gets its token: {again == grant}; another gets {other}",
    )


main(scene)
