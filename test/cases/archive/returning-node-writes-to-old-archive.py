# mark: fixed
"""A sink is silent, and repair replaces it. Meanwhile the archive is moved as the manual says, and `archive check` finds the
new place sound. The sink returns, and gets a share of the leaders. Once the old place is deleted, every confirmed payment
must still be in the ledger. With --control the sink is restarted in place of resumed."""

from rig import *


def main(folder):
    old, new, services = folder + "/old", folder + "/new", ["payments"]
    c = Planned(
        folder + "/c",
        [{"name": "payments", "handler": "payments", "partitions": 4}],
        shards=1,
        machines=[{"host": f"127.0.0.{n}"} for n in (1, 2, 3, 4)],
        authorityNodes=3,
        archive={"location": old, "afterMs": 1000},
    )
    c.must_cli("node", "repair", "on", "--after", "10s")
    away, everyone = "sink-3", c.nodes

    def partitions():
        return [g for g in json.loads(c.cli("status", "--json")[1])["groups"] if g["name"].startswith("payments")]

    def slowly(condition):
        return lambda: condition() or time.sleep(1)

    wait_for(slowly(lambda: all(g.get("standbys") for g in partitions())), 30, "there are no standbys")
    os.kill(c.pids[away], signal.SIGSTOP)
    c.nodes = [n for n in everyone if n["name"] != away]
    wait_for(slowly(lambda: not any(away in g["members"] for g in partitions())), 60, "there was no repair")

    subprocess.run(["cp", "-a", old, new], stderr=subprocess.DEVNULL)
    code, _, err = c.cli("archive", "set", new, "--dir", c.dir)
    if code:
        return False, "the move is refused: " + err.strip()
    for name in c.names():
        if name != away:
            c.stop(name, sig=signal.SIGTERM)
            c.start(name)
            c.await_ready()
    try:
        wait_for(slowly(lambda: check_archive(new, c.trust)[0] == 0), 25, "")
    except Broken:
        return False, "`archive check` does not call the new place sound while a node has yet to restart"

    if CONTROL:
        c.stop(away)
        c.start(away)
    else:
        os.kill(c.pids[away], signal.SIGCONT)
    with contextlib.suppress(Broken):  # A fix may give it no share.
        wait_for(slowly(lambda: any(g.get("leader") == away for g in partitions())), 50, "")
    roots = [f"run-{n}" for n in range(24)]
    for name in roots:
        if c.pay(c.spawn(c.root(name, services), services), "refund")[0] or c.revoke(name)[0]:
            raise Broken("a payment or a revoke failed")
    time.sleep(12)
    health = "unhealthy" if c.cli("status")[0] else "healthy"
    os.rename(old, old + ".gone")
    shutil.rmtree(old + ".gone", ignore_errors=True)
    c.stop(away, sig=signal.SIGTERM)
    c.start(away)
    c.nodes = everyone
    c.await_ready()
    time.sleep(5)
    lost = [name for name in roots if c.attempt("ListAcceptances", None, 1, root=name, epoch=1)[0]]
    problems = check_archive(new, c.trust)[1].get("problems")
    return bool(lost), (
        f"{len(lost)} of {len(roots)} confirmed payments are gone; `status` was {health} at the deletion, "
        f"and `archive check` now says {problems[:1]}"
    )


run(main)
