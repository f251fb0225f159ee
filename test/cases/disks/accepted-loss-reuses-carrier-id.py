# mark: fixed
"""authority-2 is down during a spawn. authority-0 is then lost, and authority-1 loses its disk. After an attempted vouch with
--accept-loss, a new carrier must not share an id, and so its keys, with one that has acted. --control keeps authority-2 up."""

from losses import *

with Cluster() as c:
    root = c.must("authority", "Authority/CreateRoot", {"root": "run", "services": ["tickets"]})["token"]

    def spawn(name):
        job = {"name": name, "kind": "job", "services": ["tickets"]}
        return c.call("authority", "Authority/Spawn", {"token": root, "carriers": [job]})

    lag(c, c.authorities)
    first = spawn("first")[1]["carriers"][0]
    receipt = c.receipt(first["token"], "step-1")
    accept_loss(c, c.authorities)
    reason, reply = spawn("second")
    if reason:
        finish([], f"the spawn is refused with {reason}")
    second = reply["carriers"][0]
    same = c.receipt(second["token"], "step-1") == receipt
    finish(
        [f"two jobs are both {second['id']}, and the second's effect is skipped with the first's receipt"] * same,
        f"the jobs are {first['id']} and {second['id']}",
    )
