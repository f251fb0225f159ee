# mark: fixed
"""An identity whose label is blocked gets no token by repeating the CreateRoot of a root that lacks that label.

--control blocks another value.
"""

from issuers import Issuer, accepted
from rig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:
        issuer = Issuer()
        issuer.trust(c, "k8s", "--subject", "launcher", "--role", "issuer", "--label", "pod=pod")
        first, second = (accepted(c, issuer.token("launcher", pod=name)) for name in "ab")
        request = {"root": "order-1", "services": ["tickets"]}
        need(c.api("Authority/CreateRoot", request, first)[0] is None, "the root was not created")
        c.ok("revoke", "--label", "pod=c" if CONTROL else "pod=b", "--block", "--reason", "bad Pod", "--yes")
        why, _ = c.api("Authority/CreateRoot", request, second)
    return why != (None if CONTROL else "BLOCKED"), f"the repeated request gets {why or 'the token'}"


main(scene)
