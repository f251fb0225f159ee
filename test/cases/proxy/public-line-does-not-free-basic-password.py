# mark: fixed
"""No fault. Basic authentication has the password "sandbox", and then a long one. The owner adds "public = sandbox", as the
guide and the error say. --control has the same short secret as a bearer token."""

import base64
import time

from rig import CONTROL, SECRET, Api, Cluster, need, run


def line(secret):
    basic = base64.b64encode(f"orders:{secret}".encode()).decode()
    return f"Authorization: Bearer {secret}\n" if CONTROL else f"Authorization: Basic {basic}\n"


def main():
    with Cluster(Api(lambda r: r.reply(201, {"item": "a sandbox for children"})).url, credential=line("sandbox")) as c:
        _, token = c.agent()
        c.send(token, "GET", "/orders")
        c.save("credential", line(SECRET) + "public = sandbox\n")
        time.sleep(1.5)
        got = c.send(token, "POST", "/orders", "k1", b"{}")
        need(got.status in (201, 424), f"the order got {got}")
        return got.status == 424, f"the order got {got}"


run(main)
