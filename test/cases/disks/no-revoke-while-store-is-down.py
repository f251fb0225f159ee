# mark: fixed
"""The authority loses power while the archive's store is down. An operator revokes a root and a leaked key, and the store
then returns. The root's agent, which has kept retrying, should not get to act. --control restarts only one authority node."""

from rig import *


def main(folder):
    archive = folder + "/a"
    c = Planned(
        folder + "/c",
        [{"name": "payments", "handler": "payments", "partitions": 1}],
        shards=1,
        archive={"location": archive},
    )
    carrier, leaked = c.spawn(c.root("run", ["payments"]), ["payments"]), c.new_key("leaked", "issuer")
    await_archived(archive, c.trust)
    os.rename(archive, archive + ".away")
    restarted = c.names("authority")[: 1 if CONTROL else 3]
    c.stop(*restarted)
    c.start(*restarted)
    time.sleep(5)
    answer = c.revoke("run", seconds=6, wait_ms=2000)[0] or "acknowledged"
    code = c.cli("key", "revoke", "leaked")[0]
    os.rename(archive + ".away", archive)
    paid = c.pay(carrier, "refund", seconds=30)[0]
    made = c.attempt("CreateRoot", leaked, root="another", services=["payments"])[0]
    return not paid or not made, (
        f"the revoke got {answer}, and `key revoke` exited {code}; with the store back, the root's payment is "
        f"{paid or 'committed'}, and the key's new root is {made or 'created'}"
    )


run(main)
