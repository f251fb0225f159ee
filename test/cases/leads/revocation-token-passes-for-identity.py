# mark: fixed
"""An issuer is both a provider and a trust, with one audience. The bearer token of a Global Token Revocation, which has
been used, is sent as an identity. --control gives the trust another audience.
"""

import json
import time

import fence
from issuers import Issuer, accepted
from rig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:
        issuer, audience = Issuer(), "people" if CONTROL else "fence"
        issuer.add_to(c)
        flags = ["--issuer", issuer.url, "--audience", audience, "--any-subject", "--role", "issuer"]
        if c.cli("identity", "trust", "staff", *flags).code:
            need(not CONTROL, "the trust was refused")
            return False, "a trust with a provider's audience is refused"
        accepted(c, issuer.token("ann", aud=audience))
        token = issuer.sign({"sub": "the-provider", "exp": int(time.time()) + 300}, "global-token-revocation+jwt")
        headers = {"Authorization": "Bearer " + token, "Content-Type": "application/json"}

        def revoke(email):
            body = json.dumps({"sub_id": {"format": "email", "email": email}})
            return fence.request(c.of("authority")[0]["url"], "/providers/corp/revoke", body, headers, 20)[0]

        first, second = revoke("ann@example.com"), revoke("bob@example.com")
        need(first == 204, f"the revocation got {first}")
        why, grant = c.api("Authority/CreateRoot", {"root": "run", "services": ["tickets"]}, token)
        acts = why is None and c.acts(c.spawn(grant, ["tickets"], "worker")[0])
    return why is None, (
        f"as a revocation the token got {first} and then {second}; "
        f"as an identity it got {why or 'a root'}, and made an effect: {acts}"
    )


main(scene)
