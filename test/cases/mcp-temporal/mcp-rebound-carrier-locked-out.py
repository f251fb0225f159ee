"""A rebound carrier keeps running, and its work under the new root does not hold the first root's revoke.

A carrier has left a helper, such as a browser. Its sibling is rebound, and then starts a task of a minute. The first root is
revoked. --control leaves no helper.
"""

from rig import CONTROL, main, wait_for


def body(rig):
    rig.cluster("tools")
    connect, root = rig.task_gateway(), rig.root("run")
    rig.root("night-shift")
    connect(rig.spawn(root, "browser")["token"]).call("read_file" if CONTROL else "browse", "k")
    carrier = rig.spawn(root, "exporter")
    rig.rebind(carrier["id"], "night-shift")
    agent = connect(carrier["token"])
    agent.call("export", "k")["result"]["taskId"]
    acknowledged, refusals = rig.revoke("run", "10s"), []

    def works():
        result = agent.call("read_file", "again")["result"]
        refusals.append(result["content"][0]["text"])
        return not result.get("isError")

    goes_on = wait_for(works, 15)
    return not (acknowledged and goes_on), (
        f"the revoke is {'acknowledged' if acknowledged else 'pending after 10 s'}, and the rebound carrier "
        + ("goes on" if goes_on else f"was refused for 15 s more: {refusals[-1]}")
    )


main(body)
