# mark: fixed
"""An agent's upload takes 8 s, and OAuth tokens live for 6 s. It tries three times. --control has tokens of an hour."""

import secrets
import time

from rig import CONTROL, Api, Cluster, Login, need, run

login = Login(lambda: secrets.token_hex(20), life=3600 if CONTROL else 6)
PART, PARTS = bytes(300_000), 8


def slowly():
    for _ in range(PARTS):
        time.sleep(1)
        yield PART


def main():
    api = Api(lambda r: r.reply(201 if login.accepts(r) else 401))
    with Cluster(api.url, credential=login.file()) as c:
        _, token = c.agent()
        need(c.send(token, "PUT", "/files/small", "k0", b"x").status == 201, "a quick upload failed")
        headers = {"Content-Length": len(PART) * PARTS, "Content-Type": "application/octet-stream"}
        got = [c.send(token, "PUT", "/files/large", "k1", slowly(), headers) for _ in range(3)]
        return not any(a.status == 201 for a in got), f"the three tries got {got}"


run(main)
