# mark: open
"""A unique job that passes to a live duplicate must still get its follow-up.

Its first resumable step enqueues a follow-up for later, its second fails, and `looper` is stopped before the retry.
The stop takes the follow-up. The job then completes for `sibling`. With --control the first step fails.
"""

from dbrig import CONTROL, run, wait
from riverrig import SOURCE, Queue

from patience import PATIENCE

STEPS = """if job.Args.Customer == "acme" {
	for _, step := range []string{"remind", "bill"} {
		river.ResumableStep(ctx, step, nil, func(ctx context.Context) error {
			if _, err := os.Stat(os.Args[0] + ".go-on"); err != nil && step == os.Getenv("FAILS") {
				return fmt.Errorf("the price list is away")
			}
			if step == "bill" {
				return act()
			}
			next := riverguard.WithParent(ctx, riverguard.Token(ctx), "remind")
			later := &river.InsertOpts{ScheduledAt: time.Now().Add(time.Hour)}
			_, err := river.ClientFromContext[pgx.Tx](ctx).Insert(next, invoice{"reminder"}, later)
			return err
		})
	}
	return nil
}"""

# The scene makes the retry due, so that it comes after the stop however slow the machine is.
RETRY = """
type muchLater struct{}

func (muchLater) NextRetry(*rivertype.JobRow) time.Time { return time.Now().Add(time.Hour) }
"""


def scene(rig):
    source = SOURCE.replace("//BEFORE ACT", STEPS).replace("river.Config{}", "river.Config{RetryPolicy: muchLater{}}")
    queue = Queue(rig, source.replace("Fence{", "Fence{HandlersHaveNoEffects: true, ") + RETRY)
    root = queue.root("run")
    looper, sibling = queue.spawn(root, "looper"), queue.spawn(root, "sibling")
    for agent in (looper, sibling):
        queue.insert(agent["token"], "order", "acme", UNIQUE="1")
    queue.work(0, FAILS="remind" if CONTROL else "bill")
    wait(lambda: queue.pg.sql("SELECT cardinality(errors) FROM river_job WHERE id = 1"), PATIENCE, "the first failure")
    rig.cli("revoke", "--carrier", looper["id"], "--reason", "it loops", "--yes")
    open(f"{queue.program}.go-on", "w").close()
    queue.pg.sql("UPDATE river_job SET state = 'available', scheduled_at = now() WHERE id = 1")
    wait(lambda: "acme" in queue.done(), PATIENCE, "the job's effect")
    queue.pg.sql("UPDATE river_job SET state = 'available', scheduled_at = now() WHERE state = 'scheduled'")
    states = queue.drain(PATIENCE)
    return "reminder" not in queue.done(), f"jobs: {states}; invoices: {queue.done()}"


run(scene)
