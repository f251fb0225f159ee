# mark: fixed
"""Behind the manual's nginx, a Go client never leaves an edge that is cut off from the nodes, though the other is well.

With --control the other edge is cut off instead.
"""

import time

import rig


def case():
    with rig.Cluster("--edges", "2", "--services", "tickets") as cluster:
        network = rig.Network(cluster, cluster.edges)
        operator = rig.Operator(cluster, [rig.start_nginx(cluster)])
        operator.must("CreateRoot", {"root": "run", "services": ["tickets"]})
        own = operator.must("GetMap", {})["edge"]
        lost, well = sorted(cluster.edges, key=lambda edge: (edge["name"] == own) == rig.CONTROL)
        network.cut(lost["name"])
        began = time.monotonic()
        reason, _ = operator.call("Revoke", {"roots": [{"root": "run", "epoch": 1}], "reason": "test"})
        took = time.monotonic() - began
        state = cluster.must("Authority/GetRevocation", {"root": "run"}, well["url"])["state"]
        return reason != "OK", (
            f"the client began at {own}; with {lost['name']} cut off, its revoke ended as {reason} after {took:.0f} s, "
            f"and {well['name']} says that the root is {state}"
        )


rig.main(case)
