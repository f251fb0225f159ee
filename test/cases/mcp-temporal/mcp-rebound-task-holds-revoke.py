# mark: open
"""A rebound carrier's work under the new root does not hold the first root's revoke.

A carrier has left a helper, such as a browser. Its sibling is rebound, and then starts a task of a minute. The first root is
revoked. --control leaves no helper.
"""

from rig import CONTROL, main


def body(rig):
    rig.cluster("tools")
    connect, root = rig.task_gateway(), rig.root("run")
    rig.root("night-shift")
    connect(rig.spawn(root, "browser")["token"]).call("read_file" if CONTROL else "browse", "k")
    carrier = rig.spawn(root, "exporter")
    rig.rebind(carrier["id"], "night-shift")
    agent = connect(carrier["token"])
    agent.call("export", "k")["result"]["taskId"]
    acknowledged = rig.revoke("run", "10s")
    return not acknowledged, f"the revoke is {'acknowledged' if acknowledged else 'pending after 10 s'}"


main(body)
