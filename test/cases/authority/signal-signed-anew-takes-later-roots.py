"""Later roots are not affected by a provider's event (W6), also if it could not be checked, and is then signed anew.

--control sends the same token again.
"""

import json
import threading
import time

from rig import CONTROL, Cluster, Provider, Server, main, need, until


def scene():
    with Cluster("--services", "tickets") as c:
        old, new, node, up = Provider(), Provider(), c.of("authority")[0], threading.Event()
        signers = [old]

        def keys(*_):
            listed = [{"kty": "OKP", "crv": "Ed25519", "x": p.b64(p.public)} for p in signers]
            return (200, json.dumps({"keys": listed}).encode()) if up.is_set() else (503, b"")

        up.set()
        old.add_to(c, "--email-label", "owner", "--keys-url", Server(keys).url + "/keys")
        issued = int(time.time())
        first, anew = (new.disabled("ada@example.com", iss=old.url, jti="1", iat=issued + n) for n in range(2))
        up.clear()  # The provider changes its key, and its keys are out of reach for a moment.
        need(new.push(node, first) == 503, "the first delivery got no 503")
        c.agent("later", labels={"owner": "ada@example.com"})
        signers.append(new)
        up.set()
        need(until(lambda: new.push(node, first if CONTROL else anew) == 202, 60), "the retry was not accepted")
        live = c.must("authority", "Authority/ListRoots", {"states": ["live"]}).get("roots", [])
    return not live, "after the retry, the root that she got since is " + ("live" if live else "revoked")


main(scene)
