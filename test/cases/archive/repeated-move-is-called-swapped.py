# mark: fixed
"""`node move` of a partition on a shared sink is interrupted while it waits. Its help says that the same command waits
again, so that must exit 0. --control moves an authority shard, which shares its log with nothing."""

from rig import *


def main(folder):
    c = Cluster(folder + "/c", "--services", "payments,crm", "--shards", 1, "--edges", 0)
    group, kind = ("authority.0", "authority") if CONTROL else ("payments.0", "sink")
    old, new = kind + "-0", kind + "-3"
    c.must_cli("node", "add", new, "--like", old, "--host", "127.0.0.1", "--port", claim_ports())
    c.configs[new] = f"{c.dir}/nodes/{new}/node.json"
    c.start(new)
    wait_for(lambda: c.cli("status")[0] == 0, 40, "the new node did not start")
    command = ["node", "move", group, "--from", old, "--to", new]
    first = launch([program(), *command, "--cluster", c.file], folder + "/first.log")
    wait_for(lambda: group in c.must_cli("audit", "--action", "move-replica"), 40, "the move did not begin")
    first.send_signal(signal.SIGINT)
    first.wait()
    code, out, err = c.cli(*command)
    return code != 0, f"the same command exits {code}: {(out + err).strip()}"


run(main)
