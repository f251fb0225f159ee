# mark: fixed
"""A person with 400 groups has a token over the limit. An edge should refuse it as a node does."""

import uuid

from issuer import Issuer, person
from rig import CONTROL, Api, Cluster, run


def main():
    with Cluster(Api(lambda r: r.reply(200)).url) as c:
        issuer = Issuer()
        c.must(
            "identity",
            "trust",
            "staff",
            "--issuer",
            issuer.url,
            "--audience",
            "fence",
            "--any-subject",
            "--role",
            "revoker",
        )
        token = issuer.token("ann", groups=[str(uuid.uuid4()) for _ in range(260 if CONTROL else 400)])
        said = person(c, c.info["edges"][0]["url"], "identity", "whoami", "--key", token).said
        return "API key is unknown" in said, f"a token of {len(token)} bytes gets {said!r}"


run(main)
