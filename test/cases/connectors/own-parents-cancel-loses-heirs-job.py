# mark: fixed
"""A live agent's duplicate of a unique job must be worked, although the job's own parent follows KEY_REUSED's advice.

`first` and `live` insert the job, and the job's carrier is stopped. `first` inserts it again, is told to cancel the
job and to insert again, does so, and is stopped. With --control `first` does not insert again.
"""

from dbrig import CONTROL, Broken, run
from riverrig import SOURCE, Queue

CANCEL = """if os.Args[1] == "cancel" {
	must(must(riverguard.NewClient(driver, config, nil, fence)).JobCancel(ctx, 1))
	return
}
if os.Args[1] == "insert" {"""


def scene(rig):
    queue = Queue(rig, SOURCE.replace('if os.Args[1] == "insert" {', CANCEL))
    root = queue.root("run")
    first, live = queue.spawn(root, "first"), queue.spawn(root, "live")
    for agent in (first, live):
        queue.insert(agent["token"], "order", "acme", UNIQUE="1")
    job = queue.pg.sql("SELECT metadata #>> '{rootfence_carrier,id}' FROM river_job")
    rig.cli("revoke", "--carrier", job, "--reason", "it is wrong", "--yes")
    try:
        if not CONTROL:
            queue.insert(first["token"], "order-2", "acme", UNIQUE="1")
    except Broken as error:
        if "cancel that job" not in str(error):
            raise
        queue.run("cancel")
        queue.insert(first["token"], "order-2", "acme", UNIQUE="1")
    rig.cli("revoke", "--carrier", first["id"], "--reason", "it loops", "--yes")
    states = queue.work()
    return queue.done() != ["acme"], f"jobs: {states}; invoices: {queue.done()}"


run(scene)
