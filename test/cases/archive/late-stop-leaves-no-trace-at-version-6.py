# mark: fixed
"""A cluster is still at version 6, and the operator's program is of this release. A run finishes itself, and the
operator then stops one of its carriers and revokes another root, for one reason. The incident's bundle must not be
whole without the finished root. With --control the operator's program is that of 0.6.0."""

from rig import *


def main(folder):
    old = os.environ.get("ROOTFENCE_0_6")
    if not old:
        raise Broken("set ROOTFENCE_0_6")
    c = Cluster(folder + "/c", "--services", "payments", "--shards", 1, "--partitions", 1, "--edges", 0, binary=old)
    run = c.root("thief", ["payments"])
    carrier = c.spawn(run, ["payments"])
    c.pay(carrier, "refund-1")
    c.ask("Finish", token=run["token"])
    c.root("other", ["payments"])
    c.binary = old if CONTROL else program()
    c.must_cli("revoke", "--carrier", "thief/1/1", "--reason", "leak", "--yes")
    c.must_cli("revoke", "other", "--reason", "leak", "--yes")
    incident = c.ask("ListIncidents", contains="leak")["incidents"][0]["id"]
    c.must_cli("bundle", "--incident-id", incident, "--out", folder + "/b.zip")
    code, out, _ = cli("verify", folder + "/b.zip", "--trust", c.trust, "--json")
    roots = [s["root"] for s in json.loads(out)["bundle"]["summaries"]]
    events = sum("thief" in line for line in c.must_cli("audit").splitlines() if "leak" in line)
    line = f"the bundle has {roots}, verify exits {code}, and the audit log has {events} events for the stop"
    return code == 0 and "thief" not in roots, line


run(main)
