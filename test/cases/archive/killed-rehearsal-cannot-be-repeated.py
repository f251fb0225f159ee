# mark: fixed
"""A rehearsal of a live cluster's restore is killed after it has claimed its new archive, and the cluster writes
another restore point. The same command must finish it, or else follow its advice and work in an empty directory.
With --control the cluster is stopped before the rehearsal, and so writes no further point."""

from rig import *


def main(folder):
    archive, out, description = folder + "/a", folder + "/next", folder + "/next.json"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, archive={"location": archive}, shards=1)
    c.root("run", ["payments"])
    await_archived(archive, c.trust)
    if CONTROL:
        c.stop(*c.names())
    with open(c.dir + ".json") as f:
        described = {**json.load(f), "archive": {"location": folder + "/b"}, "firstPort": claim_ports()}
    with open(description, "w") as f:
        json.dump(described, f)
    command = ["init", description, "--restore-from", archive, "--trust", c.trust, "--rehearse", "--out"]
    inject = "inject=rename,renameat,renameat2:error=EIO:signal=KILL"
    kill = ["strace", "-f", "-o", "/dev/null", "-P", out + "/cluster.json", "-e", inject]
    if launch([*kill, program(), *command, out], folder + "/first.log").wait() != -signal.SIGKILL:
        raise Broken("the first run was not killed")
    if not CONTROL:
        c.root("later", ["payments"])
        await_archived(archive, c.trust)
        time.sleep(8)  # A restore point follows.
    said = []
    for place in (out, folder + "/elsewhere"):
        code, _, err = cli(*command, place)
        if code == 0:
            return False, f"the rehearsal into {os.path.basename(place)} works"
        said.append(err.strip())
    return True, "; and in an empty directory: ".join(said)


run(main)
