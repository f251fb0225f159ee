"""An operator creates an API key. The cluster is lost and restored. The audit log must keep that event.
With --control the cluster is not lost."""

from rig import *


def main(folder):
    archive = folder + "/a"
    c = Cluster(folder + "/c", "--services", "payments", "--partitions", 1, "--archive", archive)
    c.must_cli("key", "create", "ada", "--role", "auditor")

    def recorded():
        return any(json.loads(line).get("target") == "ada" for line in c.must_cli("audit", "--json").splitlines())

    if not recorded():
        raise Broken("the key's creation was not recorded")
    await_archived(archive, c.trust)
    if not CONTROL:
        c = Cluster(folder + "/new", "--restore-from", archive, "--trust", c.lose())
    kept = recorded()
    return not kept, f"the audit log has the key's creation: {kept}"


run(main)
