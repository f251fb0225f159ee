"""A cluster cannot reach its store, and is restored elsewhere. It must commit nothing after that (O39).
With --control it can reach the store."""

from rig import *


def main(folder):
    archive = folder + "/a"
    old = Cluster(folder + "/c", "--services", "payments", "--partitions", 1, "--archive", archive)
    job = old.spawn(old.root("run", ["payments"]), ["payments"])
    await_archived(archive, old.trust)
    trust = shutil.copy(old.trust, folder)
    if not CONTROL:
        os.rename(archive, archive := folder + "/out-of-reach")
    Cluster(folder + "/new", "--restore-from", archive, "--trust", trust)
    time.sleep(5)
    why, _ = old.pay(job, "after-the-restore", seconds=0 if CONTROL else 15)
    return why is None, f"5 s after the restore, a payment at the old cluster got {why or 'success'}"


run(main)
