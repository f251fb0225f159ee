"""Makes faults for the buyers of shoppers.mjs and shoppers.py, and judges them by the API's own log."""

import threading

from rig import HERE, until

FRAMEWORKS = ("openai.mjs", "ai.mjs", "langgraph.mjs", "bullmq.mjs", "langgraph.py", "celery.py")
ITEMS = 4


def shop(rig, framework, plans, first_release=None):
    """Return what went wrong. Each root's plan has a list of faults for each item, which follow that item's write.

    Each write must arrive once, under its own root's buyer or clerk, and none may come after the buyer's stop.
    The first process has the SDKs of `first_release`, if one is given.
    """
    variant, language = framework.split(".")
    tokens = {root: rig.root(root) for root in plans}
    left = {f"{root} {item}": list(faults) for root, plan in plans.items() for item, faults in enumerate(plan)}
    drivers, resumes, senders, wrong, turn = [], [], {}, [], threading.Lock()
    keys, firsts = set(), {}

    def start(release=None):
        rig.use_sdks_of(release)
        launch = rig.python if language == "py" else rig.javascript
        source = (HERE / f"shoppers.{language}").read_text()
        drivers.append(launch(source, variant, ROOTS=",".join(plans), OLD="1" if release else "", **tokens))

    def make(fault, item):
        root = item.split()[0]
        if fault == "kill":
            drivers[-1].kill()
            start()
        elif fault == "suspend":
            rig.cli("suspend", root, "--reason", "a test")
            resumes.append(threading.Timer(0.5, rig.cli, ("resume", root)))
            resumes[-1].start()
        elif fault == "seal":
            rig.age(root, tokens[root])
        elif fault == "stop":
            rig.cli("revoke", "--carrier", senders[item], "--reason", "a test", "--yes", "--out", root)

    def check_sender(item):
        """The API is not told the carrier, so the root's latest row in the ledger says who sent the write."""
        root = item.split()[0]
        row = rig.call("GetActivity", root=root, epoch=1)["latest"][0]
        live = {c["id"]: c["name"].split()[0] for c in rig.carriers(root, ("buyer", "clerk")) if not c.get("finished")}
        senders[item] = carrier = row["carrier"]
        if row["key"] in keys or carrier not in live or firsts.setdefault((root, live[carrier]), carrier) != carrier:
            wrong.append(f"after {item}, the latest write is from {carrier}; earlier ones were from {firsts}")
        keys.add(row["key"])

    def serve(request, body):
        if not body.startswith("after "):
            return False
        with turn:
            item = body.removeprefix("after ")
            if item in left:
                check_sender(item)
            faults = left.pop(item, [])
            for fault in faults:
                while resumes:
                    resumes.pop().join()
                make(fault, item)
        request.answer(200, "fail" if "fail" in faults else "")
        return True

    def endings():
        return {event.split()[1]: event.split()[2] for event in rig.events if event.startswith("ended ")}

    rig.reset()
    rig.before_order = serve
    start(first_release)
    until(f"the buyers of {framework} ended", lambda: len(endings()) == len(plans), 300)
    with turn:
        drivers[-1].kill()
        while resumes:
            resumes.pop().join()
    for root, plan in plans.items():
        stops = [item for item, faults in enumerate(plan) if "stop" in faults]
        want = [f"{root} {item}" for item in range(stops[0] + 1 if stops else ITEMS)]
        got = [order for order in rig.orders if order.split()[0] == root]
        if got != want or not senders.keys() >= set(want) or endings()[root] != ("REVOKED" if stops else "well"):
            wrong.append(f"after {plan}, {root} ended {endings()[root]}, and the API has {got}")
    return wrong
