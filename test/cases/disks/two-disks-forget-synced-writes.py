# mark: open
"""sink-2 is down while the others confirm an effect. They lose power at once, and both their disks forget every write of
that effect, though they had reported it as synced. The group must stop, and not go on without the effect.

--control leaves `last-batch` as it was written."""

from disks import *

with Cluster() as c:
    two = ["sink-0", "sink-1"]
    token = c.carrier("run", ["tickets"])
    c.kill("sink-2")
    c.receipt(token, "before")
    time.sleep(1)
    for name in two:
        shutil.copytree(c.data(name, "log"), f"{c.dir}/earlier-{name}/log")
        CONTROL or shutil.copy(c.data(name, "last-batch"), f"{c.dir}/earlier-{name}")
    receipt = c.receipt(token, "last")
    c.kill(*two)
    c.reboot(*c.sinks)
    for name in two:
        shutil.copytree(f"{c.dir}/earlier-{name}", c.data(name), dirs_exist_ok=True)
    c.start(*c.sinks)
    rows = c.ledger("run", 30)
    finish(
        ["the group serves without a confirmed effect"] * bool(rows and receipt not in rows), "nothing was lost unseen"
    )
