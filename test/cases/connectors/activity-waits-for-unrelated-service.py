# mark: fixed
"""An activity must go on soon after its service's resume, also while a service that it never calls stays suspended.

The resume comes just after the activity's second refusal. With --control the other service is resumed too.
"""

import rig as parts

GO = """package main

import (
	"time"

	"go.temporal.io/sdk/workflow"
)

var workflows = []any{Order}

func Order(ctx workflow.Context) error {
	return workflow.ExecuteActivity(workflow.WithStartToCloseTimeout(ctx, time.Minute), Pay, Payment{}).Get(ctx, nil)
}
"""


def body(rig):
    parts.GO_WORKER = parts.GO_WORKER.replace('os.Args[3], "tickets"', 'os.Args[3], "tickets", "mail", "billing"')
    rig.cluster = lambda _: parts.Rig.cluster(rig, "tickets,mail,billing")
    rig.temporal_server()
    workers = rig.build_go(GO)
    workers.work()
    root = rig.cli("root", "create", "run", "--service", "tickets", "--service", "mail", "--service", "billing")
    for service in "tickets", "mail":
        rig.cli("suspend", "--service", service, "--reason", "an incident")
    workers.start(root.stdout.strip(), "order", "Order")
    parts.wait_for(lambda: len(rig.effects()) == 2, 60, "no second refusal")
    for service in ["tickets"] + ["mail"] * parts.CONTROL:
        rig.cli("resume", "--service", service)
    status = rig.ended("order", 45)
    return status != "COMPLETED", f"45 s after the resume the order is {status}, after {len(rig.effects())} calls"


parts.main(body)
