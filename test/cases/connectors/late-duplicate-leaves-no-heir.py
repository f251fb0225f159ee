# mark: open
"""A live agent's duplicate of a unique job must be worked, however many parents have inserted the job before it.

201 helpers of one team insert the job, and then a live agent does. The team is stopped, and a worker starts.
With --control the team has 200 helpers.
"""

from dbrig import CONTROL, Broken, run
from riverrig import SOURCE, Queue

MANY = """if os.Args[1] == "insert-for-each" {
	queue := must(riverguard.NewClient(driver, config, nil, fence))
	for _, parent := range os.Args[2:] {
		options := &river.InsertOpts{UniqueOpts: river.UniqueOpts{ByArgs: true}}
		must(queue.Insert(riverguard.WithParent(ctx, parent, "order"), invoice{"acme"}, options))
	}
	return
}
if os.Args[1] == "insert" {"""


def scene(rig):
    queue = Queue(rig, SOURCE.replace('if os.Args[1] == "insert" {', MANY))
    root = queue.root("run")
    team, agent = queue.spawn(root, "team"), queue.spawn(root, "agent")
    specs = [{"name": f"helper {i}", "kind": "job", "services": ["invoices"]} for i in range(200 if CONTROL else 201)]
    for start in range(0, len(specs), 50):
        _, helpers = rig.authority("Spawn", {"token": team["token"], "carriers": specs[start : start + 50]})
        queue.run("insert-for-each", *(helper["token"] for helper in helpers["carriers"]))
    queue.insert(agent["token"], "order", "acme", UNIQUE="1")
    rig.cli("revoke", "--carrier", team["id"], "--reason", "it loops", "--yes")
    states = queue.work(120)
    if states not in (["completed"], ["cancelled"]):
        raise Broken(f"the job has not ended: {states}")
    return queue.done() != ["acme"], f"jobs: {states}; invoices: {queue.done()}"


run(scene)
