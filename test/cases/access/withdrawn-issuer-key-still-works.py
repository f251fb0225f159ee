# mark: fixed
"""A node keeps an issuer's last keys only while the issuer is down. A key that a healthy issuer has withdrawn ends.

The issuer withdraws its only key, and publishes an empty set. With the argument `many` it publishes 33 other keys.
--control publishes one other key.
"""

import sys
import time

from issuers import Issuer, accepted
from rig import CONTROL, Cluster, main, need, until


def scene():
    with Cluster() as c:
        issuer, other = Issuer(), Issuer()
        issuer.trust(c, "k8s", "--subject", "launcher", "--role", "issuer")
        accepted(c, issuer.token("launcher"))
        count = 1 if CONTROL else 33 if "many" in sys.argv else 0
        issuer.keys, before = [{**other.jwk(), "kid": f"key-{i}"} for i in range(count)], issuer.fetches
        # An unknown signature brings forward the fetch that would come within five minutes.
        c.api("Cluster/GetCaller", {}, other.token("launcher", iss=issuer.url))
        need(until(lambda: issuer.fetches > before, 15), "the node did not fetch the keys again")
        time.sleep(7)
        why, _ = c.api("Authority/CreateRoot", {"root": "run", "services": ["tickets"]}, issuer.token("launcher"))
        need(why in (None, "UNAUTHENTICATED", "UNAVAILABLE"), f"CreateRoot: {why}")
        fetches = issuer.fetches - before
    return (
        why is None,
        f"after {fetches} fetches of {count} keys, a new token by the withdrawn key gets {why or 'a root'}",
    )


main(scene)
