# mark: fixed
"""Each of 130 ancestors of 9,000 jobs is stopped, from the youngest up. --control stops the oldest first."""

from corerig import CONTROL, SERVICES, Cluster, main, need


def scene():
    with Cluster() as c:
        line = [c.root("run")]
        for _ in range(130):
            line.append(c.spawn(line[-1], "agent"))
        for batch in range(9):
            jobs = [{"name": f"{batch}-{n}", "kind": "job", "services": SERVICES} for n in range(1000)]
            c.must("Spawn", {"token": line[-1]["token"], "carriers": jobs})
        for made, agent in enumerate(line[1:] if CONTROL else reversed(line[1:])):
            why, answer = c.call("RevokeCarrier", {"carrier": agent["id"], "reason": "it loops"})
            if why == "TOO_LARGE":
                return True, f"after {made} stops: {answer['message']}"
            need(why in (None, "PENDING"), f"RevokeCarrier: {why}")
        return False, "every stop was made"


main(scene)
