# mark: by-hand
"""No fault. Two services share an OAuth client with opaque tokens of 256 bytes. An agent reads 10 MiB of base64, which
cost a sink of 0.6.0 about 0.2 s of processor time. --control gives each service its own client."""

import base64
import os
import secrets
import time

from rig import CONTROL, Api, Cluster, Login, need, run

login = Login(lambda: secrets.token_hex(128))
FILE = b'{"content":"' + base64.b64encode(os.urandom(7680 << 10)) + b'"}'


def handle(r):
    r.reply(200 if login.accepts(r) else 401, FILE if r.path == "/file" else {}, {"Content-Type": "application/json"})


def main():
    api = Api(handle)
    flags = ["--protect", "billing=" + api.url, "--credential-file", "billing=$DIR/billing"]
    c = Cluster(api.url, *flags, credential=login.file())
    c.save("billing", login.file("billing-proxy") if CONTROL else login.file())

    def used():
        with open(f"/proc/{c.sinks[0]['pid']}/stat") as f:
            return sum(map(int, f.read().rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")

    def cost():
        before = used()
        need(c.send(token, "GET", "/file", timeout=120).body == FILE, "the file did not arrive")
        return used() - before

    with c:
        _, token = c.agent()
        need(c.send(token, "GET", "/").status == 200, "the service does not serve")
        parent = c.must("root", "create", "other", "--service", "billing")
        other = c.must("spawn", "agent", "--service", "billing", "--token", parent)
        got = c.send(other, "GET", "/", headers={"Host": "billing.localhost"}, node=3)
        need(got.status == 200, f"the other service's read got {got}")
        time.sleep(1)
        seconds = cost()
        return seconds > 1.5, f"the read took {seconds:.1f} s of the sink's processor time"


run(main)
