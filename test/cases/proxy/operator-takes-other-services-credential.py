# mark: fixed
"""An operator's key gives one service the credential file of another, whose API is at another host. No file has a line
send_to. --control gives it its own file again."""

from rig import CONTROL, Api, Cluster, need, run

BANK = "only-the-bank-may-see-4567"


def main():
    api, bank = Api(lambda r: r.reply(200, {})), Api(lambda r: r.reply(200, {}))
    flags = ["--protect", "bank=" + bank.url.replace("127.0.0.1", "localhost"), "--credential-file", "bank=$DIR/bank"]
    c = Cluster(api.url, *flags)
    file = c.save("bank", f"Authorization: Bearer {BANK}\n")
    with c:
        if c.cli("service", "set", "api", "--credential-file", c.credential if CONTROL else file).returncode != 0:
            return False, "the setting was refused"
        got = c.send(c.agent()[1], "GET", "/")
        need(got.status == 200, f"the read got {got}")
        taken = any(BANK in str(seen[2]) for seen in api.seen)
        return taken, f"the other host got {'the' if taken else 'no'} credential of the bank"


run(main)
