"""After PostgreSQL restarts in place, any process of the service can void a dead holder's attempt.

The server listens on two addresses before and after. The holder used one, and the surviving process uses the other.
With --control both use the same.
"""

import threading

from dbrig import CONTROL, post, run, wait


def scene(rig):
    billing = rig.build("billing", package="./examples/postgres")
    pg = rig.postgres("pg", "listen_addresses=127.0.0.1,127.0.0.2")
    rig.cluster("--services", "billing", "--partitions", "1")
    holder = rig.launch([billing, "-slow", "60s"], "holder")
    url = rig.await_log("holder", r"http://\S+/charges")[0]
    rig.launch([billing], "other", {"DATABASE_URL": pg.url if CONTROL else pg.url.replace("127.0.0.1", "127.0.0.2")})
    rig.await_log("other", "listening")
    root = rig.cli("root", "create", "run", "--service", "billing")
    headers = {
        "Rootfence-Token": rig.cli("spawn", "a", "--service", "billing", "--token", root),
        "Idempotency-Key": "k",
    }
    threading.Thread(target=post, args=(url, '{"account": "acme", "cents": 1}', headers), daemon=True).start()
    open_ = (
        "SELECT count(*) FROM pg_stat_activity WHERE state = 'idle in transaction' AND query LIKE 'INSERT INTO acc%'"
    )
    wait(lambda: pg.sql(open_) == "1", 20, "the transaction")
    holder.kill()
    pg.stop()
    pg.start()
    acknowledged = rig.revoke("run", 20)
    return not acknowledged, f"acknowledged within 20 s: {acknowledged}; {rig.log('other')[-500:]!r}"


run(scene)
