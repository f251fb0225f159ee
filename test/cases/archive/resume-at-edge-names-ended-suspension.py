# mark: fixed
"""A script resumes a service and then a root, both through an edge. The second command must exit 0, since the root's
tokens work again. --control waits two seconds between the two commands."""

from rig import *


def main(folder):
    c = Cluster(folder + "/c", "--services", "payments")
    edge, wrong = ("--cluster", c.info["edges"][0]["url"], "--key", c.key), []
    for root in ("run-1", "run-2", "run-3", "run-4", "run-5", "run-6"):
        carrier = c.spawn(c.root(root, ["payments"]), ["payments"])
        c.must_cli("suspend", root, "--reason", "look", *edge)
        c.must_cli("suspend", "--service", "payments", "--reason", "look", *edge)
        time.sleep(1.1)
        c.must_cli("resume", "--service", "payments", *edge)
        time.sleep(2 * CONTROL)
        code, _, said = c.cli("resume", root, *edge)
        if refusal := c.pay(carrier, "after", seconds=0)[0]:
            raise Broken(f"the root's effect got {refusal}")
        wrong += [f"exit {code}: {said.strip()}"] * (code != 0)
    return bool(wrong), f"{len(wrong)} of 6 resumes failed, and every root then committed: {wrong[:1]}"


run(main)
