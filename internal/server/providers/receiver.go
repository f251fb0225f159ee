// Package providers revokes the roots of the people that an identity provider names, by OAuth Global Token
// Revocation, or by Shared Signals events that the provider pushes or a node polls for.
//
// Invariants:
//   - No root is cut before a token's signature, type, issuer, audience and times have been checked.
//   - The provider is told of success only once every shard has committed the cuts of the matching roots.
//   - An event is recorded as done last, after its report, so one that failed may be sent again, and a copy of one
//     that succeeded changes nothing.
//   - A shard spares the roots that it has created since it first heard of the event, and no others.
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
	// Share gives a debt to the other authority nodes' Receiver.Owe, and waits a moment for their answers.
	Share func(context.Context, *pb.OwedBound)
	// Dir has the node's node.json, and DataDir is its data directory.
	Dir, DataDir string
	Log          *slog.Logger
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
	debts        *debts
	unchecked    *allowance
	backlog      backlog
}

// New returns a receiver. It polls only once Run is called.
func New(config Config) *Receiver {
	events := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "rootfence_provider_events_total", Help: "Events of identity providers, by what came of them.",
	}, []string{"provider", "result"})
	r := &Receiver{
		Collector: events, config: config, keys: newKeyCache(), polls: relay.NewOutside(pollTimeout), events: events,
		misses: newMisses(), debts: openDebts(config), unchecked: newAllowance(),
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
	// said has the types of its events and who they are about, in the provider's words.
	said []byte
	// named says that it has a subject, and lacksPerson that it is about a person whom no label can name.
	named, lacksPerson bool
	// bearer says that the token does not cover the subject.
	bearer bool
	// before is set if it may be a replay, and spares the roots that were created since.
	before time.Time
	// deliveryKeys has the key of the delivery that it came in, and of earlier ones that are now known to be genuine.
	deliveryKeys [][]byte
}

// take acts on what read makes of the provider's settings. That is nil for a token that anyone could have sent.
func (r *Receiver) take(
	ctx context.Context, name string, d delivery, read func(*apiv1.Provider) (*signal, error),
) error {
	// The lease is read first: the settings that it covers were stored before it.
	current := r.config.Cache.Current()
	provider := control.FindProvider(r.config.Cache.State(), name)
	if !current {
		r.leaveUnchecked(ctx, provider, d)
		r.leaveSigned(ctx, provider, d)
		return errStale
	}
	if provider == nil {
		return errUnknownProvider
	}
	return r.takeFrom(ctx, provider, d, read)
}

// takeFrom needs settings that are current.
func (r *Receiver) takeFrom(
	ctx context.Context, provider *apiv1.Provider, d delivery, read func(*apiv1.Provider) (*signal, error),
) error {
	result := "ignored"
	s, err := read(provider)
	if errors.Is(err, errNoKeys) {
		r.leaveUnchecked(ctx, provider, d)
	} else if err == nil && s.kind != "" {
		s.deliveryKeys = [][]byte{d.key(provider), s.signedKey(provider)}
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
	r.events.WithLabelValues(provider.Name, result).Inc()
	return err
}

// comesAgain says whether the provider is asked to repeat a delivery that ends with the error.
func comesAgain(err error) bool {
	_, refused := errors.AsType[*refusal](err)
	return err != nil && !refused
}

func tokenName(p *apiv1.Provider, id string) []byte { return fmt.Appendf(nil, "%q %q", p.Issuer, id) }

// keeperOf returns the shard that remembers the signals with a token's digest.
func keeperOf(m *topology.Map, token []byte) *topology.Group {
	return m.Shard(ident.SlotOf(string(token)))
}

// digests name the token, and the token with what it says, since a provider may use a jti twice.
// Only labelled changes with the provider's settings, and said is apart for each provider of an issuer.
func (s *signal) digests(p *apiv1.Provider) (token, labelled, said [sha256.Size]byte) {
	text := tokenName(p, s.id)
	token, said = sha256.Sum256(text), sha256.Sum256(fmt.Appendf(nil, "said to %q %s %s", p.Name, text, s.said))
	for _, l := range s.labels {
		text = fmt.Appendf(text, " %q %q %q", l.Name, l.Value, l.Unless)
	}
	return token, sha256.Sum256(text), said
}

func (r *Receiver) revoke(ctx context.Context, provider *apiv1.Provider, s *signal) (result string, err error) {
	token, labelled, said := s.digests(provider)
	bound := boundKey(said)
	// A bearer token's sender may spell the subject in many ways, and may name another until the token is claimed.
	if s.bearer {
		bound = boundKey(labelled)
	}
	defer func() {
		if comesAgain(err) {
			r.debts.incur(ctx, debt{Key: bound})
		}
	}()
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
		caller: r.config.Caller, debts: r.debts, signal: s, actor: actorOf(provider),
		digest: labelled[:], labelled: labelled[:], token: token[:], boundKey: bound,
		keeper: &relay.Call{To: keeperOf(m, token[:]), Urgent: true},
	}
	if !s.bearer { // A bearer token's claim refuses other labels.
		c.digest = said[:]
	}
	if err = c.begin(ctx); errors.Is(err, errReused) {
		return "", err
	}
	if err == nil && !s.bearer {
		err = r.findUnchecked(ctx, provider, c)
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
	for _, digest := range c.digests() {
		if err == nil {
			_, err = relay.Ask(ctx, c.caller, &pb.SignalDone{Digest: digest}, c.keeper)
		}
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
