package temporalguard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"time"

	enumspb "go.temporal.io/api/enums/v1"
	"go.temporal.io/api/serviceerror"
	"go.temporal.io/api/workflowservice/v1"
	temporalclient "go.temporal.io/sdk/client"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

const (
	sweepPause = 2 * time.Second
	// cancelReason tells a workflow's interceptor that the sweeper has cancelled it. It is in histories.
	cancelReason = "rootfence: the workflow's carrier was revoked"
)

// CancelRevoked cancels the running workflows of a namespace whose carriers have ended, until ctx ends. It logs
// failures and goes on. The rootfence client needs a key with the auditor role. No promise of a revoke depends on it.
func (f *Fence) CancelRevoked(ctx context.Context, temporal temporalclient.Client) {
	s := sweeper{fence: f, temporal: temporal, roots: questions{ask: f.withdrawnBy}, wakesLeft: map[run]int{}}
	for {
		began := time.Now()
		if err := s.sweep(ctx); err != nil && ctx.Err() == nil {
			slog.WarnContext(ctx, "rootfence: some workflows were not checked for a revoke", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(max(sweepPause, time.Since(began))):
		}
	}
}

type run struct{ workflowID, runID string }

type sweeper struct {
	fence    *Fence
	temporal temporalclient.Client
	// tokens has the runs of the last sweep. The token is empty if the run has no carrier, or is cancelled.
	tokens map[run]string
	roots  questions
	// wakesLeft has the runs whose roots were seen suspended.
	wakesLeft map[run]int
	namespace string
}

// sweep checks every running workflow, and returns the first failure.
func (s *sweeper) sweep(ctx context.Context) (failure error) {
	tokens := map[run]string{}
	s.roots.beginSweep()
	request := &workflowservice.ListWorkflowExecutionsRequest{Query: "ExecutionStatus = 'Running'"}
	for more := true; more; more = len(request.NextPageToken) > 0 {
		page, err := s.temporal.ListWorkflow(ctx, request)
		if err != nil {
			return fmt.Errorf("listing workflows: %w", err)
		}
		s.namespace = request.Namespace // The client fills it in, and shows it in no other way.
		for _, listed := range page.Executions {
			r := run{listed.Execution.WorkflowId, listed.Execution.RunId}
			if err := s.check(ctx, r, tokens); err != nil && failure == nil {
				failure = fmt.Errorf("workflow %q: %w", r.workflowID, err)
			}
		}
		request.NextPageToken = page.NextPageToken
	}
	s.tokens = tokens
	maps.DeleteFunc(s.wakesLeft, func(r run, left int) bool { return left == 0 || tokens[r] == "" })
	return failure
}

// check cancels the run if its carrier has ended, and notes in tokens what the next sweep need not ask again.
func (s *sweeper) check(ctx context.Context, r run, tokens map[run]string) (err error) {
	text, known := s.tokens[r]
	if !known {
		text, err = s.tokenOf(ctx, r)
	}
	if err == nil {
		if tokens[r] = text; text != "" {
			err = s.checkCarrier(ctx, r, text)
		}
	}
	if errors.Is(err, reason.Revoked) || errors.Is(err, errTokenEnded) {
		request := temporalclient.CancelWorkflowOptions{WorkflowID: r.workflowID, RunID: r.runID, Reason: cancelReason}
		if err = s.temporal.CancelWorkflowWithOptions(ctx, request); err == nil {
			tokens[r] = ""
		}
	}
	if _, closed := errors.AsType[*serviceerror.NotFound](err); closed || errors.Is(err, reason.Suspended) {
		return nil
	}
	return err
}

// checkCarrier is checkHeld, and also wakes a run whose root has been resumed.
func (s *sweeper) checkCarrier(ctx context.Context, r run, text string) error {
	var holder withdrawn
	err := s.fence.checkHeld(ctx, text, func(ctx context.Context, root ident.Root) (_ withdrawn, err error) {
		holder, err = s.roots.withdrawnBy(ctx, root)
		return holder, err
	})
	if errors.Is(err, reason.Suspended) {
		holder, err = withdrawn{suspended: true}, nil
	}
	if err != nil {
		return err
	}
	return s.wakeIfResumed(ctx, r, holder)
}

// tokenOf reads the header that the run was started with.
func (s *sweeper) tokenOf(ctx context.Context, r run) (string, error) {
	events := s.temporal.GetWorkflowHistory(ctx, r.workflowID, r.runID, false,
		enumspb.HISTORY_EVENT_FILTER_TYPE_ALL_EVENT)
	if !events.HasNext() {
		return "", errors.New("its history is empty")
	}
	first, err := events.Next()
	if err != nil {
		return "", err
	}
	l, err := readLineage(first.GetWorkflowExecutionStartedEventAttributes().GetHeader().GetFields())
	if l == nil {
		return "", err
	}
	return s.fence.workflowToken(ctx, l.at(r.workflowID))
}

// checkHeld returns REVOKED if the carrier has ended. A revoke or a stop does not prove that, since the carrier may
// have been rebound. A spawn of a new name does: it is refused, or its child is born under the root to ask about next.
func (f *Fence) checkHeld(
	ctx context.Context, carrier string, withdrawnBy func(context.Context, ident.Root) (withdrawn, error),
) error {
	own, err := token.Parse(carrier)
	for latest := own; err == nil; {
		root := latest.Carrier.Birth
		if gone, err := withdrawnBy(ctx, root); !gone.has(own.Carrier) {
			return err
		}
		var probe string
		probe, err = f.spawn(ctx, carrier, fmt.Sprintf("outlived %s/%d", root.Name(), root.Epoch()), probeKind)
		if err == nil {
			latest, err = token.Parse(probe)
		}
	}
	return err
}

func (f *Fence) withdrawnBy(ctx context.Context, root ident.Root) (withdrawn, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	found, err := f.client.GetRoot(ctx, &apiv1.RootEpoch{Root: root.Name(), Epoch: root.Epoch()})
	if err != nil {
		return withdrawn{}, err
	}
	gone := withdrawn{all: found.GetRevocation().GetState() != "live", stopped: map[string]bool{}}
	gone.suspended = found.GetRevocation().GetSuspension() != nil
	gone.active = !gone.all && !gone.suspended
	for _, id := range found.StoppedCarriers {
		gone.stopped[id] = true
	}
	return gone, nil
}
