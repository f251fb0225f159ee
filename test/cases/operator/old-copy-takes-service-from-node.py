# mark: fixed
"""`node set-address` runs in a copy of the directory from before `service add --shared`, and the node gets the two
files that the command names. --control makes the copy after the service was added."""

import shutil

from deployed import CONTROL, Cluster, need, run


def main():
    with Cluster([{"name": "tickets", "handler": "tickets"}], edges=0, dataDir="$DIR/data") as c:
        copy = c.dir + "/copy"
        if not CONTROL:
            shutil.copytree(c.out, copy)
        c.must_run("service", "add", "notes", "--shared", "--handler", "generic")
        if CONTROL:
            shutil.copytree(c.out, copy)
        c.reload()
        token = c.carrier("run", "tickets", "notes")

        c.stop("sink-0")
        need(c.commit("notes", token, "k")[0] is None, "no effect")
        c.file = copy + "/cluster.json"
        code, said = c.run("node", "set-address", "sink-0", "--host", "127.0.0.9", "--stopped")
        if code != 0:
            return False, "the command was refused: " + said.strip().replace(c.dir, "")
        for name in ("node.json", "keys.json"):
            shutil.copy(f"{copy}/nodes/sink-0/{name}", f"{c.out}/nodes/sink-0")
        c.node["sink-0"]["url"] = c.node["sink-0"]["url"].replace("127.0.0.1", "127.0.0.9")
        c.start("sink-0")
        ready = c.ready("sink-0", seconds=15)
        last = "" if ready else "; its log ends with: " + c.log("sink-0").strip().splitlines()[-1].replace(c.dir, "")
        return not ready, f"the command exited 0, and sink-0 is {'ready' if ready else 'not ready'}{last}"


run(main)
