"""A gateway's --lock-file is on a volume. After a crash, the new container's start runs `chown -R` on it.

The owner does not change. Kubernetes' fsGroup and many images' entry points do this. --control leaves it out.
"""

import os

from rig import CONTROL, main


def body(rig):
    rig.cluster("tools")
    rig.task_gateway()(rig.spawn(rig.root("run"), "agent")["token"]).call("browse", "k")
    rig.last_gateway.kill()
    rig.last_gateway.wait()
    if not CONTROL:
        os.chown(rig.path("lock"), os.getuid(), os.getgid())
    rig.task_gateway()
    acknowledged = rig.revoke("run", "20s")
    return (
        not acknowledged,
        f"after the restart, the revoke is {'acknowledged' if acknowledged else 'pending for 20 s'}",
    )


main(body)
