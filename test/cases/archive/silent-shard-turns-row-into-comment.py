# mark: fixed
"""`root list --csv` has the root "#4711 refund", whose shard then falls silent. `revoke --from` that list must exit 1, since
that root is not cut. With --control the root's id lacks the "#"."""

from rig import *


def main(folder):
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=3, authorityNodes=6)
    groups = [g for g in json.loads(c.cli("status", "--json")[1])["groups"] if g["kind"] != "sink"]

    def down_without(pair):
        return [g["name"] for g in groups if set(pair) <= set(g["members"])]

    pairs = [(a, b) for a in c.names("authority") for b in c.names("authority") if a < b]
    pair = next(p for p in pairs if len(down_without(p)) == 1 and down_without(p) != ["control"])
    shard = down_without(pair)[0]
    for n in range(30):
        c.root(f"{'' if CONTROL else '#'}47{n:02} refund", ["payments"])
        c.root(f"run-{n}", ["payments"])
    there = [r["root"] for r in c.pages("ListRoots", "roots", shard=shard)[0]]
    ticket = next(name for name in there if name.endswith("refund"))
    other = next(f"run-{n}" for n in range(30) if f"run-{n}" not in there)
    carrier = c.spawn(c.root(ticket, ["payments"]), ["payments"])
    with open(folder + "/list.csv", "w") as f:
        rows = c.must_cli("root", "list", "--csv").splitlines(keepends=True)
        f.writelines(row for row in rows if row.split(",")[0] in ("root", ticket, other))

    c.stop(*pair)
    c.ask("GetRoot", root=other)
    code, out, err = c.cli(
        "revoke", "--from", folder + "/list.csv", "--reason", "leak", "--yes", "--wait", "4s", "--out", folder + "/o"
    )
    print(err + out)
    c.start(*pair)
    c.await_ready()
    answer = c.pay(carrier, "after")[0] or "committed"
    return (
        code != 1 and answer != "REVOKED",
        f"revoke exits {code}; a payment under the listed root {ticket!r}: {answer}",
    )


run(main)
