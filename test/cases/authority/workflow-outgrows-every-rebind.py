# mark: fixed
"""A workflow is rebound to a root that is half full, and spawns steps until it is told to use a new root. It is then
rebound to an empty one, and the full root is revoked. It must go on. --control stops at the root's plain limit."""

from corerig import CONTROL, Cluster, main, need

LIMIT = 40


def scene():
    with Cluster(manifestLimit=LIMIT) as c:
        workflow, second = c.spawn(c.root("first"), "workflow"), c.root("second")
        for i in range(LIMIT // 2):
            c.spawn(second, f"other-{i}")
        need(c.rebind(workflow, "second")[0] is None and c.revoke("first")[0] is None, "the first move failed")
        steps = 0
        while steps < (LIMIT // 2 - 1 if CONTROL else 3 * LIMIT):
            why, answer = c.try_spawn(workflow, f"step-{steps}", "step")
            if why:
                print(why, answer["message"])
                break
            steps += 1
        c.root("empty")
        moved, answer = c.rebind(workflow, "empty")
        need(c.revoke("second")[0] is None, "the revoke was not acknowledged")
        later = c.try_spawn(workflow, "next", "step")[0]
        return bool(moved or later), (
            f"after {steps} steps the rebind to an empty root gets {moved or 'success'} {answer.get('message', '')}; "
            f"after the old root's revoke the next step gets {later or 'its token'}"
        )


main(scene)
