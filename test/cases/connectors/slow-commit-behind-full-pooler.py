# mark: open
"""pgguard must commit what a plain transaction would, also behind a full PgBouncer.

A deferred trigger takes 15 s, and its transaction has the pooler's only connection. With --control the pooler has five.
"""

import shutil
import subprocess

from dbrig import CONTROL, run, wait

from ports import claim_ports

PROGRAM = open("test/cases/connectors/slow-commit-never-commits.py").read().split('"""')[3]
POOLER = open("test/cases/clients/pgbouncer-stopped-holder-holds-revoke.py").read().split('"""')[3]


def scene(rig):
    program, pg, port = rig.build("app", PROGRAM), rig.postgres(), claim_ports()
    pg.sql("""CREATE TABLE charges (n int);
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(15); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON charges INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit()""")
    with open(rig.path("pooler.ini"), "w") as f:
        f.write(POOLER.format(server=pg.port, port=port, size=5 if CONTROL else 1))
    rig.launch([shutil.which("pgbouncer") or "/usr/sbin/pgbouncer", rig.path("pooler.ini")], "pooler", **pg.user)
    rig.await_log("pooler", "process up")
    rig.env["DATABASE_URL"] = pg.url.replace(f":{pg.port}", f":{port}") + "&default_query_exec_mode=exec"
    rig.cluster("--services", "billing", "--partitions", "1")
    root = rig.cli("root", "create", "run", "--service", "billing")
    token = rig.cli("spawn", "a", "--service", "billing", "--token", root)
    said = subprocess.run([program, token], env=rig.env, capture_output=True, text=True, timeout=90, check=True).stdout
    made = wait(lambda: pg.sql("SELECT count(*) FROM charges") == "1", 6)
    return not made, f"committed: {made}; Do returned {said.strip()}"


run(scene)
