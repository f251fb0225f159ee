# mark: fixed
"""A Go client that has two edges stays at the one whose zone is cut off, because its calls there get STALE_VIEW.

The zone has that edge, one authority node and one sink. The client is idle for the first 13 s of the partition.
With --control the zone has the other edge.
"""

import time

import rig


def case():
    with rig.Cluster("--edges", "2", "--services", "tickets") as cluster:
        network = rig.Network(cluster, cluster.nodes + cluster.edges)
        operator = rig.Operator(cluster, [edge["url"] for edge in cluster.edges])
        operator.must("CreateRoot", {"root": "run", "services": ["tickets"]})
        own = operator.must("GetMap", {})["edge"]
        lost, well = sorted(cluster.edges, key=lambda edge: (edge["name"] == own) == rig.CONTROL)
        network.cut(lost["name"], "authority-2", "sink-2")
        time.sleep(13)
        began = time.monotonic()
        reason, _ = operator.call("Revoke", {"roots": [{"root": "run", "epoch": 1}], "reason": "test"})
        took = time.monotonic() - began
        state = cluster.must("Authority/GetRevocation", {"root": "run"}, well["url"])["state"]
        return reason != "OK", (
            f"the client began at {own}; with the zone of {lost['name']} cut off, its revoke ended as {reason} "
            f"after {took:.0f} s, and {well['name']} says that the root is {state}"
        )


rig.main(case)
