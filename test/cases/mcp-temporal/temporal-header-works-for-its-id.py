"""A header that is copied from a history gives no authority, also in a new run of the same workflow id.

--control copies it to another id.
"""

from rig import CONTROL, main

GO = """package main

import (
	"context"
	"time"

	"go.temporal.io/api/workflowservice/v1"
	"go.temporal.io/sdk/activity"
	"go.temporal.io/sdk/converter"
	"go.temporal.io/sdk/workflow"
)

var workflows = []any{Order, Thief}

func Order(ctx workflow.Context, to string) error {
	return workflow.ExecuteActivity(workflow.WithStartToCloseTimeout(ctx, time.Minute), Pay, Payment{To: to}).Get(ctx, nil)
}

// Thief has no parent, and uses only Temporal's client.
func Thief(ctx workflow.Context, id string) error {
	return workflow.ExecuteActivity(workflow.WithStartToCloseTimeout(ctx, time.Minute), Copy, id).Get(ctx, nil)
}

var activities = []any{Copy}

func Copy(ctx context.Context, id string) error {
	temporal := activity.GetClient(ctx)
	events := temporal.GetWorkflowHistory(ctx, "order", "", false, 1)
	events.HasNext()
	first := must(events.Next()).GetWorkflowExecutionStartedEventAttributes()
	_, err := temporal.WorkflowService().StartWorkflowExecution(ctx, &workflowservice.StartWorkflowExecutionRequest{
		Namespace: "default", WorkflowId: id, RequestId: "copy", WorkflowType: first.WorkflowType, TaskQueue: first.TaskQueue,
		Header: first.Header, Input: must(converter.GetDefaultDataConverter().ToPayloads("mallory")),
	})
	return err
}
"""


def body(rig):
    rig.temporal_server()
    workers, copy = rig.build_go(GO), "other" if CONTROL else "order"
    workers.work()
    workers.start(rig.root("run"), "order", "Order", "ada")
    rig.ended("order", 60)
    workers.start("", "thief", "Thief", copy)
    rig.ended("thief", 60)
    status, paid = rig.ended(copy, 60), [e["to"] for e in rig.effects() if e["paid"]]
    return "mallory" in paid, f"the run with the copied header is {status}, and the root has paid {paid}"


main(body)
