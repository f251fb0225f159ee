# mark: fixed
"""A backup is tested beside the original, on ports of its own, and every call of the test goes straight to those ports.
The original suspends a service. The test stops the copy's sinks, and tries a suspension and a resume in the copy.
Nothing may commit at the original's service. --control leaves the copy's sinks running."""

from contextlib import closing

from copies import *

with Cluster() as c:
    token, committed = c.carrier("run", ["tickets"]), 0
    time.sleep(3)
    with closing(copy_of(c)) as other:
        other.is_ready or give_up("the copy did not get ready")
        c.must_run("suspend", "--service", "tickets", "--reason", "real")
        if not CONTROL:
            other.stop(*other.sinks)
            time.sleep(1)
        body = {"services": ["tickets"], "requestId": "first"}
        other.call("authority", "Authority/SuspendServices", {**body, "reason": "test", "waitMs": 1000}, 2)
        other.call("authority", "Authority/ResumeServices", {**body, "requestId": "second"}, 2)
        for i in range(40):
            committed += not c.commit(token, f"late-{i}", 0)[0]
            time.sleep(0.2)
    saw = f"{committed} of 40 effects were committed at the original's suspended service"
    finish([saw] * bool(committed), saw)
