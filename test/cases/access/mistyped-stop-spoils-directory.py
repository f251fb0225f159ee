# mark: fixed
"""`revoke --carrier` names a carrier that does not exist, while its shard is silent, and is interrupted. Once the same
command has said that there is no such carrier, the incident's directory must be usable. --control silences no shard."""

import contextlib
import subprocess

from rig import CONTROL, Spread, main, need, one_shard, roots_at, until


def scene():
    with Spread() as c:
        for root in ["run"] + [f"other-{n}" for n in range(12)]:
            c.agent(root)
        shard, pair = one_shard(c)
        typo = next(root for root in roots_at(c, shard) if root != "run") + "/1/9"
        c.ok("revoke", "run", "--reason", "test", "--yes", "--out", "incident")
        stop = ["revoke", "--carrier", typo, "--reason", "test", "--yes", "--out", "incident"]
        if not CONTROL:
            c.pause(*pair)
            with contextlib.suppress(subprocess.TimeoutExpired):
                c.cli(*stop, timeout=12)
            c.resume(*pair)
        need(until(lambda: "NOT_FOUND" in c.cli(*stop[:3], "--dry-run").err, 20), "the shard is not back")
        need("NOT_FOUND" in c.cli(*stop).err, "the carrier exists")
        reads = ("revoke --reason test --yes", "revocation", "ledger export")
        ran = {read: c.cli(*read.split(), "--from", "incident") for read in reads}
        failed = {read: r.code for read, r in ran.items() if r.code}
    return bool(failed), f"with --from, these fail: {failed}; {ran[reads[0]].err.splitlines()[-1]}"


main(scene)
