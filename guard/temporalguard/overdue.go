package temporalguard

import (
	"context"
	"slices"

	historypb "go.temporal.io/api/history/v1"
	"go.temporal.io/sdk/interceptor"
	"go.temporal.io/sdk/workflow"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/reason"
)

// This file serves stored histories. Release 0.7.0 held a detached child's start across workflow tasks, and called the
// child overdue once it had met a suspension. A run started such children after its code had returned, closed one task
// later, and handed the signals of that moment to the run that continued it.
// This release begins no such close. See journal/a-detached-child-starts-in-its-task.md.

const (
	// signalsHeader holds a History of the signals. Their arguments are still encoded as their senders left them.
	signalsHeader = "rootfence-signals"
	// senderKey, in that header's metadata, names the run. A retry and a cron run inherit the header.
	senderKey = "run"
)

// runPhase says whether a run's own code can still take a signal.
type runPhase int

const (
	beforeCode runPhase = iota
	inCode
	closing
)

// signal is one that came before the run's code began.
type signal struct {
	ctx workflow.Context
	in  *interceptor.HandleSignalInput
}

func (w *workflowRunner) HandleSignal(ctx workflow.Context, in *interceptor.HandleSignalInput) error {
	if w.calls.phase == closing {
		return nil
	}
	if w.calls.phase == beforeCode {
		w.signals = append(w.signals, signal{ctx, in})
	}
	return w.Next.HandleSignal(ctx, in)
}

// takeHandedSignals delivers the last run's signals, ahead of those that this run has had so far.
func (w *workflowRunner) takeHandedSignals(ctx workflow.Context) error {
	early := w.signals
	w.calls.phase, w.signals = inCode, nil
	handed, ok := interceptor.WorkflowHeader(ctx)[signalsHeader]
	if !ok || string(handed.Metadata[senderKey]) != workflow.GetInfo(ctx).ContinuedExecutionRunID ||
		!w.calls.has(ctx, "rootfence-takes-signals", "0.7.0") {
		return nil
	}
	var late historypb.History
	if err := proto.Unmarshal(handed.Data, &late); err != nil {
		return reason.Invalid.Errorf("the %q header is damaged: %v", signalsHeader, err)
	}
	var all []signal
	for _, event := range late.Events {
		s := event.GetWorkflowExecutionSignaledEventAttributes()
		all = append(all, signal{ctx, &interceptor.HandleSignalInput{SignalName: s.GetSignalName(), Arg: s.GetInput()}})
	}
	for _, s := range early {
		if workflow.GetSignalChannel(ctx, s.in.SignalName).ReceiveAsync(nil) {
			all = append(all, s)
		}
	}
	for _, s := range all {
		if err := w.Next.HandleSignal(s.ctx, s.in); err != nil {
			return err
		}
	}
	return nil
}

// startOverdue replays a close that started the overdue children, without carriers.
func (c *workflowCalls) startOverdue(ctx workflow.Context) {
	if len(c.overdue) == 0 || !workflow.IsReplaying(ctx) || !c.has(ctx, "rootfence-starts-detached", "0.7.0") {
		return
	}
	c.phase = closing
	// Another child's spawn may be refused meanwhile.
	held := func() int { return slices.IndexFunc(c.overdue, func(child *childTap) bool { return !child.released }) }
	for workflow.Await(ctx, func() bool { return len(c.overdue) == 0 || held() >= 0 }) == nil && held() >= 0 {
		c.overdue[held()].startNow(ctx)
	}
}

func (t *childTap) noteOverdue() {
	if t.detached && !t.released && !slices.Contains(t.calls.overdue, t) {
		t.calls.overdue = append(t.calls.overdue, t)
	}
}

// startOverdueAtPanic replays a panic that closed its run.
func (c *workflowCalls) startOverdueAtPanic(ctx workflow.Context) {
	if len(c.overdue) == 0 || !workflow.IsReplaying(ctx) {
		return
	}
	_ = workflow.ExecuteLocalActivity(forOwnActivity(ctx), rootfenceReadPanicPolicy).Get(ctx, nil)
	c.startOverdue(ctx)
}

// rootfenceReadPanicPolicy does nothing. Its name is in histories.
func rootfenceReadPanicPolicy(context.Context) error { return nil }
