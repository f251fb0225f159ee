# mark: fixed
"""A rehearsal of a live cluster's restore is killed, and its copy of the archive is deleted. The same command must
then fail, or give a cluster that can be bootstrapped. With --control the copy is left in place."""

from rig import *


def main(folder):
    archive, copy, out, description = folder + "/a", folder + "/b", folder + "/next", folder + "/next.json"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, archive={"location": archive}, shards=1)
    c.root("run", ["payments"])
    await_archived(archive, c.trust)
    with open(c.dir + ".json") as f:
        described = {**json.load(f), "archive": {"location": copy}, "firstPort": claim_ports()}
    with open(description, "w") as f:
        json.dump(described, f)
    command = ["init", description, "--restore-from", archive, "--trust", c.trust, "--rehearse", "--out", out]
    inject = "inject=rename,renameat,renameat2:error=EIO:signal=KILL"
    kill = ["strace", "-f", "-o", "/dev/null", "-P", out + "/cluster.json", "-e", inject]
    if launch([*kill, program(), *command], folder + "/first.log").wait() != -signal.SIGKILL:
        raise Broken("the first run was not killed")
    c.root("later", ["payments"])
    await_archived(archive, c.trust)
    if not CONTROL:
        shutil.rmtree(copy)
    code, said, err = cli(*command)
    if code:
        return False, f"the repeat is refused: {err.strip()}"
    code, _, err = cli("bootstrap", "--config", out + "/nodes/authority-0/node.json")
    return code != 0, f"the repeat exits 0 with {said.splitlines()[1]!r}; bootstrap exits {code}: {err.strip()}"


run(main)
