package main

import (
	"go.temporal.io/sdk/interceptor"
	"go.temporal.io/sdk/workflow"
)

// wrapping stands for a user's interceptor that returns futures of its own type. The fence's watches pass it too.
type wrapping struct {
	interceptor.WorkerInterceptorBase
}

type wrappingInbound struct {
	interceptor.WorkflowInboundInterceptorBase
}

type wrappingOutbound struct {
	interceptor.WorkflowOutboundInterceptorBase
}

func (*wrapping) InterceptWorkflow(
	_ workflow.Context, next interceptor.WorkflowInboundInterceptor,
) interceptor.WorkflowInboundInterceptor {
	return &wrappingInbound{interceptor.WorkflowInboundInterceptorBase{Next: next}}
}

func (i *wrappingInbound) Init(next interceptor.WorkflowOutboundInterceptor) error {
	return i.Next.Init(&wrappingOutbound{interceptor.WorkflowOutboundInterceptorBase{Next: next}})
}

func (o *wrappingOutbound) ExecuteActivity(ctx workflow.Context, name string, args ...any) workflow.Future {
	future := o.Next.ExecuteActivity(ctx, name, args...)
	if name != "rootfenceAwaitResume" {
		return future // A selector takes only the SDK's own.
	}
	return struct{ workflow.Future }{future}
}
