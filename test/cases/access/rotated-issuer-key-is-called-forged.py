# mark: fixed
"""A genuine token by an issuer's new key gets UNAVAILABLE until the node has that key, and never the final UNAUTHENTICATED.

The issuer's clock is 20 s behind, which is within the 30 s that nodes allow. With the argument `no-iat`, the token
has no `iat` instead. --control gives the issuer the right time.
"""

import sys
import time

from issuers import Issuer, accepted
from rig import CONTROL, Cluster, main, need, until


def scene():
    with Cluster() as c:
        issuer, new = Issuer(), Issuer()
        issuer.trust(c, "k8s", "--subject", "launcher", "--role", "issuer")
        accepted(c, issuer.token("launcher"))
        time.sleep(5)
        issuer.keys.append(new.jwk())
        issued = int(time.time()) if CONTROL else None if "no-iat" in sys.argv else int(time.time()) - 20
        token = new.token("launcher", iss=issuer.url, iat=issued)
        create = lambda: c.cli("root", "create", "run", "--service", "tickets", key=token)
        first = create()
        need(first.code == 0 or "UNAUTHENTICATED" in first.err, f"root create: {first}")
        need(until(lambda: create().code == 0, 15), "the token never works")
    return (
        first.code != 0,
        f"the command with a token that is good ended with: {first.err.strip() if first.code else 'success'}",
    )


main(scene)
