# mark: fixed
"""A restore into a new place is killed after its claims. A repeat with another description or as a rehearsal is
refused, the same command reports the restore, and its cluster serves. --control does not kill it."""

from rig import *


def main(folder):
    archive, out, description = folder + "/a", folder + "/next", folder + "/next.json"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, archive={"location": archive}, shards=1)
    c.root("run", ["payments"])
    await_archived(archive, c.trust)
    with open(c.dir + ".json") as f:
        described = {**json.load(f), "archive": {"location": folder + "/b"}}
    with open(description, "w") as f:
        json.dump(described, f)
    with open(folder + "/other.json", "w") as f:
        json.dump({**described, "shards": 2}, f)
    flags = ["--restore-from", archive, "--trust", c.lose(), "--out", out]
    command = ["init", description, *flags, "--old-nodes-stopped"]
    if not CONTROL:
        inject = "inject=rename,renameat,renameat2:error=EIO:signal=KILL"
        kill = ["strace", "-f", "-o", "/dev/null", "-P", out + "/cluster.json", "-e", inject]
        if launch([*kill, program(), *command], folder + "/first.log").wait() == 0:
            raise Broken("the first run was not killed")
        for other in ((folder + "/other.json", "--old-nodes-stopped"), (description, "--rehearse")):
            if cli("init", *other, *flags)[0] == 0:
                return True, f"the restore was finished with {other}"
    code, report, err = cli(*command)
    if code or f"{archive} was taken over" not in report or "left out" in report:
        return True, f"the same command exits {code}: {report}{err}"
    if cli(*command)[0] == 0:
        return True, "a finished restore was made again"
    c.dir, c.file, c.trust = out, out + "/cluster.json", out + "/trust.json"
    os.makedirs(out + "/logs")
    c.reload()
    c.bootstrap(*c.configs)
    c.await_ready()
    answer = c.revoke("run")[0]
    return answer != "FORCED", f"in the restored cluster, a revoke of the old root gets {answer}"


run(main)
