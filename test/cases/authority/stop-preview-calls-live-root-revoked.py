# mark: fixed
"""`revoke --carrier --dry-run` names a sealed carrier of a live root. --control names one that has not finished."""

from corerig import CONTROL, Cluster, main, need, until


def scene():
    with Cluster(manifestLimit=16) as c:
        root = c.root("run")
        carriers = [c.spawn(root, f"job-{i}") for i in range(14)]
        for carrier in carriers[:8]:
            c.finish(carrier)

        def listed():
            return [x["id"] for x in c.must("ListCarriers", {"root": "run"})["carriers"]]

        need(until(lambda: carriers[0]["id"] not in listed(), 20), "no seal came")
        named = carriers[-1 if CONTROL else 0]["id"]
        preview = c.cli("revoke", "--carrier", named, "--dry-run")
        real = c.cli("revoke", "--carrier", named, "--reason", "it loops", "--yes")
        said = preview.stdout + preview.stderr + real.stdout + real.stderr
        print(said)
        need(c.commit(carriers[-2])[0] is None, "the root should be live")
        if "All of run/1 is revoked" in said:
            return True, f"the root is live and commits, and the command said {said.splitlines()[0]!r}"
        return False, "the command did not call the live root revoked"


main(scene)
