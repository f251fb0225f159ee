# mark: fixed
"""Two of three authority nodes are upgraded, and the third, of 0.5.0, leads the shard. They lose power while the archive's
store is down. An issuer keeps renewing its root, through the upgraded nodes. The root must be live when the store is back.

--control has the third node upgraded too. --every-node also renews through the third."""

from rig import *


def main(folder):
    archive, old = folder + "/a", os.environ["ROOTFENCE_0_5"]
    c = Planned(
        folder + "/c",
        [{"name": "payments", "handler": "payments", "partitions": 1}],
        binary=old,
        shards=1,
        archive={"location": archive},
    )
    await_archived(archive, c.trust)
    groups = lambda: {g["name"]: g for g in json.loads(c.cli("status", "--json")[1])["groups"]}
    shard = next(name for name in groups() if name not in ("control", "payments.0"))
    last = groups()[shard]["members"][0]
    upgraded = [n for n in c.names("authority") if n != last]
    c.roll(upgraded + [last] * CONTROL, program())
    carrier = c.spawn(c.root("run", ["payments"], ttlMs=10000), ["payments"])
    c.ask("Renew", root="run", epoch=1)
    os.rename(archive, archive + ".away")
    c.stop(*c.names("authority"))
    c.start(last, binary=program() if CONTROL else old)
    c.start(*upgraded, binary=program())
    if "--every-node" not in sys.argv:
        c.nodes = [n for n in c.nodes if n["name"] != last]
    answers, end = {}, time.monotonic() + 25
    while time.monotonic() < end:
        reason = c.once("authority", "Authority/Renew", {"root": "run", "epoch": 1})[0] or "renewed"
        answers[reason] = answers.get(reason, 0) + 1
        time.sleep(0.3)
    print("leaders:", {name: g["leader"] for name, g in groups().items()}, "not upgraded:", last)
    os.rename(archive + ".away", archive)
    reason = c.pay(carrier, "refund", seconds=30)[0]
    if reason not in (None, "REVOKED"):
        raise Broken(reason)
    return bool(reason), f"renewals got {answers}; with the store back, the root's payment is {reason or 'committed'}"


run(main)
