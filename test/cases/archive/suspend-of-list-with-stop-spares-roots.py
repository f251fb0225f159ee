# mark: fixed
"""A list has a live root, and a stop that is pending under another root. `suspend --from` must suspend the live root, as it
does when the stop is acknowledged, which it is with --control."""

from rig import *


def main(folder):
    c = Cluster(folder + "/c", "--services", "crm", "--shards", 1, "--partitions", 1, "--edges", 0)
    stopped, live = (c.spawn(c.root(name, ["crm"]), ["crm"]) for name in ("first", "second"))
    if not CONTROL:
        c.admit("crm", stopped, "open")
    out = c.cli("revoke", "--carrier", stopped["id"], "--reason", "loops", "--yes", "--wait", "1s", "--json")[1]
    stop = json.loads(out)["revocations"][0]["root"]
    code, _, err = c.cli("suspend", stop, "second", "--reason", "look", "--wait", "1s")
    answer = c.admit("crm", live, "after")[0] or "admitted"
    return answer != "SUSPENDED", f"suspend exits {code} ({err.strip()}); a call under the live root is {answer}"


run(main)
