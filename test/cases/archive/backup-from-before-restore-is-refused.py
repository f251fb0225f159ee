# mark: fixed
"""A restored cluster loses its archive, and the newest backup is from before the restore. `archive set --accept-loss` must
take that backup, which has the old certificates. With --control the backup is from after the restore."""

from rig import *


def main(folder):
    archive, backup = folder + "/a", folder + "/backup"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    settings = {"shards": 1, "archive": {"location": archive, "afterMs": 1000}}
    c = Planned(folder + "/c", services, **settings)
    c.pay(c.spawn(c.root("run", ["payments"]), ["payments"]), "refund")
    c.revoke("run")
    await_archived(archive, c.trust)
    trust = c.lose()
    if not CONTROL:
        shutil.copytree(archive, backup)
    c = Planned(
        folder + "/next", services, "--restore-from", archive, "--trust", trust, "--old-nodes-stopped", **settings
    )
    await_archived(archive, c.trust)
    os.rename(archive, backup if CONTROL else archive + ".lost")
    code, _, err = c.cli("archive", "set", backup, "--dir", c.dir, "--accept-loss")
    return code != 0, f"`archive set --accept-loss` with the backup exits {code}: {err.strip().replace(folder, '')}"


run(main)
