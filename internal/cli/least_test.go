package cli_test

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
)

func TestLeastAuthority(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Shards: 2, Colocate: true}, aScopedCarrier, aLimitedRevoker,
		aLimitedRevokerThatMayReadAll, aLimitedKeysPageTokens, aKeyRevokedWhileItsCallsWait, anotherIssuersEarlierEpoch)
}

func aScopedCarrier(s *shift) {
	spawn := func(parent, name string, allow ...string) *job {
		arguments := []string{"spawn", name, "--service", "payments", "--token", parent}
		for _, pattern := range allow {
			arguments = append(arguments, "--allow", pattern)
		}
		return s.run(arguments...)
	}
	scoped := spawn(s.labelled("scoped", "team=s"), "reader", "tool:read_*", "GET /v1/*").ends(0)
	spawn(scoped, "narrower", "get /v1/mail").ends(0)
	spawn(scoped, "wider", "tool:*").ends(1, "FORBIDDEN", "wider than the parent's")
	spawn(scoped, "slip", "tool:read_a,tool:read_b").ends(1, "comma")
	// An unset variable must not give a carrier with no scope.
	spawn(scoped, "unset", "").ends(1, "pattern")
	// A slow node can leave an attempt unanswered, and the client then cannot vouch for the refusal of the next.
	localtest.Eventually(s, func() error {
		_, err := s.api.Commit(s.Context(), "payments", &apiv1.CommitRequest{Token: scoped, Key: "k"})
		if reason.Of(err) == reason.OutcomeUnknown {
			return err
		}
		s.want(err, reason.Forbidden)
		return nil
	})
	s.run("revoke", scoped, "--reason", "it leaked", "--yes").ends(0)
}

func aLimitedRevoker(s *shift) {
	key := s.run("key", "create", "tenant", "--role", "issuer,revoker:tenant").ends(0)
	asTenant := func(arguments ...string) *job { return s.run(append(arguments, "--key", key)...) }
	asTenant("root", "create", "mine", "--service", "payments", "--label", "team=l").ends(0)
	s.labelled("not mine", "team=l")
	asTenant("revoke", "not mine", "--reason", "x", "--yes").ends(1, "limited to the roots of tenant")
	asTenant("suspend", "--label", "team=l", "--reason", "x").ends(0)
	asTenant("resume", "mine").ends(0)
	asTenant("revoke", "--label", "team=l", "--reason", "x", "--yes").ends(0, "acknowledged")
	asTenant("root", "show", "mine").ends(0, "acknowledged")
	s.run("root", "show", "not mine").ends(0, `state +live`)
}

// newKey returns the key's secret, and a client that has it.
func (s *shift) newKey(name, roles string) (string, *client.Client) {
	s.Helper()
	file := *s.cluster.File
	file.OperatorKey = s.run("key", "create", name, "--role", roles).ends(0)
	return file.OperatorKey, localtest.Connect(s, &file)
}

func aLimitedRevokerThatMayReadAll(s *shift) {
	key, _ := s.newKey("on-call", "issuer,revoker:on-call,auditor")
	var own, others []string
	for i := range 6 {
		own, others = append(own, fmt.Sprint("own-", i)), append(others, fmt.Sprint("other-", i))
		s.run("root", "create", own[i], "--service", "crm", "--label", "env=prod", "--key", key).ends(0)
		s.labelled(others[i], "env=prod")
	}
	s.revoke(append(own, others[0], "--key", key)...).ends(1, "FORBIDDEN", "nothing was revoked")
	s.are("live", own...)
	s.run("suspend", "--label", "env=prod", "--reason", "x", "--key", key).ends(0, "6 of 6 suspended")
	s.revoke("--label", "env=prod", "--key", key).ends(0, "6 of 6 acknowledged")
	s.are("acknowledged", own...)
	s.are("live", others...)
}

func anotherIssuersEarlierEpoch(s *shift) {
	former, formerAPI := s.newKey("former", "issuer")
	next, _ := s.newKey("next", "issuer:former")
	key, limited := s.newKey("next-on-call", "revoker:next")
	permits := map[string]string{}
	for _, root := range []string{"settled", "forced"} {
		token := localtest.Carrier(s, formerAPI, root, "crm")
		permits[root] = s.run("permit", "admit", "crm", "key", "--holder", "h", "--token", token).ends(0)
		s.revoke(root, "--wait", "0s").ends(3)
		s.run("root", "reauthorize", root, "--after-epoch", "1", "--key", next).ends(0)
		s.revoke(root, "--afresh", "--key", key).ends(3, "under "+root+"/1, an earlier epoch")
	}
	s.run("permit", "settle", permits["settled"], "--outcome", "committed", "--note", "seen").ends(0)
	s.run("permit", "abandon", permits["forced"], "--note", "unknown", "--yes").ends(0)
	s.revoke("settled", "--epoch", "1").ends(0)
	s.revoke("forced", "--epoch", "1").ends(3, "forced")
	s.run("revocation", "settled", "--key", key).ends(0)
	s.run("revocation", "forced").ends(3, "under forced/1, an earlier epoch")
	s.run("revocation", "forced", "--epoch", "2").ends(0)

	// The key learns the state and no more, and only of a root that it may read.
	request := &apiv1.ListRootsRequest{Before: []*apiv1.RootEpoch{{Root: "forced", Epoch: 2}}}
	page, err := limited.ListRoots(s.Context(), request)
	state := &apiv1.Revocation{Root: "forced", Epoch: 1, State: "forced", Forced: true}
	want := &apiv1.ListRootsResponse{Roots: []*apiv1.Root{{Root: "forced", Epoch: 1, Revocation: state}}}
	if !proto.Equal(page, want) {
		s.Fatalf("it is told %v (%v)", page, err)
	}
	s.run("root", "reauthorize", "forced", "--after-epoch", "2", "--key", former).ends(0)
	request.Before[0].Epoch = 3
	_, err = limited.ListRoots(s.Context(), request)
	s.want(err, reason.Forbidden)
}

func aLimitedKeysPageTokens(s *shift) {
	key, limited := s.newKey("curious", "issuer,revoker:curious")
	labels := map[string]string{"list": "long"}
	for i := range 200 {
		request := &apiv1.CreateRootRequest{Root: fmt.Sprint("foreign-", i), Services: []string{"crm"}, Labels: labels}
		_, err := s.api.CreateRoot(s.Context(), request)
		s.must(err)
	}
	for i := range 3 {
		s.run("root", "create", fmt.Sprint(i), "--service", "crm", "--label", "list=long", "--key", key).ends(0)
	}
	seen := 0
	for request := (&apiv1.ListRootsRequest{Labels: labels, PageSize: 1}); ; {
		page, err := limited.ListRoots(s.Context(), request)
		s.must(err)
		raw, err := base64.RawURLEncoding.DecodeString(page.NextPageToken)
		if err != nil || bytes.Contains(raw, []byte("foreign-")) {
			s.Fatalf("the page token is %q (%v)", raw, err)
		}
		if seen, request.PageToken = seen+len(page.Roots), page.NextPageToken; request.PageToken == "" {
			break
		}
	}
	if seen != 3 {
		s.Fatalf("it saw %d of its 3 roots", seen)
	}
}

func aKeyRevokedWhileItsCallsWait(s *shift) {
	_, contractor := s.newKey("contractor", "revoker")
	permit := s.permit("watched")
	s.roots("over")
	s.revoke("over").ends(0)
	revoked, streamed, opened := make(chan error, 1), make(chan error, 1), make(chan struct{})
	roots := []*apiv1.RootEpoch{{Root: "watched", Epoch: 1}, {Root: "over", Epoch: 1}}
	go func() {
		_, err := contractor.Revoke(s.Context(), &apiv1.RevokeRequest{Roots: roots, WaitMs: new(uint32(300_000))})
		revoked <- err
	}()
	localtest.Eventually(s, func() error {
		_, err := s.api.GetCertificate(s.Context(), roots[0])
		return err
	})
	go func() {
		streamed <- contractor.Certificates(s.Context(), roots, func(c *apiv1.StreamedCertificate) error {
			if c.Root == "watched" {
				return errors.New("a revoked key got a certificate")
			}
			close(opened)
			return nil
		})
	}()
	<-opened
	s.run("key", "revoke", "contractor").ends(0)
	s.run("permit", "settle", permit, "--outcome", "committed", "--as-holder").ends(0)
	s.want(<-streamed, reason.Unauthenticated)
	s.want(<-revoked, reason.OutcomeUnknown)
}

func TestALimitedRevokerWhileTheStoreIsDown(t *testing.T) {
	t.Parallel()
	store := t.TempDir() + "/archive"
	onShift(t, local.Spec{Colocate: true, Shards: 1, Archive: store, ArchiveAfter: time.Second}, func(s *shift) {
		key, limited := s.newKey("tenant", "issuer,revoker:tenant")
		for _, root := range []string{"first", "again", "ended", "listed"} {
			s.run("root", "create", root, "--service", "crm", "--label", "is="+root+",env=prod", "--key", key).ends(0)
		}
		s.labelled("foreign", "env=prod")
		s.revoke("again", "ended", "foreign").ends(0)
		s.run("root", "reauthorize", "again", "foreign", "--yes").ends(0)
		for _, root := range []string{"again", "ended", "foreign"} {
			localtest.Eventually(s, func() error {
				roots := []*apiv1.RootEpoch{{Root: root, Epoch: 1}, {Root: "first"}}
				states, err := s.api.Revoke(s.Context(), &apiv1.RevokeRequest{Roots: roots, DryRun: true})
				if err == nil && !slices.ContainsFunc(states.Revocations, (*apiv1.Revocation).GetBrief) {
					return errors.New("it is not archived yet")
				}
				return err
			})
		}
		s.loseStore(store)

		s.revoke("ended", "listed", "--key", key).ends(0, "2 of 2 acknowledged")
		_, err := limited.Suspend(s.Context(), &apiv1.SuspendRequest{Labels: map[string]string{"env": "prod"}})
		s.must(err)
		s.revoke("--label", "env=prod", "--key", key).ends(0, "2 of 2 acknowledged")
		s.run("root", "list", "--state", "live").ends(0, `\AROOT.*\nforeign +2 +live.*\n\z`)
	})
}
