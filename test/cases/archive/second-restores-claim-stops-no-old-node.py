# mark: fixed
"""An operator restores from a backup, sees that the cluster's own archive was left out, and restores again with both
places. The old nodes must then stop when they are started again. With --control the first restore is left out."""

from rig import *

SERVICES = [{"name": "payments", "handler": "payments", "partitions": 1}]


def main(folder):
    own, backup = folder + "/own", folder + "/backup"
    old = Planned(folder + "/old", SERVICES, shards=1, archive={"location": own})
    carrier = old.spawn(old.root("run", ["payments"]), ["payments"])
    await_archived(own, old.trust)
    subprocess.run(["cp", "-r", own, backup], capture_output=True)
    if old.pay(carrier, "before")[0]:
        raise Broken("the first payment failed")
    await_archived(own, old.trust)
    old.stop(*old.names())

    word = ["--trust", old.trust, "--old-nodes-stopped", "--older-point"]
    if not CONTROL:
        with open(old.dir + ".json") as f, open(folder + "/first.json", "w") as out:
            json.dump({**json.load(f), "archive": {"location": backup}}, out)
        code, _, err = cli(
            "init",
            folder + "/first.json",
            "--out",
            folder + "/first",
            "--restore-from",
            backup,
            *word,
            "--without-claim",
        )
        if code:
            raise Broken("the first restore: " + err)
    places = ["--restore-from", own, "--also-from", backup]
    new = Planned(folder + "/new", SERVICES, *places, *word, archive={"location": own})
    if own + " was taken over" not in new.said:
        raise Broken("the restore did not claim the cluster's own archive: " + new.said)
    if not predicate(new.ask("GetCertificate", root="run", epoch=1)["envelope"])["final"]:
        raise Broken("the restored root has no final certificate")

    old.start(*old.names())
    answer, end = "none", time.monotonic() + 20
    while answer and any(alive(pid) for pid in old.pids.values()) and time.monotonic() < end:
        answer = old.pay(carrier, "after", seconds=0.5)[0]
    running = sum(alive(pid) for pid in old.pids.values())
    return running or not answer, (
        f"the old archive has {sorted(os.listdir(own))}; {running} of {len(old.pids)} old nodes run; "
        f"a new payment under the certified root: {answer or 'committed'}"
    )


run(main)
