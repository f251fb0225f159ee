# mark: fixed
"""The directory of a stopped `rootfence dev` is put back from a copy, as from a CI cache or on a new laptop. `dev` must
bring the cluster back, or at least write the cluster.json that a vouch needs. --control leaves the files in place."""

from rig import *

from ports import keep_ports


def main(folder):
    c = Cluster(folder + "/c", "--services", "payments")
    c.root("run", ["payments"])
    c.dev.terminate()
    c.dev.wait()
    keep_ports(*(int(node["url"].rsplit(":", 1)[1]) for node in c.nodes))
    if not CONTROL:
        shutil.copytree(c.dir, folder + "/backup")
        shutil.rmtree(c.dir)
        os.rename(folder + "/backup", c.dir)
    with contextlib.suppress(FileNotFoundError):
        os.remove(c.file)
    c.log = folder + "/again.log"
    dev, end = launch([program(), "dev", "--dir", c.dir], c.log), time.monotonic() + PATIENCE
    while not os.path.exists(c.file) and dev.poll() is None and time.monotonic() < end:
        time.sleep(0.2)
    came, said = os.path.exists(c.file), c.output()
    dev.terminate()
    dev.wait()
    if came:
        return False, "dev wrote cluster.json"
    if "is a copy" not in c.node_log("authority-0"):
        raise Broken("dev did not start, for another cause: " + said[-500:])
    return True, f"after {PATIENCE} s there is no cluster.json, and dev has printed {said!r}"


run(main)
