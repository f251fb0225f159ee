// Package providers revokes the roots of the people that an identity provider names, by OAuth Global Token
// Revocation, or by Shared Signals events that the provider pushes or a node polls for.
//
// Invariants:
//   - Nothing changes before a token's signature, type, issuer, audience and times have been checked.
//   - The provider is told of success only once every shard has committed the cuts of the matching roots.
//   - An event is recorded as done last, after its report, so one that failed may be sent again, and a copy of one
//     that succeeded changes nothing.
//   - A signal that the provider has signed is refused only once the audit log says so, unless there is a flood.
package providers

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// maxRevoking bounds the verified events that a node acts on at once. Each searches every shard's live roots.
const maxRevoking = 16

// Config is what a Receiver needs of its node.
type Config struct {
	Caller replica.Caller
	Self   topology.NodeID
	Cache  *control.Cache
	// StopReport says what has stopped under the epochs, and what still acts.
	// It waits that long for them to be acknowledged.
	StopReport func(context.Context, []ident.Root, time.Duration) (*apiv1.StopReport, error)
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
	// An event holds the one of these that its digest chooses, so a copy waits for it.
	revoking [maxRevoking]chan struct{}
	events   *prometheus.CounterVec
	// pollFailures has the last error of each poll that is failing.
	pollFailures sync.Map
	misses       *misses
}

// New returns a receiver. It polls only once Run is called.
func New(config Config) *Receiver {
	events := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "rootfence_provider_events_total", Help: "Events of identity providers, by what came of them.",
	}, []string{"provider", "result"})
	r := &Receiver{
		Collector: events, config: config, keys: newKeyCache(), polls: relay.NewOutside(pollTimeout), events: events,
		misses: newMisses(),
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
	errReused = refuse(http.StatusUnauthorized, invalidRequest,
		"a token with this jti has been acted on already for another subject; give each request a new token")
	errUnknownProvider = refuse(http.StatusNotFound, invalidRequest,
		"this cluster has no provider of that name; `rootfence provider list` shows them")
	errStale = errors.New("this node has not heard from the control group lately, so the provider may have changed")
)

// signal is a token that the provider has signed.
type signal struct {
	// id is the token's jti.
	id string
	// issued is its iat.
	issued time.Time
	// kind is the last part of an event's type, or "" if none revokes. note is what its administrator said.
	kind, note string
	labels     []*pb.SubjectLabel
	// named says that it has a subject, and lacksPerson that it is about a person whom no label can name.
	named, lacksPerson bool
	// bearer says that the token does not cover the subject.
	bearer bool
	// before is set if it may be a replay, and spares the roots that were created since.
	before time.Time
}

// take acts on what read makes of the provider's settings. That is nil for a token that anyone could have sent.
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
	if err == nil && s.kind != "" {
		result, err = r.revoke(ctx, provider, s)
	}
	refused, isRefusal := errors.AsType[*refusal](err)
	switch {
	case refused == errRepeated && !s.bearer:
		result, err = "repeated", nil // The provider may have missed the first answer.
	case isRefusal && s != nil && refused != errRepeated:
		result, err = "refused", cmp.Or(r.recordMiss(ctx, provider, s, refused.Description), err)
	case isRefusal:
		result = "refused"
	case err != nil:
		result = "failed"
	}
	r.events.WithLabelValues(name, result).Inc()
	return err
}

// digests name the token, and the token with its subject, since a provider may use a jti twice.
func (s *signal) digests(p *apiv1.Provider) (token, whole [sha256.Size]byte) {
	text := fmt.Appendf(nil, "%q %q", p.Issuer, s.id)
	token = sha256.Sum256(text)
	for _, l := range s.labels {
		text = fmt.Appendf(text, " %q %q %q", l.Name, l.Value, l.Unless)
	}
	return token, sha256.Sum256(text)
}

func (r *Receiver) revoke(ctx context.Context, provider *apiv1.Provider, s *signal) (result string, err error) {
	token, digest := s.digests(provider)
	turn := r.revoking[token[0]%maxRevoking]
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return "", ctx.Err()
	}
	// A revoke that has begun must not stop halfway because the provider hung up.
	ctx, m := context.WithoutCancel(ctx), r.config.Caller.Map()
	c := &cutter{
		caller: r.config.Caller, signal: s, actor: actorOf(provider), digest: digest[:], token: token[:],
		keeper: &relay.Call{To: m.Shard(ident.SlotOf(string(token[:]))), Urgent: true},
	}
	switch risen := m.ClusterVersion() >= topology.FourthVersion; {
	case !risen && !s.before.IsZero():
		return "", fmt.Errorf("an event that is this old needs cluster version %d", topology.FourthVersion)
	case !risen:
		c.digest = token[:]
	case s.bearer:
		_, err = relay.Ask(ctx, c.caller, &pb.ClaimSignal{Token: token[:], Digest: c.digest}, c.keeper)
	}
	if errors.Is(err, reason.KeyReused) {
		return "", errReused
	}
	var cut []ident.Root
	if err == nil {
		cut, err = c.cutAll(ctx, m.Shards)
	}
	if err == nil && s.lacksPerson {
		err = r.recordMiss(ctx, provider, s, "no label names its person, so only its session's roots are revoked")
	}
	if err == nil {
		cut, err = r.recordStop(ctx, provider, c, cut)
	}
	if err == nil {
		_, err = relay.Ask(ctx, c.caller, &pb.SignalDone{Digest: c.digest}, c.keeper)
	}
	switch {
	case errors.Is(err, errRepeated):
		return "", errRepeated
	case err != nil:
		r.config.Log.Warn("a provider's event must be sent again", "provider", provider.Name, "error", err)
		return "", err
	case len(cut) == 0:
		return "unmatched", nil
	}
	return "revoked", nil
}

func actorOf(p *apiv1.Provider) string { return "provider:" + p.Name }
