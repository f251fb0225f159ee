# mark: fixed
"""After a backup, a leaked key is revoked and a service is suspended. The backup is then tested beside the original, on ports
of its own, and every call of the test goes straight to those ports. At the end its nodes are stopped, one after another.
The original must still be healthy, refuse the key, and keep the suspension.

--control kills all the copy's nodes at once."""

from contextlib import closing

from copies import *

with Cluster() as c:
    token = c.carrier("run", ["tickets"])
    key = next(w for w in c.must_run("key", "create", "leaked", "--role", "issuer").split() if w.startswith("rfk_"))
    time.sleep(3)
    with closing(copy_of(c)) as other:
        c.must_run("key", "revoke", "leaked")
        c.must_run("suspend", "--service", "tickets", "--reason", "real")
        other.is_ready or give_up("the copy did not get ready")
        for i in range(2):
            other.must("authority", "Cluster/CreateKey", {"name": f"test-{i}", "roles": ["auditor"]})
            other.must(
                "authority",
                "Authority/SuspendServices",
                {"services": ["tickets"], "reason": "test", "requestId": f"s{i}"},
            )
            other.must("authority", "Authority/ResumeServices", {"services": ["tickets"], "requestId": f"r{i}"})
        for name in () if CONTROL else other.names:
            other.stop(name)
            time.sleep(2)
    time.sleep(12)
    headers = {"Content-Type": "application/json", "Authorization": "Bearer " + key}
    body = json.dumps({"root": "stolen", "services": ["tickets"]})
    made = [nodes.request(url, "/rootfence.v1.Authority/CreateRoot", body, headers)[0] for url in c.urls("authority")]
    body = {"token": token, "key": "late", "payload": "eA=="}
    effects = [c.once(url, "Sink/Commit", body)[0] or "committed" for url in c.urls("tickets")]
    code, said = c.run("status")
    print(f"the revoked key gets {made}, and effects get {effects}")
    harm = ["the revoked key created a root"] * (200 in made) + ["the suspended service committed"] * (
        "committed" in effects
    )
    if code:
        harm.append(
            f"{said.count('never had')} of the original's nodes have the copy's keys, and a revoke gets {c.revoke('run', 10)[0]}"
        )
    finish(harm, "the original is healthy, refuses the key, and keeps the suspension")
