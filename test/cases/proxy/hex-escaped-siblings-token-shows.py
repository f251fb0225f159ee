# mark: fixed
"""No fault. Two services use OAuth at one API. Its page of recent calls quotes the other service's Authorization in a script,
where punctuation is spelled as in \\x2d. --control spells it as in \\u002d."""

import re
import uuid

from rig import CONTROL, Api, Cluster, Login, need, run

login, theirs = Login(lambda: str(uuid.uuid4())), []


def escaped(text):
    return re.sub(r"[^\w ]", lambda mark: ("\\u00" if CONTROL else "\\x") + mark[0].encode().hex(), text).encode()


def handle(r):
    if r.path == "/invoices":
        theirs.append(r.headers["Authorization"])
    r.reply(200, b"<script>show('%s')</script>" % escaped(theirs[0]) if r.path == "/log" else {})


def main():
    api = Api(handle)
    flags = ["--protect", "billing=" + api.url, "--credential-file", "billing=$DIR/billing"]
    c = Cluster(api.url, *flags, credential=login.file())
    c.save("billing", login.file("billing-proxy"))
    with c:
        _, token = c.agent()
        parent = c.must("root", "create", "other", "--service", "billing")
        other = c.must("spawn", "agent", "--service", "billing", "--token", parent)
        got = c.send(other, "GET", "/invoices", headers={"Host": "billing.localhost"}, node=3)
        need(got.status == 200, f"the other service's read got {got}")
        got = c.send(token, "GET", "/log")
        need(got.status in (200, 424), f"the read got {got}")
        shown = escaped(theirs[0]) in got.body
        return shown, f"the read got {got}, with {'the' if shown else 'no'} valid token of the other service"


run(main)
