# mark: by-hand
"""The cluster waits for the archive, and keeps the revoke of an operator's key. That key should never be accepted again,
so its vouch should be refused. --control revokes the key before the wait."""

from rig import *


def main(folder):
    archive = folder + "/a"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, archive={"location": archive})
    carrier = c.spawn(c.root("run", ["payments"]), ["payments"])
    former = c.new_key("former", "operator")
    if CONTROL:
        c.must_cli("key", "revoke", "former")
    await_archived(archive, c.trust)
    os.rename(archive, archive + ".away")
    c.stop(*c.names("authority"))
    c.start(*c.names("authority"))
    c.local.conns = {}

    def revoke_key():
        return str(c.once("authority", "Cluster/RevokeKey", {"name": "former"})[1])

    wait_for(lambda: "has kept" in revoke_key(), 30, "the key's revoke was not kept")
    wait_for(lambda: c.pay(carrier, uuid.uuid4().hex, seconds=0)[0] == "STALE_VIEW", 20, "the views last")
    time.sleep(3)
    code, out, err = c.cli("node", "vouch", "authority-0", "--note", "trust me", key=former)
    paid = c.pay(carrier, "after", seconds=5)[0] or "committed"
    return code == 0, f"the key's vouch exits {code} ({(out + err).strip()[:150]}), and a payment is then {paid}"


run(main)
