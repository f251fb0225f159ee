# mark: by-hand
"""Nothing is suspended or revoked. The worker of a Go activity with one attempt stands still for 11 s inside a guard's act,
which then finds its attempt voided. The activity must fail once. With --control the act fails for a reason of its own."""

import signal
import time

import rig as parts

GO = open("test/cases/connectors/unsent-effect-ignores-activitys-attempts.py").read().split('"""')[3]
VOIDED = """for _, err := os.Stat(os.Getenv("EFFECTS") + ".go"); err != nil; _, err = os.Stat(os.Getenv("EFFECTS") + ".go") {
			time.Sleep(50 * time.Millisecond)
		}
		return guard.Result{}, guard.NotDone(guard.ErrVoided)"""


def body(rig):
    parts.GO_WORKER = parts.GO_WORKER.replace('"tickets"', '"billing"')
    rig.cluster = lambda _: parts.Rig.cluster(rig, "billing")
    rig.temporal_server()
    workers = rig.build_go(GO.replace("return guard.Result{Kind: guard.NotSent}, nil", VOIDED))
    worker = workers.work(
        BILLING_KEY=rig.cli("key", "create", "billing", "--role", "service:billing").stdout.split()[-1]
    )
    workers.start(rig.root("run"), "order", "Order", not parts.CONTROL)
    parts.wait_for(rig.effects, 60, "the activity did not begin")
    time.sleep(2)
    worker.send_signal(signal.SIGSTOP)
    time.sleep(11)
    rig.save("effects.go", "")
    worker.send_signal(signal.SIGCONT)
    parts.wait_for(lambda: len(rig.effects()) >= 2 or rig.status("order") != "RUNNING", 60, "the order hangs")
    runs = len(rig.effects())
    return runs > 1, f"an activity with one attempt ran {runs} times, and its workflow is {rig.status('order')}"


parts.main(body)
