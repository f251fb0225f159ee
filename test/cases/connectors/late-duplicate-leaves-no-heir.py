# mark: fixed
"""A job that a live agent shares must be worked once, however many others have asked for it before.

201 helpers of one crew ask for the job, and then a live agent does. Their unique jobs are refused, and their common
parent inserts the job. The crew is stopped, and a worker starts. With --control the crew has 200 helpers.
"""

from dbrig import CONTROL, run
from riverrig import SOURCE, Queue

MANY = """if os.Args[1] == "insert-for-each" {
	queue := must(riverguard.NewClient(driver, config, nil, fence))
	for _, asker := range os.Args[3:] {
		options := &river.InsertOpts{UniqueOpts: river.UniqueOpts{ByArgs: true}}
		_, refusal := queue.Insert(riverguard.WithParent(ctx, asker, "order"), invoice{"acme"}, options)
		fmt.Println(refusal)
		must(queue.Insert(riverguard.WithParent(ctx, os.Args[2], "invoice acme"), invoice{"acme"}, nil))
	}
	return
}
if os.Args[1] == "insert" {"""


def scene(rig):
    queue = Queue(rig, SOURCE.replace('if os.Args[1] == "insert" {', MANY))
    team, crew, agent = queue.team("crew", "agent")
    specs = [{"name": f"helper {i}", "kind": "job", "services": ["invoices"]} for i in range(200 if CONTROL else 201)]
    for start in range(0, len(specs), 50):
        _, helpers = rig.authority("Spawn", {"token": crew["token"], "carriers": specs[start : start + 50]})
        got = queue.run("insert-for-each", team["token"], *(helper["token"] for helper in helpers["carriers"]))
        queue.accepted_unique |= got.count("INVALID") != len(helpers["carriers"])
    queue.insert_once(agent, "acme", team)
    queue.stop(crew["id"])
    queue.work(0)
    return queue.verdict("acme")


run(scene)
