# mark: open
"""The cluster waits for the archive, and keeps the revoke of an operator's key. That key should never be accepted again,
so its vouch for a sink should be refused. --control revokes the key before the wait."""

from rig import *


def main(folder):
    archive = folder + "/a"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, archive={"location": archive})
    c.spawn(c.root("run", ["payments"]), ["payments"])
    former = c.new_key("former", "operator")
    if CONTROL:
        c.must_cli("key", "revoke", "former")
    await_archived(archive, c.trust)
    os.rename(archive, archive + ".away")
    c.stop(*c.names())
    c.start(*c.names())
    c.local.conns = {}

    def revoke_key():
        return str(c.once("authority", "Cluster/RevokeKey", {"name": "former"})[1])

    wait_for(lambda: "has kept" in revoke_key(), PATIENCE, "the key's revoke was not kept")
    wait_for(lambda: "payments.0 waits for the archive" in c.cli("status")[1], PATIENCE, "the sinks do not wait")
    said = []

    def is_judged():
        said.append("".join(c.cli("node", "vouch", "sink-0", "--note", "trust me", key=former)[1:]).strip())
        return "no longer waits" in said[-1] or "UNAUTHENTICATED" in said[-1]

    wait_for(is_judged, PATIENCE, "the vouch was neither taken nor refused")
    return "no longer waits" in said[-1], "the key's vouch gets: " + said[-1][:150]


run(main)
