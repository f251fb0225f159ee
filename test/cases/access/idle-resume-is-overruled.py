# mark: fixed
"""OVERRULED says that a Resume has taken effect, so one that ended nothing does not get it.

It names a suspension that 260 later ones have replaced. --control makes 3 later ones.
"""

from rig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:
        agent, roots = c.agent("run"), [{"root": "run", "epoch": 1}]
        for i in range(4 if CONTROL else 261):
            need(c.api("Authority/Suspend", {"roots": roots, "requestId": f"s-{i}"})[0] is None, "a suspension failed")
        why, _ = c.api("Authority/Resume", {"roots": roots, "suspension": 1})
        need(not c.acts(agent) and not c.cli("audit", "--action", "resume", "--json").out, "something was resumed")
    return why == "OVERRULED", f"a Resume that has ended nothing got {why}"


main(scene)
