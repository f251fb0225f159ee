# mark: open
"""No fault. A gateway has --shared-process, and one root's call starts a lasting helper there. Another root's jobs each
make one plain call and finish. --control starts no helper.
"""

from corerig import CONTROL, Cluster, main, need
from gatewayrig import gateway


def scene():
    with Cluster(manifestLimit=16) as c, gateway(c, "--shared-process") as call:
        call(c.spawn(c.root("first"), "agent"), "note" if CONTROL else "browse")
        root = c.root("second")
        for i in range(40):
            why, answer = c.try_spawn(root, f"job-{i}", seconds=20)
            if why:
                need(why in ("OVERLOADED", "TOO_LARGE"), f"Spawn: {why}")
                return (
                    True,
                    f"after {i} jobs, which had all finished, spawns got {why} for 20 s: {answer['message'][:70]}",
                )
            call(answer["carriers"][0], "note")
            c.finish(answer["carriers"][0])
        return False, "40 jobs ran under a root with room for 16"


main(scene)
