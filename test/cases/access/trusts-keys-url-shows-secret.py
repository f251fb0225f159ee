# mark: fixed
"""The secret in a trust's --keys-url, which the audit log and the archive hide, is shown to no key below an operator's.

--control gives the same URL to a provider in place of a trust.
"""

import time

from issuers import Issuer
from rig import CONTROL, Cluster, main, need, until

SECRET = "s3cr3t0fTheGateway"


def scene():
    with Cluster() as c:
        issuer, auditor, limited = Issuer(), c.key("auditor", "auditor"), c.key("tenant", "issuer,revoker:tenant")
        issuer.status, url = 503, f"{issuer.url}/keys?api_key={SECRET}"
        if CONTROL:
            named = ("--issuer", issuer.url, "--audience", "fence", "--keys-url", url)
            c.ok("provider", "set", "corp", *named, "--email-label", "owner")
        else:
            issuer.trust(c, "corp", "--subject", "launcher", "--role", "issuer", "--keys-url", url)
        need(until(lambda: "cannot fetch the keys" in c.cli("status").out, 15), "status does not name the issuer")
        time.sleep(1)
        seen = {
            "an auditor's `audit`": c.cli("audit", "--json", key=auditor),
            "an auditor's `identity list --json`": c.cli("identity", "list", "--json", key=auditor),
            "an auditor's `provider list --json`": c.cli("provider", "list", "--json", key=auditor),
            "a limited revoker's `status`": c.cli("status", key=limited),
        }
        places = [place for place, ran in seen.items() if SECRET in ran.out + ran.err]
    return bool(places), f"the URL's secret is in {' and in '.join(places) or 'nothing that these keys can read'}"


main(scene)
