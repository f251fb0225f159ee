# mark: fixed
"""An agent reads a record through a proxy with OAuth, and saves it back. The record has no secret, but has an id that
begins as the proxy's token does, and a manual's example of a header. --control uses a static key in place of OAuth."""

import json
import secrets

from rig import CONTROL, SECRET, Api, Cluster, Login, need, run

RECORD = {
    "attachment": "at_5f1c0de2a9b84c7d91e3f6a0",
    "text": "Send the header Authorization: Bearer YOUR_ACCESS_TOKEN_GOES_HERE with each call",
}
stored = [json.dumps(RECORD).encode()]


def handle(r):
    if r.command == "PUT":
        stored.append(r.body)
    r.reply(200, stored[-1], {"Content-Type": "application/json"})


def main():
    login = Login(lambda: "at_" + secrets.token_hex(12))
    with Cluster(Api(handle).url, credential=f"Authorization: Bearer {SECRET}\n" if CONTROL else login.file()) as c:
        _, token = c.agent()
        got = c.send(token, "GET", "/pages/1")
        if got.status == 424:
            return False, "the answer was withheld, and the agent was told so"
        need(got.status == 200, f"the read got {got}")
        need(c.send(token, "PUT", "/pages/1", "k1", got.body).status == 200, "the write failed")
        return json.loads(stored[-1]) != RECORD, f"the read got {got}, and the API now stores {stored[-1].decode()}"


run(main)
