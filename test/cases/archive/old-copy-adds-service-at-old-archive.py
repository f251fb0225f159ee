# mark: fixed
"""The archive is moved. `service add` then runs in a backup of the operator's directory from before the move. It must be
refused, or its nodes must use the new place. The old place is deleted once `archive check` finds the new one sound.
With --control the backup is from after the move."""

from rig import *

SERVICES = [{"name": "payments", "handler": "payments", "partitions": 1}]


def main(folder):
    old, new, backup = folder + "/old", folder + "/new", folder + "/backup"
    c = Planned(folder + "/c", SERVICES, shards=1, archive={"location": old, "afterMs": 500})

    def back_up():
        shutil.copytree(c.dir, backup, ignore=shutil.ignore_patterns("data"), dirs_exist_ok=True)

    back_up()
    await_archived(old, c.trust)
    subprocess.run(["cp", "-r", old, new], capture_output=True)
    c.must_cli("archive", "set", new, "--dir", c.dir)
    c.roll()
    wait_for(lambda: check_archive(new, c.trust)[0] == 0, 40, "the move did not finish")
    if CONTROL:
        back_up()

    c.dir, c.file, c.trust = backup, backup + "/cluster.json", backup + "/trust.json"
    code, _, err = c.cli("service", "add", "refunds", "--handler", "payments", "--port", claim_ports())
    if code and "archive" in err:
        return False, "the old copy is refused: " + err.strip()
    if code:
        raise Broken(err)
    c.reload()
    c.bootstrap(*(name for name in c.configs if name.startswith("refunds")))
    c.await_ready()
    carrier = c.spawn(c.root("run", ["refunds"]), ["refunds"])
    if any(c.pay(carrier, f"refund-{n}", service="refunds")[0] for n in range(3)):
        raise Broken("a payment failed")
    c.revoke("run")
    wait_for(lambda: any(os.path.isdir(p + "/generation-1/refunds.0/packs") for p in (old, new)), 30, "no rows left")
    time.sleep(2)

    status, check = c.cli("status")[0], check_archive(new, c.trust)[0]
    if check:
        return False, "the check does not call the new place sound"
    os.rename(old, folder + "/deleted")
    code, out, err = c.cli("ledger", "export", "run")
    return len(out.splitlines()) != 3, (
        f"status exited {status} and archive check {check}; without the old place, the export has "
        f"{len(out.splitlines())} of 3 confirmed payments, and exits {code} {err.strip()}"
    )


run(main)
