package temporalguard

import (
	"errors"

	commonpb "go.temporal.io/api/common/v1"
	historypb "go.temporal.io/api/history/v1"
	"go.temporal.io/sdk/interceptor"
	"go.temporal.io/sdk/temporal"
	"go.temporal.io/sdk/workflow"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/reason"
)

// A run that starts overdue children closes one workflow task after its code has returned. Meanwhile it refuses
// updates, and keeps signals for the run that continues it. After a request to cancel, no run continues it.
// See journal/bugs/temporal/detached-childs-start-loses-signal.md.

const (
	// signalsHeader holds a History of the signals. Their arguments are still encoded as their senders left them.
	signalsHeader = "rootfence-signals"
	// senderKey, in that header's metadata, names the run. A retry and a cron run inherit the header.
	senderKey = "run"
	// maxHandedOn bounds the bytes of the next run's arguments and signals, which Temporal limits.
	maxHandedOn = 3 << 19
)

// runPhase says whether a run's own code can still take a signal.
type runPhase int

const (
	beforeCode runPhase = iota
	inCode
	closing
)

// signal is one that came before the run's code began, or after it returned.
type signal struct {
	ctx workflow.Context
	in  *interceptor.HandleSignalInput
}

func (w *workflowRunner) HandleSignal(ctx workflow.Context, in *interceptor.HandleSignalInput) error {
	if w.calls.phase != inCode {
		w.signals = append(w.signals, signal{ctx, in})
	}
	if w.calls.phase == closing {
		return nil
	}
	return w.Next.HandleSignal(ctx, in)
}

func (w *workflowRunner) ValidateUpdate(ctx workflow.Context, in *interceptor.UpdateInput) error {
	if w.calls.phase == closing {
		return temporal.NewApplicationError("this run is closing; send the update again", string(reason.Unavailable))
	}
	return w.Next.ValidateUpdate(ctx, in)
}

// handSignalsOn puts the signals that came as the run was closing in the next run's header, if end asks for one.
func (w *workflowRunner) handSignalsOn(ctx workflow.Context, end error) {
	next, continues := errors.AsType[*workflow.ContinueAsNewError](end)
	if !continues || len(w.signals) == 0 || next.Header == nil {
		return
	}
	var late historypb.History
	room := maxHandedOn - next.Input.Size()
	for _, s := range w.signals {
		event := &historypb.HistoryEvent{Attributes: &historypb.HistoryEvent_WorkflowExecutionSignaledEventAttributes{
			WorkflowExecutionSignaledEventAttributes: &historypb.WorkflowExecutionSignaledEventAttributes{
				SignalName: s.in.SignalName, Input: s.in.Arg,
			},
		}}
		if room -= event.Size(); room < 0 {
			break
		}
		late.Events = append(late.Events, event)
	}
	data, _ := proto.Marshal(&late) // All of it was decoded from such messages.
	next.Header.Fields[signalsHeader] = &commonpb.Payload{
		Metadata: map[string][]byte{senderKey: []byte(runID(ctx))}, Data: data,
	}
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
