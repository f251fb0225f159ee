# mark: fixed
"""During a wait for the archive, the node of a sink gets the revoke of a key. Unless it refuses the revoke,
the key should create no root when the store returns. --control sends the revoke to a node of the authority."""

from rig import *


def main(folder):
    archive = folder + "/a"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=1, archive={"location": archive})
    c.root("run", ["payments"])
    keys = {f"leaked-{i}": c.new_key(f"leaked-{i}", "issuer") for i in range(4)}
    await_archived(archive, c.trust)
    os.rename(archive, archive + ".away")
    c.stop(*c.names("authority"))
    c.start(*c.names("authority"))
    c.local.conns = {}
    time.sleep(5)
    for name in keys:  # Each is tried every 100 ms, so these four cover that period.
        answer = c.once("authority" if CONTROL else "payments", "Cluster/RevokeKey", {"name": name})[0]
        if answer != "OUTCOME_UNKNOWN":
            return False, f"the node promised nothing: {answer}"
        time.sleep(0.025)
    made = []

    def create(name):
        made.append(c.attempt("CreateRoot", keys[name], 30, root=name, services=["payments"])[0] or "created")

    threads = [threading.Thread(target=create, args=[name]) for name in keys for _ in range(3)]
    for thread in threads:
        thread.start()
        time.sleep(0.017)
    os.rename(archive + ".away", archive)
    for thread in threads:
        thread.join()
    refused = sum(c.node_log(name).count("send a HoldViews") for name in c.names("authority"))
    return "created" in made, f"the keys' new roots: {sorted(set(made))}; the logs have {refused} refusals of HoldViews"


run(main)
