"""A root that is named by its id is not called stopped while the revoke of its earlier epoch is pending.

Epoch 2 is another issuer's, and the revoker's key is limited to that issuer. --control uses a key that is not limited.
"""

from rig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:
        old, new = c.key("old", "issuer"), c.key("new", "issuer:old")
        revoker = c.key("on-call", "revoker" if CONTROL else "revoker:new")
        c.open_permit(c.agent("run", services=("crm",), key=old), "k")
        revoke = ["revoke", "run", "--reason", "leak", "--yes", "--afresh", "--wait"]
        need(c.cli(*revoke, "2s").code == 3, "the first revoke is not pending")
        c.ok("root", "reauthorize", "run", "--after-epoch", "1", key=new)
        second = c.cli(*revoke, "60s", key=revoker)
        need(second.code in (0, 3), f"the second revoke: {second}")
    return second.code == 0, f"the revoke of epoch 2 exits {second.code} while epoch 1 has an open permit"


main(scene)
