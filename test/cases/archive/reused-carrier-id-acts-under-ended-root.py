# mark: fixed
"""A carrier of a new epoch is rebound to `holder`. The new epoch's shard dies before it uploads, and the rest of the
cluster a little later. After the restore the same work runs again, and so gets the same epoch and carrier id. Its
rebind to the holder's ended epoch must be REVOKED. It succeeds, and the carrier then acts under that epoch, also after
its own root's revoke. With --acknowledged the holder was revoked, acknowledged and certified before the loss.
With --control the shard does not die first."""

from rig import *

SERVICES = [{"name": "tickets", "handler": "tickets", "partitions": 1}]
ACKNOWLEDGED = "--acknowledged" in sys.argv


def main(folder):
    place = folder + "/a"
    c = Planned(folder + "/c", SERVICES, shards=3, authorityNodes=6, archive={"location": place})
    groups = [g for g in json.loads(c.cli("status", "--json")[1])["groups"] if g["kind"] != "sink"]

    def down_without(pair):
        return [g["name"] for g in groups if set(pair) <= set(g["members"])]

    pairs = [(a, b) for a in c.names("authority") for b in c.names("authority") if a < b]
    pair = next(p for p in pairs if len(down_without(p)) == 1 and down_without(p) != ["control"])
    names = [c.root(f"run-{n}", ["tickets"])["root"] for n in range(24)]
    there = [r["root"] for r in c.pages("ListRoots", "roots", shard=down_without(pair)[0])[0]]
    birth = there[0]
    holder, marker = [name for name in names if name not in there][:2]
    own = c.spawn(c.root(holder, ["tickets"]), ["tickets"])
    c.revoke(birth)
    await_archived(place, c.trust)

    def work():
        epoch = c.ask("Reauthorize", root=birth, afterEpoch=c.ask("GetRoot", root=birth)["epoch"])
        carrier = c.spawn(epoch, ["tickets"])
        return epoch["epoch"], carrier, c.attempt("Rebind", carriers=[carrier["id"]], toRoot=holder, toEpoch=1)[0]

    os.rename(place, place + ".away")  # This only stands in for the two seconds between uploads.
    if work()[2] or c.revoke(holder if ACKNOWLEDGED else marker)[0]:
        raise Broken("the first rebind or the revoke failed")
    c.ask("GetCertificate", root=holder if ACKNOWLEDGED else marker, epoch=1)
    if not CONTROL:
        c.stop(*pair)
    os.rename(place + ".away", place)
    wait_for(lambda: check_archive(place, c.trust)[1].get("certificates") == 2, 40, "the certificate was not archived")
    time.sleep(8)  # A restore point follows.
    restore = ["--restore-from", place, "--trust", c.lose(), "--old-nodes-stopped"]
    c = Planned(folder + "/next", SERVICES, *restore, shards=3, archive={"location": place})

    c.attempt("RevokeCarrier", carrier=own["id"], reason="it loops")  # This reads an archived holder back.
    state = c.ask("GetRevocation", root=holder, epoch=1)["state"]
    if state != ("acknowledged" if ACKNOWLEDGED else "forced"):
        raise Broken(f"the restored holder is {state}")
    epoch, carrier, rebind = work()
    revoke = c.revoke(birth, epoch, wait_ms=3000, seconds=3)[0]
    reason, reply = c.pay(carrier, "after", service="tickets", seconds=3)
    effect = reason or "committed under {root}/{epoch}".format(**reply["receipt"])
    return rebind != "REVOKED" or not reason, (
        f"{holder}/1 is {state}; the rebind of {carrier['id']} to it: {rebind or 'succeeds'}; "
        f"the revoke of {birth}/{epoch}: {revoke or 'acknowledged'}; a later effect: {effect}"
    )


run(main)
