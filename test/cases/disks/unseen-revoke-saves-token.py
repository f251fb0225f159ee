# mark: fixed
"""While the cluster waits for the archive, the operator gives `revoke` a leaked token in place of a root's id. The token
must not be saved in the incident's folder. --control gives the id."""

from pathlib import Path

from rig import *


def main(folder):
    archive, out = folder + "/a", folder + "/out"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=1, archive={"location": archive})
    token = c.root("run", ["payments"])["token"]
    await_archived(archive, c.trust)
    os.rename(archive, archive + ".away")
    c.stop(*c.names("authority"))
    c.start(*c.names("authority"))
    c.local.conns = {}
    wait_for(lambda: "the archive" in c.attempt("ListRoots", None, 0)[1], 90, "the cluster does not wait")
    code, _, err = c.cli("revoke", "run" if CONTROL else token, "--reason", "a leak", "--yes", "--out", out)
    saved = [path.name for path in Path(out).glob("*.json") if token in path.read_text()]
    return bool(saved), f"the command exits {code} with {err.splitlines()[-1]!r}, and the token is in {saved}"


run(main)
