# mark: fixed
"""A carrier is rebound to a new root, and its birth root is revoked. The new root's shard dies before it uploads, and
the rest of the cluster a little later. After the restore the carrier's stop must be FORCED. It gets OUTCOME_UNKNOWN
for good, and the command says that there is no such carrier. With --control that shard does not die first."""

from rig import *

SERVICES = [{"name": "tickets", "handler": "tickets", "partitions": 1}]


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
    birth, holder = next(name for name in names if name not in there), there[0]
    carrier = c.spawn(c.root(birth, ["tickets"]), ["tickets"])["id"]
    c.revoke(holder)
    await_archived(place, c.trust)
    os.rename(place, place + ".away")  # This only stands in for the two seconds between uploads.
    c.ask("Reauthorize", root=holder, afterEpoch=1)
    c.ask("Rebind", carriers=[carrier], toRoot=holder, toEpoch=2)
    if c.revoke(birth)[0]:
        raise Broken("the revoke was not acknowledged")
    c.ask("GetCertificate", root=birth, epoch=1)
    if not CONTROL:
        c.stop(*pair)
    os.rename(place + ".away", place)
    wait_for(lambda: check_archive(place, c.trust)[1].get("certificates") == 2, 40, "the certificate was not archived")
    time.sleep(8)  # A restore point follows.
    restore = ["--restore-from", place, "--trust", c.lose(), "--old-nodes-stopped"]
    c = Planned(folder + "/next", SERVICES, *restore, shards=3, archive={"location": place})
    if c.ask("GetRevocation", root=birth, epoch=1)["state"] != "acknowledged":
        raise Broken("the birth root's certificate did not reach the archive")
    if not CONTROL and c.attempt("GetRoot", root=holder, epoch=2)[0] != "NOT_FOUND":
        raise Broken("the shard had uploaded the new epoch")
    answer, message = c.attempt("RevokeCarrier", None, 8, carrier=carrier, reason="it loops", waitMs=1000)
    code, out, err = c.cli(
        "revoke", "--carrier", carrier, "--reason", "it loops", "--yes", "--wait", "3s", "--out", folder + "/o"
    )
    print(message, err, out, sep="\n")
    return answer != "FORCED" or code != 3, f"the stop gets {answer or 'an acknowledgement'}; the command exits {code}"


run(main)
