# mark: fixed
"""A restore is killed just before it writes cluster.json. The same command must finish it, or else a restore into
another directory must work. --control kills it before it writes anything."""

from rig import *


def main(folder):
    archive, out = folder + "/a", folder + "/next"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, archive={"location": archive}, shards=1)
    c.root("run", ["payments"])
    await_archived(archive, c.trust)
    command = ["init", c.dir + ".json", "--restore-from", archive, "--trust", c.lose(), "--old-nodes-stopped", "--out"]
    path, calls = (c.dir + ".json", "openat") if CONTROL else (out + "/cluster.json", "rename,renameat,renameat2")
    kill = ["strace", "-f", "-o", "/dev/null", "-P", path, "-e", f"inject={calls}:error=EIO:signal=KILL"]
    if launch([*kill, program(), *command, out], folder + "/first.log").wait() == 0:
        raise Broken("the first run was not killed")
    said = []
    for place in (out, folder + "/elsewhere"):
        code, _, err = cli(*command, place)
        if code == 0 and not os.path.exists(place + "/cluster.json"):
            return True, "the restore exits 0, and there is no cluster.json"
        if code == 0:
            return False, f"the restore into {os.path.basename(place)} works"
        said.append(err.strip())
    return True, f"there is no cluster.json; the same command says {said[0]!r}, and another directory gets {said[1]!r}"


run(main)
