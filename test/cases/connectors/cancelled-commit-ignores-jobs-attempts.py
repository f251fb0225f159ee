# mark: open
"""A job whose COMMIT somebody else cancels must spend an attempt, as it does without the fence.

A River job allows one attempt, and has a slow deferred trigger. A watchdog of the database cancels each such COMMIT.
With --control there is no watchdog. The job's context then ends in the COMMIT, under pgx's handler for cancel requests.
"""

from dbrig import CONTROL, run, wait
from riverrig import SOURCE, Queue

from patience import PATIENCE

HANDLER = """settings := must(pgxpool.ParseConfig(os.Getenv("DATABASE_URL")))
	settings.ConnConfig.BuildContextWatcherHandler = func(conn *pgconn.PgConn) ctxwatch.Handler {
		return &pgconn.CancelRequestContextWatcherHandler{Conn: conn, DeadlineDelay: time.Minute}
	}
	pool := must(pgxpool.NewWithConfig(ctx, settings))"""

TRIGGER = f"""CREATE SEQUENCE commits;
CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM nextval(''commits''), pg_sleep({4 if CONTROL else PATIENCE}); RETURN NULL; END';
CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON done INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()"""


def with_cancel_requests(source):
    pool = '"github.com/jackc/pgx/v5/pgxpool"'
    imports = '"github.com/jackc/pgx/v5/pgconn"\n\t"github.com/jackc/pgx/v5/pgconn/ctxwatch"\n\t'
    return (
        source.replace(pool, imports + pool)
        .replace('pool := must(pgxpool.New(ctx, os.Getenv("DATABASE_URL")))', HANDLER)
        .replace("\tact := func", "\tctx, cancel := context.WithCancel(ctx)\n\tdefer cancel()\n\tact := func")
        .replace("//IN THE TRANSACTION", "time.AfterFunc(time.Second, cancel)")
    )


def scene(rig):
    queue = Queue(rig, with_cancel_requests(SOURCE) if CONTROL else SOURCE)
    queue.pg.sql(TRIGGER)
    queue.insert(queue.root("run"), "order", "acme", ATTEMPTS="1")
    queue.work(0)

    def commits():
        return int(queue.pg.sql("SELECT last_value FROM commits"))

    def watch():
        if not CONTROL:
            queue.pg.sql("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
        return commits() >= 3 or queue.pg.sql("SELECT count(finalized_at) FROM river_job") == "1"

    wait(watch, PATIENCE, "the job's end or its third run")
    return (
        commits() > 1,
        f"a job of one attempt has run {commits()} times, is {queue.drain(0)}, and wrote {queue.done()}",
    )


run(scene)
