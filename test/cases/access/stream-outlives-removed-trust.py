# mark: fixed
"""Once `identity remove` has ended the trust that let a token read a root, its open stream gets nothing more of that root.

The token also matches a second trust, which lets it stop only its own roots. --control leaves that trust out.
"""

import time

from issuers import Issuer, Stream, accepted, field
from rig import CONTROL, Cluster, main, need, until


def scene():
    with Cluster() as c:
        issuer = Issuer()
        if not CONTROL:
            issuer.trust(c, "staff", "--any-subject", "--role", "issuer,revoker:self")
        issuer.trust(c, "on-call", "--claim", "groups=on-call", "--role", "revoker")
        token = accepted(c, issuer.token("ann", groups=["on-call"]))
        permit = c.open_permit(c.agent("run", ("crm",)), "order-1")
        need(c.revoke("run", wait_ms=100).reason == "PENDING", "the revoke is not pending")
        request = field(1, field(1, b"run") + field(2, 1))
        stream = Stream(c.of("authority")[0]["url"], "Authority/StreamCertificates", request, token)
        need(until(lambda: stream.data, 5) and not stream.ended, "the stream did not begin")
        c.ok("identity", "remove", "on-call")
        time.sleep(11)
        why = c.api("Authority/GetRevocation", {"root": "run", "epoch": 1}, token)[0]
        need(why in ("FORBIDDEN", "UNAUTHENTICATED"), f"a new read got {why}")
        c.must("authority", "Authority/SettlePermit", {"permit": permit, "outcome": "committed", "note": "it is there"})
        until(lambda: stream.ended, 10)
        got = b"payloadType" in stream.data
    return (
        got,
        f"11 s after the removal a new read is {why}, and the open stream got {'the' if got else 'no'} certificate",
    )


main(scene)
