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
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"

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
	// ciphers has one cipher for each secret. The first seals.
	ciphers []cipher.AEAD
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
		key := sha256.Sum256([]byte("rootfence temporal 1\n" + secret))
		block, err := aes.NewCipher(key[:])
		if err != nil {
			return nil, fmt.Errorf("making a cipher: %w", err)
		}
		gcm, err := cipher.NewGCMWithRandomNonce(block)
		if err != nil {
			return nil, fmt.Errorf("making a cipher: %w", err)
		}
		f.ciphers = append(f.ciphers, gcm)
	}
	return f, nil
}

func (f *Fence) seal(token string) []byte { return f.ciphers[0].Seal(nil, nil, []byte(token), nil) }

func (f *Fence) open(sealed []byte) (string, error) {
	for _, gcm := range f.ciphers {
		if token, err := gcm.Open(nil, nil, sealed, nil); err == nil {
			return string(token), nil
		}
	}
	return "", reason.Unauthenticated.Errorf(
		"no secret of this process opens the workflow's token; give it the secret that the workflow was started with")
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

// attachCarrier spawns the workflow's carrier, so that the parent's own token never reaches Temporal.
func (s *starter) attachCarrier(ctx context.Context, options *temporalclient.StartWorkflowOptions) error {
	p, ok := ctx.Value(parentKey{}).(parent)
	if !ok {
		return nil
	}
	if options.ID == "" {
		options.ID = rand.Text()
	}
	token, err := s.fence.spawn(ctx, p.token, options.ID, workflowKind, p.services...)
	if err != nil {
		return err
	}
	lineage{Sealed: s.fence.seal(token), Workflows: []string{options.ID}}.write(interceptor.Header(ctx))
	return nil
}
