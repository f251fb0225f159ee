# mark: fixed
"""A service is added after the archive's last backup, a call is admitted there, and the cluster is lost with its store. The
service is added again to the restored cluster. Its suspension must not succeed while that call may still land.

--control takes the backup after the call."""

from rig import *


def add_crm(c):
    before = set(c.configs)
    c.must_cli("service", "add", "crm", "--external")
    c.reload()
    c.bootstrap(*(set(c.configs) - before))
    c.await_ready()


def main(folder):
    archive, services = folder + "/a", [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=1, archive={"location": archive})
    await_archived(archive, c.trust)
    if not CONTROL:
        subprocess.run(["cp", "-a", archive, archive + ".backup"], stderr=subprocess.DEVNULL)
    add_crm(c)
    if (got := c.admit("crm", c.spawn(c.root("run", ["crm"]), ["crm"]), "refund"))[0]:
        raise Broken(f"the call was not admitted: {got}")
    if CONTROL:
        await_archived(archive, c.trust)
        services.append({"name": "crm", "external": True, "partitions": 1})
    trust = c.lose()
    if not CONTROL:
        shutil.rmtree(archive)
        os.rename(archive + ".backup", archive)
    flags = "--restore-from", archive, "--trust", trust, "--old-nodes-stopped"
    c = Planned(folder + "/next", services, *flags, shards=1, archive={"location": archive})
    print("the restore mentions crm:", "crm" in c.said)
    if not CONTROL:
        add_crm(c)
    code, out, err = c.cli("suspend", "--service", "crm", "--reason", "double refunds", "--wait", "15s")
    if code not in (0, 3):
        raise Broken(out + err)
    return (
        code == 0,
        f"with the lost cluster's call still open, `suspend --service crm` exits {code}: {(out + err).strip().splitlines()[0]}",
    )


run(main)
