# mark: by-hand
"""While the cluster waits for the archive, `rootfence revoke` gets a misspelt root, and then the right one. After the
wait the root is reauthorized, and revoked with --afresh. The folder must then give both epochs, and lack nothing.
--control has no misspelt root, and repeats the revoke before the root is reauthorized."""

from rig import *


def main(folder):
    archive, out = folder + "/a", folder + "/out"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=1, archive={"location": archive})
    c.root("run", ["payments"])
    await_archived(archive, c.trust)
    os.rename(archive, archive + ".away")
    c.stop(*c.names("authority"))
    c.start(*c.names("authority"))
    wait_for(lambda: "the archive" in c.attempt("ListRoots", None, 0)[1], 90, "the cluster does not wait")
    flags = ["--reason", "leak", "--yes", "--out", out]
    said = "" if CONTROL else c.cli("revoke", "rnu", *flags)[2].splitlines()[-1]
    c.cli("revoke", "run", *flags)
    os.rename(archive + ".away", archive)
    c.local.conns = {}
    state = lambda: c.attempt("GetRevocation", None, 30, root="run", epoch=1)
    wait_for(lambda: "'acknowledged': True" in str(state()), 30, "the first epoch was not revoked")
    if CONTROL:
        c.must_cli("revoke", "run", *flags)
    c.ask("Reauthorize", root="run", afterEpoch=1)
    c.must_cli("revoke", "run", "--afresh", *flags)
    code, shown, err = c.cli("revocation", "--from", out, "--json")
    epochs = sorted(state["epoch"] for state in json.loads(shown)["revocations"])
    return code != 0 or epochs != [1, 2], (
        f"the misspelt revoke said {said!r}; the folder gives the epochs {epochs}, and exits {code}: {err.strip()!r}"
    )


run(main)
