# mark: fixed
"""A live agent's duplicate of a unique job must be worked, although others follow the advice of KEY_REUSED.

`first` and `live` insert the job, and `first` is stopped. `third` inserts it, is told to cancel the job and to insert
again, does so, and is stopped too. With --control `third` inserts before the first stop.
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
    first, live, third = (queue.spawn(root, name) for name in ("first", "live", "third"))

    def insert(agent):
        queue.insert(agent["token"], "order", "acme", UNIQUE="1")

    for agent in (first, live, third) if CONTROL else (first, live):
        insert(agent)
    rig.cli("revoke", "--carrier", first["id"], "--reason", "it loops", "--yes")
    try:
        if not CONTROL:
            insert(third)
    except Broken as error:
        if "cancel that job" not in str(error):
            raise
        queue.run("cancel")
        insert(third)
    rig.cli("revoke", "--carrier", third["id"], "--reason", "it loops too", "--yes")
    states = queue.work()
    return queue.done() != ["acme"], f"jobs: {states}; invoices: {queue.done()}"


run(scene)
