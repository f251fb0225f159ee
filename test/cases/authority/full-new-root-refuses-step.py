# mark: fixed
"""A workflow is rebound into the last place of a root, and then spawns a step. A full root should take it, up to twice
its limit. --control has the workflow's first root full, in place of its new one."""

from corerig import CONTROL, Cluster, main, need


def scene():
    with Cluster(manifestLimit=16) as c:
        first, new = c.root("first"), c.root("new")
        workflow = c.spawn(first, "workflow")
        for i in range(15):
            c.spawn(first if CONTROL else new, f"job-{i}")
        need(c.rebind(workflow, "new")[0] is None, "the rebind failed")
        why, answer = c.try_spawn(workflow, "pay", "step")
        need(why in (None, "TOO_LARGE"), f"Spawn: {why}")
        return why is not None, f"the step's spawn got {why or 'its carrier'} {answer.get('message', '')}"


main(scene)
