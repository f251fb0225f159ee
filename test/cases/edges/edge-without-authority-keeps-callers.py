# mark: fixed
"""One edge and the sinks are parted from the authority and the other edge. A Go client behind the manual's nginx is at the
first edge, and revokes a root. With --control the other edge is with the sinks. Either way no acknowledgement can come,
but the root should be cut."""

import rig


def case():
    with rig.Cluster("--edges", "2", "--services", "tickets") as cluster:
        network = rig.Network(cluster, cluster.nodes + cluster.edges)
        operator = rig.Operator(cluster, [rig.start_nginx(cluster)])
        cluster.carrier("run", ["tickets"])
        own = operator.must("GetMap", {})["edge"]
        lost, well = sorted(cluster.edges, key=lambda edge: (edge["name"] == own) == rig.CONTROL)
        before = cluster.must("Authority/GetRevocation", {"root": "run"}, well["url"])["state"]
        network.cut(lost["name"], *(n["name"] for n in cluster.of("tickets")))
        reason, _ = operator.call("Revoke", {"roots": [{"root": "run", "epoch": 1}], "reason": "test", "waitMs": 500})
        state = cluster.must("Authority/GetRevocation", {"root": "run"}, well["url"])["state"]
        return state == before, (
            f"the client began at {own}; its revoke ended as {reason}, {well['name']} says that the root is {state}, "
            f"and /readyz of {lost['name']} is {rig.request(lost['url'], 'GET', '/readyz')[0]}"
        )


rig.main(case)
