# mark: fixed
"""A late retry of a service's resume does not end a newer suspension. --control leaves out the 1,024 other changes."""

from rig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:

        def change(method, service, request_id):
            return c.api("Authority/" + method, {"services": [service], "requestId": request_id})[0]

        agent = c.agent("run")
        need(change("SuspendServices", "tickets", "first") is None, "the first suspension failed")
        need(change("ResumeServices", "tickets", "its-end") is None, "the resume failed")
        for i in range(0 if CONTROL else 512):
            for method in ("SuspendServices", "ResumeServices"):
                c.ask("Authority/" + method, {"services": ["crm"], "requestId": f"other-{i}"})
        need(change("SuspendServices", "tickets", "second") is None and not c.acts(agent), "no second suspension")
        why = change("ResumeServices", "tickets", "its-end")
        acts = c.acts(agent)
    return (
        acts,
        f"the old resume's retry got {why or 'success'}, and the service {'commits' if acts else 'is suspended'}",
    )


main(scene)
