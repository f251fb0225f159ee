package main

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/reason"
)

// rotation is one change of the token, signing and TLS keys, as docs/operating.md has it.
type rotation struct {
	// done is closed once every old key is retired.
	done chan struct{}

	mu    sync.Mutex
	steps int32
	times rotationRecord
}

// rotationRecord has never for what has not happened.
type rotationRecord struct {
	// useSent and retireSent are the starts of those steps for tokens, and retired the end of the second.
	useSent, retireSent, retired instant
	// oldSigners has the ids of the first signing keys.
	oldSigners []string
	// finished is when all three kinds were retired.
	finished instant
}

var noRotation = rotationRecord{useSent: never, retireSent: never, retired: never, finished: never}

func (r *rotation) locked(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	do()
}

func (r *rotation) record() rotationRecord {
	times := noRotation
	if r != nil {
		r.locked(func() { times = r.times })
	}
	return times
}

func (r *rotation) stepsTaken() (steps int32) {
	if r != nil {
		r.locked(func() { steps = r.steps })
	}
	return steps
}

// mayRefuse reports whether a token that was made after one time may be refused at another.
func (r rotationRecord) mayRefuse(madeAfter, at instant) bool {
	return madeAfter < r.retired && at > r.retireSent
}

// newKeys restarts a tier's nodes in turn, which each tier does after each step.
var newKeys = faultKind{name: "a rolling restart with new keys", strike: func(b *blow) error {
	for _, b.victim = range b.tier.members() {
		restart := b.restart
		if !b.random.oneIn(4) {
			restart = func() error { return b.down(0, b.victim) }
		}
		if err := restart(); err != nil {
			return err
		}
		b.awaitReady(b.ctx, b.tier.members())
	}
	return nil
}}

// rotate repeats each step until the cluster takes it, which is when every node runs with the last one's keys.
func (s *site) rotate(ctx context.Context) error {
	r := s.rotation
	defer close(r.done)
	var first trust
	if err := readJSON(s.cluster.File.TrustFile, &first); err != nil {
		return err
	}
	// The three add steps share one restart, and every other step has its own.
	for _, step := range []string{"add", "use", "retire"} {
		for _, kind := range []string{"token", "signing", "tls"} {
			began := now()
			if kind == "token" && step == "use" {
				r.locked(func() { r.times.useSent = began })
			} else if kind == "token" && step == "retire" {
				r.locked(func() { r.times.retireSent = began })
			}
			s.persist(ctx, "rotate "+kind+" "+step, func() (bool, error) {
				_, err := s.command(ctx, "rotate", kind, step)
				return err == nil, err
			})
			s.count(rotationCount, 1)
			if kind == "token" && step == "retire" {
				r.locked(func() { r.times.retired = now() })
			}
			if step != "add" || kind == "tls" {
				r.locked(func() { r.steps++ })
			}
		}
	}
	r.locked(func() {
		r.times.finished = now()
		for _, key := range first.Keys {
			r.times.oldSigners = append(r.times.oldSigners, key.ID)
		}
	})
	return nil
}

// keyLease is how long a node that has not confirmed a change may go by the keys that it had.
const keyLease = 10 * time.Second

type apiKey struct{ name, secret string }

// createKey returns once every node honours the key, or has stopped going by older keys.
func (s *site) createKey(ctx context.Context, name, role string) apiKey {
	random := make([]byte, 32)
	rand.Read(random)
	request := &apiv1.CreateKeyRequest{Name: name, Roles: []string{role}, Secret: "rfk_" + hex.EncodeToString(random)}
	s.changeKey(ctx, name, func(c apiv1.ClusterClient) (*apiv1.KeyChange, error) { return c.CreateKey(ctx, request) })
	return apiKey{name, request.Secret}
}

func (s *site) revokeKey(ctx context.Context, key apiKey) {
	request := &apiv1.RevokeKeyRequest{Name: key.name}
	s.changeKey(ctx, key.name, func(c apiv1.ClusterClient) (*apiv1.KeyChange, error) { return c.RevokeKey(ctx, request) })
}

// changeKey repeats a change until every node has confirmed it, or the others' keys have run out.
func (s *site) changeKey(ctx context.Context, name string, change func(apiv1.ClusterClient) (*apiv1.KeyChange, error)) {
	first := never
	s.persist(ctx, "changing the key "+name, func() (bool, error) {
		reply, err := change(s.clients[0].Cluster(client.Options{Timeout: callTimeout}))
		if err == nil {
			first = min(first, now())
		}
		return err == nil && (len(reply.Unconfirmed) == 0 || now() > first+instant(keyLease)), err
	})
}

func (s *adapterStory) createAs(ctx context.Context, issuer apiKey, suffix string) *epoch {
	request := &apiv1.CreateRootRequest{
		Root: s.name + "/" + suffix, Services: s.services, Labels: map[string]string{"story": s.name},
	}
	e := s.newEpoch(ctx, request.Root, 1, func() (*apiv1.RootGrant, error) {
		grant := &apiv1.RootGrant{}
		return grant, s.askWithKey(ctx, issuer.secret, "CreateRoot", request, grant)
	})
	e.issuer = issuer.name
	return e
}

func (s *adapterStory) rebindAs(ctx context.Context, issuer apiKey, c *carrier, to *epoch) {
	s.insist(ctx, issuer.name+" rebinding "+c.id, func() error {
		sent, reply := now(), &apiv1.RebindResponse{}
		err := s.askWithKey(ctx, issuer.secret, "Rebind", rebindRequest(c, to), reply)
		s.noteRebind([]*carrier{c}, to, sent, reply, err)
		return err
	})
}

func rebindRequest(c *carrier, to *epoch) *apiv1.RebindRequest {
	return &apiv1.RebindRequest{Carriers: []string{c.id}, ToRoot: to.root, ToEpoch: to.number}
}

// tryRoot has a key ask for a root that it has no right to, and move carriers between that and the other.
func (s *adapterStory) tryRoot(ctx context.Context, key apiKey, e, other *epoch, breaks check, want reason.Reason) {
	note := func(what string, err error) {
		what = key.name + ": " + what + " " + e.String()
		s.locked(func() {
			s.refusals = append(s.refusals, refusal{breaks, what, want, reason.Of(err), e.cutSent != never})
		})
	}
	create := &apiv1.CreateRootRequest{Root: e.root, Services: s.services, Labels: map[string]string{"story": s.name}}
	note("CreateRoot of", s.askWithKey(ctx, key.secret, "CreateRoot", create, &apiv1.RootGrant{}))
	next := &apiv1.ReauthorizeRequest{Root: e.root, AfterEpoch: e.number}
	note("Reauthorize after", s.askWithKey(ctx, key.secret, "Reauthorize", next, &apiv1.RootGrant{}))
	for from, to := range map[*epoch]*epoch{e: other, other: e} {
		// The first has every service.
		if born := s.bornUnder(from); len(born) > 0 && slices.Equal(born[0].origin.services, s.services) {
			err := s.askWithKey(ctx, key.secret, "Rebind", rebindRequest(born[0], to), &apiv1.RebindResponse{})
			note("Rebind of "+born[0].id+" into or out of", err)
		}
	}
}
