# mark: fixed
"""No fault. A service at another API has used OAuth, and is removed. Its tokens have expired. The only service that uses OAuth
now reads a ticket which quotes a request with "Bearer". --control gives the removed service a fixed key."""

import secrets
import time

from rig import CONTROL, Api, Cluster, Login, need, run

TICKET = {"text": "It fails with Authorization: Bearer YOUR_ACCESS_TOKEN_FROM_THE_DASHBOARD"}


def main():
    login, brief = Login(lambda: secrets.token_hex(20)), Login(lambda: secrets.token_hex(20), life=4)
    api, bank = Api(lambda r: r.reply(200, TICKET)), Api(lambda r: r.reply(200, {}))
    c = Cluster(
        api.url, "--protect", "bank=" + bank.url, "--credential-file", "bank=$DIR/bank", credential=login.file()
    )
    c.save("bank", "Authorization: Bearer only-the-bank-may-see-4567\n" if CONTROL else brief.file("bank"))
    with c:
        parent = c.must("root", "create", "other", "--service", "bank")
        other = c.must("spawn", "agent", "--service", "bank", "--token", parent)
        got = c.send(other, "GET", "/", headers={"Host": "bank.localhost"}, node=3)
        need(got.status == 200 and c.revoke("other", "20s"), f"the other service's read got {got}")
        c.must("service", "remove", "bank")
        time.sleep(8)
        ended = c.cli("service", "end-secrets", "bank").said.strip()
        time.sleep(2)
        got = c.send(c.agent()[1], "GET", "/tickets/1")
        need(got.status in (200, 424), f"the read got {got}")
        return got.status == 424, f"the read got {got}; end-secrets said: {ended}"


run(main)
