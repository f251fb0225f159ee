# mark: fixed
"""A suspension must not lose a detached child, also if a Go workflow panics under the policy FailWorkflow.

With --control the workflow returns.
"""

import rig as parts
from endingsrig import GO_MEND, detached_child, verdict

GO = open("test/cases/connectors/go-workflow-loses-live-work.py").read().split('"""')[3] + GO_MEND


def body(rig):
    failing = "worker.Options{WorkflowPanicPolicy: worker.FailWorkflow, "
    parts.GO_WORKER = parts.GO_WORKER.replace("worker.Options{", failing)
    rig.temporal_server()
    panicking = GO.replace("switch how {", 'switch how {\ncase "detach":\npanic("the end")')
    workers = rig.build_go(GO if parts.CONTROL else panicking)
    workers.work()
    return verdict([detached_child(rig, workers)])


parts.main(body)
