# mark: fixed
"""`edge remove` is killed just before it writes cluster.json. Every operating command is safe to run again, so the
edge must then leave that file. --control does not kill the first run."""

from rig import *


def main(folder):
    c = Planned(folder + "/c", [{"name": "payments", "handler": "payments", "partitions": 1}], shards=1, edges=2)
    command = ["edge", "remove", "edge-1", "--cluster", c.file]
    renames = "rename,renameat,renameat2"
    kill = ["strace", "-f", "-o", "/dev/null", "-P", c.file, "-e", f"inject={renames}:error=EIO:signal=KILL"]
    first = launch([*([] if CONTROL else kill), program(), *command], folder + "/first.log").wait()
    if (first == 0) != CONTROL:
        raise Broken(f"the first run exits {first}")
    code, _, err = cli(*command)
    c.reload()
    edges = [edge["name"] for edge in c.info["edges"]]
    return "edge-1" in edges, f"the same command exits {code} ({err.strip()}), and cluster.json lists {edges}"


run(main)
