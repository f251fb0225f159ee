# mark: fixed
"""`rootfence revoke TOKEN` is the documented way to end a leaked token. While the token's shard has no majority, the
command should say UNAVAILABLE, as 0.6.0 does. It says INVALID, and tells the operator to leave the token out.
--control names the root by its id."""

from rig import *


def main(folder):
    c = Planned(folder + "/c", [{"name": "payments", "handler": "payments", "partitions": 1}], shards=1)
    leaked = c.spawn(c.root("run", ["payments"]), ["payments"])["token"]
    c.stop("authority-1", "authority-2")
    command = ["revoke", "run" if CONTROL else leaked, "--reason", "leak", "--yes", "--out", folder + "/out"]
    code, _, said = c.cli(*command)
    c.start("authority-1", "authority-2")
    c.await_ready()
    c.must_cli(*command)
    if code != 1:
        raise Broken(f"the command exits {code} during the outage")
    return "INVALID" in said, f"during the outage the command said {said.strip()!r}, and afterwards it succeeded"


run(main)
