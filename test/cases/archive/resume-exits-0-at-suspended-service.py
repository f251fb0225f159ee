# mark: fixed
"""A root is resumed while its only service is suspended. The help promises "0 if every service takes the tokens again", so the
command must exit otherwise, or name that service. With --control the service is not suspended."""

from rig import *


def main(folder):
    c = Cluster(folder + "/c", "--services", "payments", "--shards", 1, "--partitions", 1, "--edges", 0)
    carrier = c.spawn(c.root("run", ["payments"]), ["payments"])
    c.must_cli("suspend", "run", "--reason", "look")
    if not CONTROL:
        c.must_cli("suspend", "--service", "payments", "--reason", "double charges")
    code, out, err = c.cli("resume", "run")
    answer = c.pay(carrier, "after")[0] or "committed"
    return code == 0 and answer == "SUSPENDED" and "payments" not in out + err, (
        f"resume exits {code}, and says {(out + err).strip()!r}; a payment is {answer}"
    )


run(main)
