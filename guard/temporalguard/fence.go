// Package temporalguard makes Temporal's workflows and activities carriers.
//
// A workflow's header holds its own token, sealed, so it outlives its parent's root once it is rebound. Workflow code
// only passes headers on, so it holds no secret and replays as it ran. An activity's carrier is spawned by name when it
// runs, and spawning a name again gives the same carrier.
//
// The package admits no effect by itself: an activity passes its Token to the services that it calls.
package temporalguard

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	enumspb "go.temporal.io/api/enums/v1"
	"go.temporal.io/api/serviceerror"
	temporalclient "go.temporal.io/sdk/client"
	"go.temporal.io/sdk/interceptor"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/reason"
)

const minSecret = 32

// Fence is an interceptor for a Temporal client, and so for the workers that are made from that client.
type Fence struct {
	interceptor.InterceptorBase
	// Exempt lists the types of activity that get no token, and run after a revoke too, such as a compensation.
	// Set it before a worker starts.
	Exempt []string

	client *client.Client
	// keys has one for each secret. The first seals.
	keys        []key
	suspensions suspensionList
}

// New returns an interceptor that seals tokens with secret, which is random text of at least 32 bytes that all
// clients and workers share. Tokens that were sealed with one of the other secrets can still be opened.
func New(c *client.Client, secret string, otherSecrets ...string) (*Fence, error) {
	f := &Fence{client: c}
	for _, secret := range slices.Concat([]string{secret}, otherSecrets) {
		if len(secret) < minSecret {
			return nil, reason.Invalid.Errorf(
				"a secret has %d bytes, and needs %d; make one with `openssl rand -hex 32`", len(secret), minSecret)
		}
		key, err := newKey(secret)
		if err != nil {
			return nil, err
		}
		f.keys = append(f.keys, key)
	}
	return f, nil
}

type parentKey struct{}

type parent struct {
	token    string
	services []string
}

// WithParent returns a context in which each workflow that is started becomes a child of the token's carrier, with
// those services. The default is all of the token's, and a root's own token has none.
func WithParent(ctx context.Context, token string, services ...string) context.Context {
	return context.WithValue(ctx, parentKey{}, parent{token, services})
}

// InterceptClient implements Temporal's interface.
func (f *Fence) InterceptClient(next interceptor.ClientOutboundInterceptor) interceptor.ClientOutboundInterceptor {
	return &starter{interceptor.ClientOutboundInterceptorBase{Next: next}, f}
}

type starter struct {
	interceptor.ClientOutboundInterceptorBase
	fence *Fence
}

func (s *starter) ExecuteWorkflow(
	ctx context.Context, in *interceptor.ClientExecuteWorkflowInput,
) (temporalclient.WorkflowRun, error) {
	if err := s.attachCarrier(ctx, in.Options); err != nil {
		return nil, err
	}
	return s.Next.ExecuteWorkflow(ctx, in)
}

func (s *starter) SignalWithStartWorkflow(
	ctx context.Context, in *interceptor.ClientSignalWithStartWorkflowInput,
) (temporalclient.WorkflowRun, error) {
	if err := s.attachCarrier(ctx, in.Options); err != nil {
		return nil, err
	}
	return s.Next.SignalWithStartWorkflow(ctx, in)
}

func (s *starter) UpdateWithStartWorkflow(
	ctx context.Context, in *interceptor.ClientUpdateWithStartWorkflowInput,
) (temporalclient.WorkflowUpdateHandle, error) {
	if ctx.Value(parentKey{}) != nil {
		return nil, reason.Invalid.Errorf("update-with-start cannot take a parent; start the workflow, then update it")
	}
	return s.Next.UpdateWithStartWorkflow(ctx, in)
}

func (s *starter) CreateSchedule(
	ctx context.Context, in *interceptor.ScheduleClientCreateInput,
) (temporalclient.ScheduleHandle, error) {
	if ctx.Value(parentKey{}) != nil {
		return nil, reason.Invalid.Errorf("a schedule cannot take a parent; use a workflow that sleeps between runs")
	}
	return s.Next.CreateSchedule(ctx, in)
}

func (s *starter) ExecuteActivity(
	ctx context.Context, in *interceptor.ClientExecuteActivityInput,
) (temporalclient.ActivityHandle, error) {
	if ctx.Value(parentKey{}) != nil {
		return nil, reason.Invalid.Errorf("a standalone activity cannot take a parent; start it from a workflow")
	}
	return s.Next.ExecuteActivity(ctx, in)
}

// attachCarrier spawns the workflow's carrier, so that the parent's own token never reaches Temporal.
func (s *starter) attachCarrier(ctx context.Context, options *temporalclient.StartWorkflowOptions) error {
	p, ok := ctx.Value(parentKey{}).(parent)
	if !ok {
		return nil
	}
	name, err := s.carrierFor(ctx, options)
	if err != nil {
		return err
	}
	token, err := s.fence.spawn(ctx, p.token, name, workflowKind, p.services...)
	if err != nil {
		return err
	}
	s.fence.seal(token, options.ID).write(interceptor.Header(ctx))
	return nil
}

// carrierFor names a start's carrier. An id may be used again, so each start that will begin a run has a name of its
// own. Those that will meet an existing run share one, or else repeating them would fill the manifest.
func (s *starter) carrierFor(ctx context.Context, options *temporalclient.StartWorkflowOptions) (string, error) {
	if options.ID == "" {
		options.ID = rand.Text()
		return options.ID, nil
	}
	found, err := s.Next.DescribeWorkflow(ctx, &interceptor.ClientDescribeWorkflowInput{WorkflowID: options.ID})
	_, absent := errors.AsType[*serviceerror.NotFound](err)
	_, hidden := errors.AsType[*serviceerror.PermissionDenied](err)
	switch {
	case absent, hidden, err == nil && beginsRun(options, found.Response.Status):
		return options.ID + " " + rand.Text(), nil
	case err != nil:
		return "", err
	}
	return options.ID + " spare " + found.Response.WorkflowExecution.RunID, nil
}

// beginsRun reports whether Temporal begins a run for a start whose id's last run has that status.
func beginsRun(options *temporalclient.StartWorkflowOptions, last enumspb.WorkflowExecutionStatus) bool {
	reuse := options.WorkflowIDReusePolicy
	switch {
	case last == enumspb.WORKFLOW_EXECUTION_STATUS_RUNNING:
		return options.WorkflowIDConflictPolicy == enumspb.WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING ||
			reuse == enumspb.WORKFLOW_ID_REUSE_POLICY_TERMINATE_IF_RUNNING //nolint:staticcheck // Callers still use it.
	case reuse == enumspb.WORKFLOW_ID_REUSE_POLICY_ALLOW_DUPLICATE_FAILED_ONLY:
		return last != enumspb.WORKFLOW_EXECUTION_STATUS_COMPLETED
	}
	return reuse != enumspb.WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE
}
