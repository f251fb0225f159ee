"""Data that is no secret reaches the agent unchanged: a JWT with other claims than the proxy's own token passes.

The API lists 600 documents, each with a JWT for its download. --control lists 5.
"""

import base64
import json
import uuid

from rig import CONTROL, Api, Cluster, need, run


def jwt(claims):
    parts = [
        json.dumps({"alg": "HS256", "typ": "JWT"}).encode(),
        json.dumps(claims).encode(),
        uuid.uuid4().hex.encode(),
    ]
    return ".".join(base64.urlsafe_b64encode(part).rstrip(b"=").decode() for part in parts)


LINKS = [
    jwt({"document": i, "path": f"/archive/{uuid.uuid4()}/" * 4, "exp": 1900000000})
    for i in range(5 if CONTROL else 600)
]


def handle(request):
    if request.path == "/token":
        token = {"access_token": jwt({"sub": "proxy"}), "token_type": "Bearer", "expires_in": 3600}
        return request.reply(200, token, {"Content-Type": "application/json"})
    request.reply(200, LINKS, {"Content-Type": "application/json"})


def main():
    api = Api(handle)
    with Cluster(
        api.url,
        credential=f"oauth_token_url = {api.url}/token\noauth_client_id = p\noauth_client_secret = only-the-proxy-knows\n",
    ) as c:
        got = c.send(c.agent()[1], "GET", "/documents")
        need(got.status == 200, repr(got))
        changed = [link for link, sent in zip(json.loads(got.body), LINKS) if link != sent]
        return (
            changed,
            f"{got!r}, with {len(changed)} of {len(LINKS)} links changed {[link[:70] for link in changed[:1]]}",
        )


run(main)
