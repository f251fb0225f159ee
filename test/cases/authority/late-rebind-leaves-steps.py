"""A rebound parent has an open permit, so the revoke of its second root waits for it, and lets its idle step go.
A rebind of the parent to a third root must then take the step along, or be refused.
--control rebinds before that revoke."""

import sys

import fence

SERVICES = ["tickets", "billing"]


def main():
    with fence.Cluster("--services", ",".join(SERVICES)) as c:
        first, *_ = [c.root(name, SERVICES) for name in ("first", "second", "third")]
        (parent,) = c.spawn(first, SERVICES, "workflow")
        spec = {"name": "activity", "kind": "step", "services": ["tickets"]}
        (step,) = c.must("authority", "Authority/Spawn", {"token": parent["token"], "carriers": [spec]})["carriers"]

        def rebind(root):
            return c.call("authority", "Authority/Rebind", {"carriers": [parent["id"]], "toRoot": root, "toEpoch": 1})

        fence.check(rebind("second").reason is None, "the first rebind failed")
        fence.check(c.revoke("first").reason is None, "the first revoke failed")
        fence.check(c.admit("billing", parent, "bill", "holder").reason is None, "the parent got no permit")
        if "--control" in sys.argv:
            fence.check(rebind("third").reason is None, "the early rebind failed")
        fence.check(c.revoke("second", wait_ms=3000).reason == "PENDING", "the revoke did not wait for the permit")
        if refusal := rebind("third").reason:
            return refusal == "REVOKED", f"the late rebind got {refusal}"
        parents, steps = c.commit(parent, "a").reason, c.commit(step, "b").reason
        fence.check(parents is None, f"the rebound parent got {parents}")
        return steps is None, f"the rebind succeeded, the parent acts, and its step got {steps or 'a receipt'}"


try:
    right, saw = main()
except (Exception, SystemExit) as e:
    print("the script could not do its work:", repr(e))
    sys.exit(2)
print(saw)
sys.exit(0 if right else 1)
