# mark: fixed
"""Three carriers of one finished root are stopped, and the incident is listed. --control leaves the finish out."""

from corerig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:
        run = c.root("run")
        jobs = [c.spawn(run, f"job-{n}") for n in range(3)]
        CONTROL or c.must("Finish", {"token": run["token"]})
        for job in jobs:
            need(c.stop(job)[0] is None, "a stop failed")
        listed = c.must("ListIncidents", {})["incidents"][0]
        shown = c.must("GetIncident", {"id": listed["id"]})["incident"]
        return listed["roots"] != shown["roots"], f"the list has {listed['roots']} roots, the incident {shown['roots']}"


main(scene)
