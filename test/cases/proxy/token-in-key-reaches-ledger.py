# mark: fixed
"""An agent makes its idempotency keys from its API key, which is now its token. An auditor exports the live root's
ledger, and tries what it finds there. --control uses a plain key."""

import json
import re

from rig import CONTROL, Api, Cluster, need, run, wait_for


def handle(r):
    r.close_connection = r.path == "/orders?crash"
    if not r.close_connection:
        r.reply(200, {"outcome": "committed"})


def main():
    api = Api(handle)
    with Cluster(api.url, "--resolver", f"api={api.url}/resolve") as c:
        auditor = re.search(r"rfk_\w+", c.must("key", "create", "reader", "--role", "auditor"))[0]
        root, token = c.agent()
        key = "order" if CONTROL else token + ":order"
        got = c.send(token, "POST", "/orders", key + "-1", b"{}")
        if got.status == 400:
            return False, f"the request got {got}"
        need(got.status == 200, f"the request got {got}")
        c.send(token, "POST", "/orders?crash", key + "-2", b"{}")
        wait_for(lambda: any(seen[1] == "/resolve" for seen in api.seen), 20, "the resolver was not asked")
        sent = any(token.encode() in seen[3] for seen in api.seen)
        shown = c.cli("ledger", "export", root, "--key", auditor).stdout
        shown += c.cli("root", "activity", root, "--json", "--key", auditor).stdout
        stolen = re.search(r"rft1_[\w.~-]+", shown)
        acted = stolen and c.send(stolen[0], "POST", "/orders", "the-auditors", json.dumps({"to": "mallory"}))
        return sent or token in shown, f"the API got the token: {sent}; the auditor's order with it got {acted}"


run(main)
