# mark: fixed
"""A revoke must not end a step whose parent lives on.

A workflow moves from `first` to `second`, begins a step there, and moves on to `third`. By then the carriers that were
born under `second` have had their 100,000 rebinds. With --control they have had 2,000.
A refusal of the whole rebind, or a revoke that waits, counts as right.
"""

from rig import CONTROL, main
from taskrig import authority


def body(rig):
    rig.cluster("tickets")
    workflow, second = rig.spawn(rig.root("first"), "workflow"), rig.root("second")
    rig.root("third")
    rig.rebind(workflow["id"], "second")
    rig.revoke("first")

    def spawn(parent, names, kind, must=True):
        specs = [{"name": name, "kind": kind, "services": ["tickets"]} for name in names]
        return authority(rig, "Spawn", must, token=parent, carriers=specs)

    step = spawn(workflow["token"], ["activity"], "step")["carriers"][0]
    batches = [[c["id"] for c in spawn(second, [f"{b}-{i}" for i in range(1000)], "job")["carriers"]] for b in "ab"]
    for n in range(1 if CONTROL else 50):
        rig.root(f"other-{n}")
        for batch in batches:
            authority(rig, "Rebind", n < 49, carriers=batch, toRoot=f"other-{n}", toEpoch=1)
    moved = authority(rig, "Rebind", False, carriers=[workflow["id"]], toRoot="third", toEpoch=1).get("refused", "ok")
    ended = rig.revoke("second")
    parent, own = (spawn(c["token"], ["probe"], "call", False).get("refused", "live") for c in (workflow, step))
    return (
        ended and parent == "live" and own == "REVOKED",
        f"the rebind said {moved}; the revoke was acknowledged: {ended}; the workflow is {parent}, and its step {own}",
    )


main(body)
