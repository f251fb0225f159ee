# mark: fixed
"""`archive set` names a new place, and a node is replaced before the rolling restart. The new node writes there. The
operator then takes the move back, and restarts every node. That must be refused, or every confirmed row must be
in the ledger. --control replaces the node before the move."""

from rig import *


def replace_a_sink(c):
    c.must_cli("node", "add", "sink-3", "--like", "sink-0", "--host", "127.0.0.1", "--port", claim_ports())
    c.reload()
    c.configs["sink-3"] = f"{c.dir}/nodes/sink-3/node.json"
    c.start("sink-3")
    wait_for(lambda: c.cli("node", "replace", "sink-0", "sink-3")[0] == 0, 60, "the node was not replaced")
    c.stop("sink-0")
    del c.pids["sink-0"]
    c.reload()


def main(folder):
    home, other = folder + "/home", folder + "/other"
    services = [{"name": "payments", "handler": "payments"}]
    c = Planned(folder + "/c", services, archive={"location": home, "afterMs": 500}, shards=1)
    await_archived(home, c.trust)
    if CONTROL:
        replace_a_sink(c)
    subprocess.run(["cp", "-a", home, other], stderr=subprocess.DEVNULL)
    c.must_cli("archive", "set", other, "--dir", c.dir)
    if not CONTROL:
        replace_a_sink(c)
    leaders = lambda: [g.get("leader") for g in json.loads(c.cli("status", "--json")[1])["groups"]]
    wait_for(lambda: "sink-3" in leaders(), 60, "the new node leads nothing")
    roots = [f"run-{i}" for i in range(9)]
    for root in roots:
        if c.pay(c.spawn(c.root(root, ["payments"]), ["payments"]), "refund")[0] or c.revoke(root)[0]:
            raise Broken("a payment or a revoke failed")
    wait_for(lambda: all(c.has_left(root) for root in roots), 60, "the roots did not leave")
    time.sleep(8)  # The sinks follow the authority.
    code, out, err = c.cli("archive", "set", home, "--dir", c.dir)
    if code:
        return False, f"the command is refused: {err.strip()}"
    c.roll()
    read = lambda root: c.attempt("ListAcceptances", None, 0, root=root, epoch=1)
    end = time.monotonic() + 15
    while lost := [root for root in roots if (got := read(root))[0] or len(got[1]["acceptances"]) != 1]:
        if time.monotonic() > end:
            break
        time.sleep(1)
    return bool(lost), f"the ledgers of {lost} cannot be read; the command named the other place: {other in out}"


run(main)
