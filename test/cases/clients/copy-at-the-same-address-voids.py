"""A resolver on a copy of a PostgreSQL server does not speak for a holder on the original.

The copy is taken while the attempt is open, and started with no promotion. Both servers see their sessions arrive at
one address, as two machines do on loopback. Here they are Unix sockets of one port. With --control it is promoted.
"""

import json
import os
import signal
import threading

from dbrig import CONTROL, post, run, wait

SLOW_COMMIT = """
CREATE TABLE gate ();
CREATE FUNCTION slowly() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN WHILE NOT EXISTS (SELECT FROM gate) LOOP PERFORM pg_sleep(0.1); END LOOP; RETURN NULL; END';
CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON charges INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slowly();
"""


def restart_on_a_socket(server):
    server.stop(signal.SIGINT)
    server.settings = ["port=5432", "listen_addresses=", f"unix_socket_directories={server.home}"]
    server.url = f"postgres://postgres@/postgres?host={server.home}&port=5432"
    server.start()


def scene(rig):
    billing = rig.build("billing", package="./examples/postgres")
    original = rig.postgres()
    restart_on_a_socket(original)
    rig.cluster("--services", "billing", "--partitions", "1")
    holder = rig.launch([billing], "holder", {"DATABASE_URL": original.url})
    url = rig.await_log("holder", r"http://\S+/charges")[0]
    original.sql(SLOW_COMMIT)
    token = rig.cli(
        "spawn",
        "collector",
        "--service",
        "billing",
        "--token",
        rig.cli("root", "create", "run", "--service", "billing"),
    )
    call = threading.Thread(
        daemon=True,
        target=lambda: post(
            url,
            json.dumps({"account": "acme", "cents": 100}),
            {"Rootfence-Token": token, "Idempotency-Key": "order-1"},
            60,
        ),
    )
    call.start()
    wait(
        lambda: original.sql("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == "1",
        20,
        "the COMMIT",
    )
    holder.send_signal(signal.SIGSTOP)
    copy = rig.postgres("copy", standby_of=original)
    if CONTROL:
        copy.sql("SELECT pg_promote()")
    else:
        os.remove(os.path.join(copy.data, "standby.signal"))
    restart_on_a_socket(copy)
    rig.launch([billing], "other", {"DATABASE_URL": copy.url})
    rig.await_log("other", "listening")
    acknowledged, before = rig.revoke("run", 8), original.sql("SELECT count(*) FROM charges")
    original.sql("INSERT INTO gate DEFAULT VALUES")
    wait(lambda: original.sql("SELECT count(*) FROM charges") != before, 10)
    holder.send_signal(signal.SIGCONT)
    call.join(40)
    after = original.sql("SELECT count(*) FROM charges")
    return acknowledged and after != before, (
        f"the revoke was {'acknowledged' if acknowledged else 'pending'} with {before} charges, and the original then had {after}"
    )


run(scene)
