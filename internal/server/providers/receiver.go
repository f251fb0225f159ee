// Package providers revokes the roots of the people that an identity provider names, by OAuth Global Token
// Revocation, or by Shared Signals events that the provider pushes or a node polls for.
//
// Invariants:
//   - Nothing changes before a token's signature, type, issuer, audience and times have been checked.
//   - The provider is told of success only once every shard has committed the cuts of the matching roots.
//   - An event is recorded as done only then, so one that failed may be sent again, and one that succeeded may not.
package providers

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// maxRevoking bounds the verified events that a node acts on at once. Each searches every shard's live roots.
	maxRevoking = 16
	rootsPerCut = 256
)

// Config is what a Receiver needs of its node.
type Config struct {
	Caller replica.Caller
	Self   topology.NodeID
	Cache  *control.Cache
	// Dir has the node's node.json.
	Dir string
	Log *slog.Logger
}

// Receiver is an authority node's part in taking events. It is a prometheus.Collector.
type Receiver struct {
	prometheus.Collector
	config Config
	keys   *keyCache
	polls  *relay.Outside
	// An event holds the one of these that its digest chooses, so a copy waits for it and is then refused.
	revoking [maxRevoking]chan struct{}
	events   *prometheus.CounterVec
	// pollFailures has the last error of each poll that is failing.
	pollFailures sync.Map
}

// New returns a receiver. It polls only once Run is called.
func New(config Config) *Receiver {
	events := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "rootfence_provider_events_total", Help: "Events of identity providers, by what came of them.",
	}, []string{"provider", "result"})
	r := &Receiver{
		Collector: events, config: config, keys: newKeyCache(), polls: relay.NewOutside(pollTimeout), events: events,
	}
	for i := range r.revoking {
		r.revoking[i] = make(chan struct{}, 1)
	}
	return r
}

// The error codes of RFC 8935.
const (
	invalidRequest  = "invalid_request"
	invalidKey      = "invalid_key"
	invalidIssuer   = "invalid_issuer"
	invalidAudience = "invalid_audience"
)

// refusal is the error of an event that has changed nothing, and would be refused again. Any other error may pass.
type refusal struct {
	Code        string `json:"err"`
	Description string `json:"description"`
	// status is the one that Global Token Revocation has for it.
	status int
}

func (r *refusal) Error() string { return r.Description }

func refuse(status int, code, format string, args ...any) *refusal {
	return &refusal{code, fmt.Sprintf(format, args...), status}
}

var (
	errRepeated = refuse(http.StatusUnauthorized, invalidRequest,
		"a token with this jti has been acted on already, so this one changed nothing; give a new event a new jti")
	errUnknownProvider = refuse(http.StatusNotFound, invalidRequest,
		"this cluster has no provider of that name; `rootfence provider list` shows them")
	errStale = errors.New("this node has not heard from the control group lately, so the provider may have changed")
)

// signal is a verified request to revoke.
type signal struct {
	// id is the token's jti.
	id string
	// kind is the last part of an event's type, and note what its administrator said.
	kind, note string
	labels     []*pb.SubjectLabel
}

// take acts on what read makes of the provider's settings, which is nil for an event that does not revoke.
func (r *Receiver) take(ctx context.Context, name string, read func(*apiv1.Provider) (*signal, error)) error {
	// The lease is read first: the settings that it covers were stored before it.
	if !r.config.Cache.Current() {
		return errStale
	}
	provider := control.FindProvider(r.config.Cache.State(), name)
	if provider == nil {
		return errUnknownProvider
	}
	result := "ignored"
	s, err := read(provider)
	if err == nil && s != nil {
		result, err = r.revoke(ctx, provider, s)
	}
	if _, refused := errors.AsType[*refusal](err); refused {
		result = "refused" // Anyone can cause this, so it is not logged.
	} else if err != nil {
		result = "failed"
	}
	r.events.WithLabelValues(name, result).Inc()
	return err
}

func (r *Receiver) revoke(ctx context.Context, provider *apiv1.Provider, s *signal) (result string, err error) {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q", provider.Issuer, s.id))
	turn := r.revoking[digest[0]%maxRevoking]
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return "", ctx.Err()
	}
	// A revoke that has begun must not stop halfway because the provider hung up.
	ctx, caller := context.WithoutCancel(ctx), r.config.Caller
	m := caller.Map()
	keeper := &relay.Call{To: m.Shard(ident.SlotOf(string(digest[:]))), Urgent: true}
	state, err := relay.Ask(ctx, caller, &pb.FindSignal{Digest: digest[:]}, keeper)
	if err != nil || state.Done {
		return "", cmp.Or[error](err, errRepeated)
	}
	cut, why := make([]int, len(m.Shards)), s.reason()
	err = relay.LeastSettled(relay.Concurrently(len(m.Shards), func(i int) (err error) {
		cut[i], err = r.cutIn(ctx, m.Shards[i], s.labels, "provider:"+provider.Name, why)
		return err
	}))
	if err == nil {
		_, err = relay.Ask(ctx, caller, &pb.SignalDone{Digest: digest[:]}, keeper)
	}
	if err != nil {
		r.config.Log.Warn("a provider's event must be sent again", "provider", provider.Name, "error", err)
		return "", err
	}
	if slices.Max(cut) == 0 {
		return "unmatched", nil
	}
	return "revoked", nil
}

// cutIn cuts one shard's matching roots, a page at a time, and counts them. The revokes then go on by themselves.
func (r *Receiver) cutIn(
	ctx context.Context, shard *topology.Group, labels []*pb.SubjectLabel, actor, why string,
) (cut int, err error) {
	call := &relay.Call{To: shard, Urgent: true}
	for after := []byte(nil); ; {
		page, err := relay.Ask(ctx, r.config.Caller, &pb.SelectSubject{Labels: labels, After: after}, call)
		if err != nil {
			return cut, err
		}
		for roots := range slices.Chunk(page.Roots, rootsPerCut) {
			request := &pb.Cut{Roots: roots, Actor: actor, Reason: why}
			if _, err := relay.Ask(ctx, r.config.Caller, request, call); err != nil {
				return cut, err
			}
		}
		if cut, after = cut+len(page.Roots), page.Next; len(after) == 0 {
			return cut, nil
		}
	}
}
