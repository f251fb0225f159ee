# mark: fixed
"""The bank's credential file has a line send_to for the bank's own host. An operator's key moves another service to that
host with that file, and then back to its own host with the same file. --control leaves the first move out."""

from rig import CONTROL, Api, Cluster, need, run

BANK = "only-the-bank-may-see-4567"


def main():
    api, bank = Api(lambda r: r.reply(200, {})), Api(lambda r: r.reply(200, {}))
    bank_url = bank.url.replace("127.0.0.1", "localhost")
    c = Cluster(api.url, "--protect", "bank=" + bank_url, "--credential-file", "bank=$DIR/bank")
    file = c.save("bank", f"Authorization: Bearer {BANK}\nsend_to = localhost\n")
    with c:
        for upstream in [api.url] if CONTROL else [bank_url, api.url]:
            done = c.cli("service", "set", "api", "--upstream", upstream, "--credential-file", file)
            if done.returncode != 0:
                return False, "the setting was refused: " + done.said.strip()
        got = c.send(c.agent()[1], "GET", "/")
        need(got.status == 200, f"the read got {got}")
        taken = any(BANK in str(seen[2]) for seen in api.seen)
        return taken, f"a host that the file does not name got {'the' if taken else 'no'} credential of the bank"


run(main)
