# mark: fixed
"""A shared job must get its follow-up, although the agent that asked for it first is stopped.

The unique jobs of two agents are refused, and their team inserts the job. Its first resumable step enqueues a follow-up
for later, its second fails, and `looper` is stopped before the retry. With --control the first step fails.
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
    team, looper, sibling = queue.team("looper", "sibling")
    for agent in (looper, sibling):
        queue.insert_once(agent, "acme", team)
    queue.work(0, FAILS="remind" if CONTROL else "bill")
    failed = "SELECT count(*) FROM river_job WHERE state = 'retryable'"
    wait(lambda: queue.pg.sql(failed) == "2", PATIENCE, "the first failure of both twins")
    queue.stop(looper["id"])
    open(f"{queue.program}.go-on", "w").close()
    queue.pg.sql("UPDATE river_job SET state = 'available', scheduled_at = now() WHERE id <= 2")
    completed = "SELECT count(*) FROM river_job WHERE state = 'completed'"
    wait(lambda: queue.pg.sql(completed) == "2", PATIENCE, "the end of both twins")
    queue.pg.sql("UPDATE river_job SET state = 'available', scheduled_at = now() WHERE state = 'scheduled'")
    return queue.verdict("acme", "reminder")


run(scene)
