package main

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/reason"
)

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
	s.changeKey(ctx, key.name,
		func(c apiv1.ClusterClient) (*apiv1.KeyChange, error) { return c.RevokeKey(ctx, request) })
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
