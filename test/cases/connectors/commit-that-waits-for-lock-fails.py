# mark: fixed
"""pgguard must commit what a plain transaction would. Nothing is revoked, and a deferred trigger waits 13 s for a row that
a report has locked. With --control it waits 2 s."""

import subprocess
import threading

from dbrig import CONTROL, run, wait

PROGRAM = open("test/cases/connectors/slow-commit-never-commits.py").read().split('"""')[3]


def scene(rig):
    program, pg = rig.build("app", PROGRAM), rig.postgres()
    pg.sql("""CREATE TABLE charges (n int); CREATE TABLE total AS SELECT 0 AS n;
        CREATE FUNCTION add() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE total SET n = n + 1; RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER add AFTER INSERT ON charges INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION add()""")
    rig.cluster("--services", "billing", "--partitions", "1")
    root = rig.cli("root", "create", "run", "--service", "billing")
    token = rig.cli("spawn", "a", "--service", "billing", "--token", root)
    report = f"""BEGIN; SELECT FROM total FOR UPDATE;
        DO 'BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) LOOP PERFORM pg_sleep(0.05); END LOOP; END';
        SELECT pg_sleep({2 if CONTROL else 13}); COMMIT"""
    threading.Thread(target=pg.sql, args=(report, False, 90), daemon=True).start()
    wait(lambda: pg.sql("SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), 20, "the report")
    said = subprocess.run([program, token], env=rig.env, capture_output=True, text=True, timeout=60, check=True).stdout
    made = wait(lambda: pg.sql("SELECT count(*) FROM charges") == "1", 6)
    return not made, f"committed: {made}; Do returned {said.strip()}"


run(scene)
