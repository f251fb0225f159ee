# mark: fixed
"""The audit log's `resume-service` names only the services whose suspension has ended.

One key has suspended crm, and another tickets. The second resumes both. --control has it resume only tickets.
"""

from rig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:
        ann, bob = c.key("ann", "revoker"), c.key("bob", "revoker")
        for key, service in ((ann, "crm"), (bob, "tickets")):
            request = {"services": [service], "requestId": service}
            need(c.api("Authority/SuspendServices", request, key)[0] is None, "a suspension failed")
        services = ["tickets"] if CONTROL else ["crm", "tickets"]
        c.api("Authority/ResumeServices", {"services": services, "requestId": "over"}, bob)
        standing = [s["service"] for s in c.must("authority", "Authority/ListServiceSuspensions", {})["suspensions"]]
        need("crm" in standing, "crm has been resumed")
        events = [f"{e['target']} ({e['detail']})" for e in c.audit("resume-service")]
    return any("crm" in e for e in events), f"crm is still suspended by ann, and the log has resume-service of {events}"


main(scene)
