# mark: fixed
"""`rootfence revoke run` is sent while the cluster waits for the archive. After the wait, the same command is run with
another revoker's key, and must give the certificate. With --control the repeat has the first key."""

from rig import *

RENEWED = "--renewed" in sys.argv


def main(folder):
    archive = folder + "/a"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=1, archive={"location": archive})
    other = c.new_key("colleague", "revoker,auditor")
    c.root("run", ["payments"])
    await_archived(archive, c.trust)
    os.rename(archive, archive + ".away")
    c.stop(*c.names("authority"))
    c.start(*c.names("authority"))
    wait_for(lambda: "the archive" in c.attempt("ListRoots", None, 0)[1], 90, "the cluster does not wait")
    command = ["revoke", "run", "--reason", "leak", "--yes", "--wait", "3s", "--out", folder + "/out"]
    c.cli(*command)
    os.rename(archive + ".away", archive)
    c.local.conns = {}
    state = lambda: c.attempt("GetRevocation", None, 30, root="run", epoch=1)
    wait_for(lambda: "'acknowledged': True" in str(state()), 30, "the first epoch was not revoked")
    if RENEWED:
        c.ask("Reauthorize", root="run", afterEpoch=1)
    code, _, err = c.cli(*command, key=None if CONTROL else other)
    certified = any(name.endswith(".dsse.json") for name in os.listdir(folder + "/out"))
    # The command also exits 1 to say that a newer epoch is live.
    return not certified or (code != 0 and not RENEWED), f"the repeat exits {code}: {' '.join(err.split())}"


run(main)
