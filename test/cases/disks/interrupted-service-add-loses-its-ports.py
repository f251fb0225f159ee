# mark: sometimes
"""`service add` of an isolated service is interrupted after its first node has entered the map. The operator adds an
edge, and runs the command again. It should finish. The edge has been given that node's port, and the command is
refused, since the node "exists with other addresses". --control adds no edge."""

from rig import *


def main(folder):
    c = Planned(folder + "/c", [{"name": "payments", "handler": "payments", "partitions": 1}], shards=1)
    command = ["service", "add", "crm", "--external"]
    first = launch([c.binary, *command, "--cluster", c.file], folder + "/add.log")
    wait_for(lambda: "crm-0" in str(c.must("authority", "Cluster/GetMap", {})), 30, "no node was added")
    first.send_signal(signal.SIGINT)
    if first.wait() == 0:
        raise Broken("the command had finished")
    if not CONTROL:
        c.must_cli("edge", "add", "edge-9")
    code, _, said = c.cli(*command)
    if code and "exists with other addresses" not in said:
        raise Broken(said)
    return code, f"the repeat exits {code}: {said.strip()!r}"


run(main)
