# mark: fixed
"""A reason goes into the certificates with only the prefix of any token or API key, also of an identity's token.

--control pastes an API key in its place.
"""

import json

from issuers import Issuer, accepted
from rig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:
        issuer, auditor = Issuer(), c.key("auditor", "auditor")
        issuer.trust(c, "k8s", "--subject", "system:serviceaccount:agents:*", "--role", "issuer")
        secret = c.key("launcher", "issuer") if CONTROL else accepted(c, issuer.token("system:serviceaccount:agents:a"))
        c.agent("run", key=secret)
        why, _ = c.api("Authority/Revoke", {"roots": [{"root": "run", "epoch": 1}], "reason": "this leaked: " + secret})
        if why == "INVALID":
            return False, "the reason was refused"
        need(why is None, f"Revoke: {why}")
        seen = {
            "the audit log": c.ok("audit", "--json", key=auditor),
            "the certificate": json.dumps(c.certificate("run")),
        }
        places = [place for place, shown in seen.items() if secret in shown]
        need(c.acts(c.agent("with-what-was-read", key=secret)), "the credential no longer works")
    return bool(places), f"the credential, which still creates roots, is whole in {' and '.join(places) or 'no place'}"


main(scene)
