# mark: fixed
"""A long-lived root's jobs end and are sealed all the time, and the cluster is then lost.
After the restore, every carrier must be placed: `certificate --seals` and `verify --seals` must not exit 1.

--control lets the archive catch up before the loss."""

import glob

from rig import *


def main(folder):
    archive, services = folder + "/a", [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=1, archive={"location": archive})
    root = c.root("run", ["payments"])
    await_archived(archive, c.trust)
    end = time.monotonic() + 10
    for n in range(1000):
        job = c.spawn(root, ["payments"], f"job-{n}")
        c.ask(
            "Spawn",
            token=job["token"],
            carriers=[{"name": str(i), "kind": "job", "services": ["payments"]} for i in range(500)],
        )
        c.pay(job, "refund")
        c.ask("RevokeCarrier", carrier=job["id"], reason="done")
        if time.monotonic() > end:
            break
        time.sleep(0.02)
    if CONTROL:
        time.sleep(3)
        await_archived(archive, c.trust)
    flags = "--restore-from", archive, "--trust", c.lose(), "--old-nodes-stopped"
    c = Planned(folder + "/next", services, *flags, shards=1, archive={"location": archive})
    out = folder + "/evidence"
    fetched = c.cli("certificate", "run", "--seals", "--out", out)
    print(f"{n + 1} jobs; {len(os.listdir(out))} files;", fetched[2].strip())
    checked = c.cli("verify", glob.glob(out + "/run-*.dsse.json")[0], "--trust", c.trust, "--seals", out)
    return 1 in (
        fetched[0],
        checked[0],
    ), f"`certificate --seals` exits {fetched[0]}, and `verify --seals` {checked[0]}: {checked[2].strip()}"


run(main)
