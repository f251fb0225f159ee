# mark: sometimes
"""Two services stand before one API, whose log quotes OAuth tokens. A proxy of the one with a fixed key is paused during
a read of the log, while the other service sends the cluster's first token. With --control that service has used OAuth from the start."""

import os
import secrets
import signal
import threading
import time

from rig import CONTROL, Api, Cluster, Login, background, fetch, need, run

login, sent, orders = Login(lambda: secrets.token_hex(20)), [], []
asked, release = threading.Event(), threading.Event()


def handle(r):
    if r.path == "/invoices":
        sent.append(r.headers["Authorization"])
    if r.command == "POST" and login.accepts(r):
        orders.append(r.path)
    if r.path == "/log":
        asked.set()
        release.wait(40)
    r.reply(200, {"authorization": sent[-1]} if r.path == "/log" else {})


def main():
    api = Api(handle)
    flags = ["--protect", "billing=" + api.url, "--credential-file", "billing=$DIR/billing"]
    c = Cluster(api.url, *flags, credential="X-Api-Key: only-the-proxy-knows-4567\n")
    c.save("billing", login.file("billing-proxy") if CONTROL else "X-Api-Key: billings-fixed-key-0123456\n")

    def bill(node):
        url = [n for n in c.nodes if n.get("service") == "billing"][node]["proxyUrl"]
        got = fetch(url, "GET", "/invoices", headers={"Rootfence-Token": other})
        need(got.status == 200, f"the other service's read got {got}")

    with c:
        root, token = c.agent()
        parent = c.must("root", "create", "other", "--service", "billing")
        other = c.must("spawn", "agent", "--service", "billing", "--token", parent)
        need(c.send(token, "GET", "/").status == 200, "the first read failed")
        read = background(c.send, token, "GET", "/log", timeout=50)
        need(asked.wait(10), "the read did not arrive")
        os.kill(c.sinks[0]["pid"], signal.SIGSTOP)
        c.save("billing", login.file("next-billing-proxy"))
        time.sleep(1.5)
        bill(1)
        release.set()
        time.sleep(1)
        os.kill(c.sinks[0]["pid"], signal.SIGCONT)
        read.join()
        shown = sent[-1].encode() in read.result.body
        need(c.revoke(root, "20s"), "the revoke is pending")
        if shown:
            fetch(api.url, "POST", "/orders", b"{}", {"Authorization": sent[-1]})
        return shown, f"the read got {read.result} with {int(shown)} valid token; {len(orders)} order after the revoke"


run(main)
