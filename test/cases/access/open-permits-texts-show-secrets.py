# mark: fixed
"""A void scope, a job's path and an open permit's reference must not show auditors a token or a JSON Web Token,
in the list of permits or in the row that ends the permit. The service's guard must read them back whole.
--control leaves the secrets out."""

import base64
import json

from rig import CONTROL, Cluster, main, need

PARTS = (b'{"alg":"HS256","typ":"JWT"}', b'{"sub":"worker","exp":4102444800}', b"the-signature-of-a-made-up-token")
JWT = ".".join(base64.urlsafe_b64encode(part).decode().rstrip("=") for part in PARTS)


def scene():
    with Cluster() as c:
        auditor, agent = c.key("auditor", "auditor"), c.agent("run", ("crm", "tickets"))
        secrets = (agent["token"], JWT)
        token, jwt = ("7", "8") if CONTROL else secrets
        scope, references = f"{token} {jwt}", (f"202 Accepted: /jobs/{token}", f"job {jwt}")
        permits = []
        for number, reference in enumerate(references):
            admit = {"token": agent["token"], "key": f"k{number}", "holder": "h", "voidable": True, "voidScope": scope}
            why, admitted = c.api("Sink/Admit", {**admit, "payloadDigest": "A" * 43 + "="}, node=c.of("crm")[0])
            need(why is None, f"Admit: {why}")
            permits.append(admitted["permit"])
            word = {"permit": permits[-1], "outcome": "open", "externalRef": reference}
            need(c.call("crm", "Sink/Settle", word).reason is None, "the holder's stop was refused")
        own = json.dumps(c.api("Sink/ListPermits", {"service": "crm"}, node=c.of("crm")[0])[1])
        need(all(text in own for text in (scope, *references)), f"the guard reads {own}")
        listed = c.cli("permit", "list", "--json", key=auditor).out
        for permit in permits:
            need(c.call("crm", "Sink/Settle", {"permit": permit, "outcome": "committed"}).reason is None, "not settled")
        rows = c.cli("ledger", "export", "run", key=auditor).out
        need("/jobs/" in listed and "/jobs/" in rows, "the permits are not shown")
    places = [name for name, text in (("the list", listed), ("the rows", rows)) if any(s in text for s in secrets)]
    return bool(places), f"an auditor reads a secret in: {', '.join(places) or 'nothing'}"


main(scene)
