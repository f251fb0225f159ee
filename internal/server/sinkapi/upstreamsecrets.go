package sinkapi

import (
	"context"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// NoteSecrets implements apiv1.SinkServer.
func (s *Server) NoteSecrets(ctx context.Context, r *apiv1.NoteSecretsRequest) (*apiv1.NoteSecretsResponse, error) {
	h, err := s.namedService(ctx)
	if err != nil {
		return nil, err
	}
	return h.NoteSecrets(ctx, r)
}

// NoteSecrets implements guard.SecretsSink. It asks the control group only to change or confirm the record.
func (h *hosted) NoteSecrets(ctx context.Context, r *apiv1.NoteSecretsRequest) (*apiv1.NoteSecretsResponse, error) {
	config := &h.server.config
	if config.State == nil {
		return &apiv1.NoteSecretsResponse{}, nil
	}
	m, leased := config.Leased()
	if !leased {
		return nil, control.ErrUnleased
	}
	note := &pb.NoteSecrets{Service: h.name, Request: r}
	state := config.State()
	switch answer, changed, err := control.NoteSecrets(state, note); {
	case err != nil || len(answer.Salt) == 0: // Nothing is recorded before version 6.
		return answer, err
	case changed == nil && !r.OnlyConfirm && r.AccessTokens == nil:
		answer.RecordedForMs = uint64(h.stateAge.of(state).Milliseconds())
		return answer, nil
	}
	call := &relay.Call{To: m.Group(topology.Control), Writes: !control.OnlyAsks(r)}
	return relay.Ask(ctx, config.Caller, note, call)
}

// stateAge says for how long the control state is known to have stood.
type stateAge struct {
	mu      sync.Mutex
	version uint64
	since   time.Time
}

func (a *stateAge) of(state *pb.ControlState) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.since.IsZero() || a.version != state.Version {
		a.version, a.since = state.Version, time.Now()
	}
	return time.Since(a.since)
}
