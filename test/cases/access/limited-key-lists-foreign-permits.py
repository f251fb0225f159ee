# mark: fixed
"""Of another key's earlier epoch, a limited revoker learns only whether that is pending or forced.

--control leaves out the new epoch that the limited key issues.
"""

from rig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:
        first = c.key("first", "issuer")
        second = c.key("second", "issuer:first")
        limited = c.key("limited", "revoker:second")
        c.open_permit(c.agent("run", ("crm",), key=first), "refund-for-ada")
        need(c.revoke("run", wait_ms=100).reason == "PENDING", "the revoke is not pending")
        if not CONTROL:
            need(c.api("Authority/Reauthorize", {"root": "run", "afterEpoch": 1}, second)[0] is None, "no new epoch")
        need(c.api("Authority/GetRoot", {"root": "run", "epoch": 1}, limited)[0] == "FORBIDDEN", "it may read epoch 1")
        why, answer = c.api("Authority/ListPermits", {"root": "run"}, limited)
        need(why in (None, "FORBIDDEN"), f"ListPermits: {why}")
        shown = [(p["carrier"], p["key"], p["holder"]) for p in answer.get("permits", []) if p["epoch"] == 1]
    return bool(
        shown
    ), f"GetRoot of the other key's epoch is FORBIDDEN, and ListPermits shows {shown or 'nothing'} of it"


main(scene)
