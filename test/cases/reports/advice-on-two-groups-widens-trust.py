# mark: fixed
"""An operator wants revokers to be in two groups, repeats --claim as its help says, and follows the error's advice."""

from issuer import Issuer, person
from rig import CONTROL, Api, Cluster, need, run, wait_for


def main():
    with Cluster(Api(lambda r: r.reply(200)).url) as c:
        issuer, node = Issuer(), c.nodes[0]["url"]
        trust = ["identity", "trust", "staff", "--issuer", issuer.url, "--audience", "fence", "--role", "revoker"]
        first, second = "duty=on-call" if CONTROL else "groups=on-call", "groups=employees"
        done = c.cli(*trust, "--claim", first, "--claim", second)
        if done.returncode:
            if "once for each" not in done.said:
                return False, "it is refused with " + done.said.strip()
            c.must(*trust, "--claim", first)
            c.must(*trust, "--claim", second)
        both = issuer.token("ann", groups=["on-call", "employees"], duty="on-call")
        wait_for(lambda: person(c, node, "identity", "whoami", "--key", both).returncode == 0, 10, "nobody is trusted")
        one = issuer.token("bob", groups=["employees"])
        got = person(c, node, "revoke", c.agent()[0], "--key", one, "--reason", "a test", "--yes")
        need(got.returncode == 0 or "UNAUTHENTICATED" in got.said, got.said)
        return (
            got.returncode == 0,
            f"after {done.said.strip()!r}, a revoke by one who is not on call exits {got.returncode}",
        )


run(main)
