# mark: fixed
"""A JSON Web Token in a permit's operation must not reach auditors. --control leaves it out."""

import base64
import re

from rig import CONTROL, Cluster, main, need

PARTS = (b'{"alg":"HS256","typ":"JWT"}', b'{"sub":"worker","exp":4102444800}', b"the-signature-of-a-made-up-token")
JWT = ".".join(base64.urlsafe_b64encode(part).decode().rstrip("=") for part in PARTS)


def scene():
    with Cluster() as c:
        auditor, agent = c.key("auditor", "auditor"), c.agent("run", ("crm", "tickets"))
        operation = "POST /callbacks/" + ("7" if CONTROL else JWT)
        c.cli("permit", "admit", "crm", "a", "--holder", "h", "--operation", operation, "--token", agent["token"])
        listed = c.cli("permit", "list", "--json", key=auditor).out
        need("/callbacks/" in listed, "the permit is not listed")
        attempt = re.search(r'"attemptId": *"([^"]+)"', listed)[1]
        listed += c.cli("root", "show", "run", "--json", key=auditor).out
        c.cli("permit", "abandon", attempt, "--note", "it is gone", "--yes")
        rows = c.cli("ledger", "export", "run", key=auditor).out
        need("/callbacks/" in rows, "the row is not in the ledger")
        listed += rows
    return JWT in listed, f"an auditor reads {'the' if JWT in listed else 'no'} token"


main(scene)
