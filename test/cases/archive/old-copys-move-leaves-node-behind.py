# mark: fixed
"""The operator moves the archive from a copy of the directory that is from before `node add`. That must be refused, or
`archive check` must not find the new place sound while the added node uses the old one. --control uses the current
directory, and leaves that node unrestarted all the same."""

from rig import *


def main(folder):
    old, new, backup = folder + "/old", folder + "/new", folder + "/backup"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, archive={"location": old, "afterMs": 500}, shards=1)
    shutil.copytree(c.dir + "/secrets", backup + "/secrets")
    shutil.copy(c.file, backup)
    subprocess.run(["cp", "-a", old, new], stderr=subprocess.DEVNULL)
    c.must_cli("node", "add", "sink-3", "--like", "sink-0", "--host", "127.0.0.1", "--port", claim_ports())
    os.rename(c.dir + "/nodes/sink-3", c.dir + "/nodes/its-machine")
    if CONTROL:
        shutil.copytree(c.dir + "/nodes/its-machine", c.dir + "/nodes/sink-3")
    else:
        shutil.copytree(backup, c.dir, dirs_exist_ok=True)
    launch([program(), "serve", "--config", c.dir + "/nodes/its-machine/node.json"], folder + "/sink-3.log")
    wait_for(lambda: c.cli("status")[0] == 0, 40, "the new node did not start")
    await_archived(old, c.trust)
    code, _, err = c.cli("archive", "set", new, "--dir", c.dir)
    if code:
        return False, f"the move is refused: {err.strip()}"
    c.roll()
    end = time.monotonic() + 15
    while (checked := check_archive(new, c.trust))[0] and time.monotonic() < end:
        time.sleep(1)
    return checked[0] == 0, f"sink-3 uses the old place, and the check exits {checked[0]}: {checked[1].get('problems')}"


run(main)
