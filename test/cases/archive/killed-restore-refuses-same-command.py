# mark: fixed
"""A restore into another archive is killed while it copies the old one. The manual says to run the same command again,
so that must work. --control interrupts the copy with SIGINT."""

from rig import *


def main(folder):
    old, new, out = folder + "/old", folder + "/new", folder + "/next"
    services = [{"name": "payments", "handler": "payments"}]
    c = Planned(folder + "/c", services, archive={"location": old})
    c.root("run", ["payments"])
    time.sleep(8)
    await_archived(old, c.trust)
    trust = c.lose()
    with open(c.dir + ".json") as source, open(out + ".json", "w") as target:
        json.dump({**json.load(source), "archive": {"location": new}}, target)
    command = ["init", target.name, "--out", out, "--restore-from", old, "--trust", trust, "--old-nodes-stopped"]
    slowly = ["strace", "-D", "-f", "-o", "/dev/null", "-e", "trace=fsync", "-e", "inject=fsync:delay_enter=100000"]
    first = launch([*slowly, program(), *command], folder + "/first.log")
    wait_for(lambda: os.path.exists(new + "/generation-1"), 60, "the copy did not begin")
    first.send_signal(signal.SIGINT if CONTROL else signal.SIGKILL)
    first.wait()
    if os.path.exists(old + "/generation-2") or os.path.exists(new + "/generation-2"):
        raise Broken("the copy had ended already")
    code, _, said = cli(*command)
    return code != 0, f"the same command exits {code}: {said.strip()}"


run(main)
