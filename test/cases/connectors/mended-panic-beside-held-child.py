# mark: fixed
"""With Temporal's default policy a panic records nothing, also while a suspension holds a detached child's start.

The mended code sleeps and returns, and must start that child. With --control the first worker is mended too.
"""

import rig as parts
from endingsrig import EARLY_CLOSE, GO_MEND, NO_CARRIER, has_event

GO = open("test/cases/connectors/go-workflow-loses-live-work.py").read().split('"""')[3] + GO_MEND
END = """switch how {
case "detach":
	if os.Getenv("MENDED") == "" {
		panic("the end")
	}
	return workflow.Sleep(ctx, time.Second)
"""


def body(rig):
    rig.temporal_server()
    workers = rig.build_go(GO.replace("switch how {", END))
    worker = workers.work(MENDED="1" * parts.CONTROL)
    workers.start(rig.root("run"), "w", "Parent", "detach")
    rig.cli("suspend", "run", "--reason", "a look")
    rig.signal("w", "begin")
    has_event(rig, "w", NO_CARRIER)
    rig.signal("w", "end")
    rig.cli("resume", "run")
    has_event(rig, "w", "WORKFLOW_EXECUTION_COMPLETED" if parts.CONTROL else EARLY_CLOSE)
    worker.terminate()
    worker.wait(30)
    workers.work(MENDED="1")
    status = rig.ended("w", 90)
    started = "CHILD_WORKFLOW_EXECUTION_STARTED" in str(rig.history("w"))
    return status != "COMPLETED" or not started, f"the parent is {status}; its child has started: {started}"


parts.main(body)
