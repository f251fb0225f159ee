# mark: fixed
"""A revoke must not wait for a COMMIT whose deferred trigger takes an hour. With --control it takes 2 s."""

from dbrig import CONTROL, run, wait

PROGRAM = open("test/cases/connectors/slow-commit-never-commits.py").read().split('"""')[3]


def scene(rig):
    program, pg = rig.build("app", PROGRAM), rig.postgres()
    pg.sql(f"""CREATE TABLE charges (n int);
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_sleep({2 if CONTROL else 3600}); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON charges INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit()""")
    rig.cluster("--services", "billing", "--partitions", "1")
    root = rig.cli("root", "create", "run", "--service", "billing")
    token = rig.cli("spawn", "a", "--service", "billing", "--token", root)
    rig.launch([program, token], "app", {})
    wait(lambda: pg.sql("SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), 60, "the trigger")
    acknowledged = rig.revoke("run", 40)
    said = wait(lambda: rig.log("app"), 30)
    rows = pg.sql("SELECT count(*) FROM charges")
    wrong = not acknowledged or not said or rows != str(int(CONTROL))
    return wrong, f"rows: {rows}; Do returned {rig.log('app')!r}; acknowledged: {acknowledged}"


run(scene)
