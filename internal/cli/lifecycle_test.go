package cli_test

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
)

func TestPausingEndingAndBlocking(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Shards: 2, Colocate: true},
		aPause, twoKeysPause, aResumeAtANewService, aPauseThatWaits, aRunThatEnds, aBlock, repeatedCalls)
}

func (s *shift) labelled(root, label string) string {
	s.Helper()
	return s.run("root", "create", root, "--service", "payments,crm", "--label", label).ends(0)
}

func (s *shift) want(err error, want reason.Reason) {
	s.Helper()
	if reason.Of(err) != want {
		s.Fatalf("got %v, want %q", err, string(want))
	}
}

func aPause(s *shift) {
	root := s.labelled("paused", "team=a")
	s.labelled("paused too", "team=a")
	token := s.run("spawn", "payer", "--service", "payments", "--token", root).ends(0)
	s.pay(token, "before")
	s.run("suspend", "paused").ends(1, "--reason is empty")
	s.run("suspend", "paused", "nobody", "--reason", "x").ends(1, "nobody")
	s.run("suspend", "--label", "team=z", "--reason", "x").ends(1, "nothing was suspended")
	s.run("suspend", "--label", "team=a", "--reason", "odd refunds").ends(0, `paused/1 is suspended \(suspension 1\)`)
	s.run("root", "show", "paused").ends(0, `state +suspended`, "odd refunds")
	s.run("root", "list", "--label", "team=a").ends(0, `paused too +1 +suspended`)
	_, err := s.api.Commit(s.Context(), "payments", &apiv1.CommitRequest{Token: token, Key: "during"})
	s.want(err, reason.Suspended)
	s.pay(token, "before")
	s.run("spawn", "new", "--service", "payments", "--token", root).ends(1, "SUSPENDED")
	s.run("root", "finish", "--token", root).ends(1, "SUSPENDED")

	s.run("suspend", "paused", "--reason", "a second look").ends(0, "suspension 2")
	s.run("resume", "paused", "--suspension", "1").ends(1, "stay suspended")
	s.run("revoke", "paused too", "--reason", "it was this one", "--yes").ends(0)
	s.run("resume", "paused too").ends(1, "REVOKED")
	s.run("suspend", "paused too", "--reason", "x").ends(0, "was revoked already")
	s.run("resume", "--label", "team=a").ends(0, "paused/1 is live")
	s.pay(token, "during")
	s.run("resume", "--label", "team=a").ends(1, "no suspended root")
	s.run("audit").ends(0, "suspend .*a second look", "resume .*suspension 2")
}

func twoKeysPause(s *shift) {
	security := s.run("key", "create", "security", "--role", "revoker").ends(0)
	token := s.run("spawn", "payer", "--service", "payments", "--token", s.labelled("suspect", "team=b")).ends(0)
	s.labelled("bystander", "team=b")
	s.run("suspend", "suspect", "--reason", "a leak", "--key", security).ends(0)
	s.run("suspend", "--label", "team=b", "--reason", "a deploy").ends(0)
	s.run("root", "show", "suspect").ends(0, "by security", "a leak", "a deploy")
	s.run("resume", "--label", "team=b").ends(1, "1 of 2 epochs stay suspended", `suspension 1 by security: "a leak"`)
	s.run("root", "show", "bystander").ends(0, `state +live`)
	s.run("resume", "suspect").ends(1, "by security")
	_, err := s.api.Commit(s.Context(), "payments", &apiv1.CommitRequest{Token: token, Key: "during"})
	s.want(err, reason.Suspended)

	s.run("suspend", "suspect", "--reason", "another deploy").ends(0)
	s.run("resume", "suspect", "--key", security).ends(1, "another deploy")
	s.run("suspend", "suspect", "--reason", "a leak", "--key", security).ends(0)
	s.run("resume", "suspect", "--suspended-by=").ends(1, "not empty")
	s.run("resume", "suspect", "--suspension", "0").ends(1, "counts from 1")
	s.run("resume", "suspect", "--suspension", "3", "--suspended-by", "security").ends(1, "not both")
	s.run("resume", "suspect", "--suspension", "3", "--key", security).ends(1, "suspension 4 by security")
	s.run("resume", "--label", "team=b", "--suspended-by", "security").ends(0, "suspect/1 is live")
	s.pay(token, "during")
}

func aResumeAtANewService(s *shift) {
	root := s.labelled("growing", "team=c")
	s.run("suspend", "growing", "--reason", "x").ends(0)
	s.run("resume", "growing").ends(0)
	s.run("spawn", "payer", "--service", "payments", "--token", root).ends(0)
	s.run("resume", "growing").ends(0, "is live")
}

func aPauseThatWaits(s *shift) {
	permit := s.permit("calling")
	s.run("suspend", "calling", "--reason", "x", "--wait", "1s").ends(3, "PENDING", "permit .* at crm")
	s.run("permit", "abandon", permit, "--note", "nobody knows", "--yes").ends(0)
	s.run("suspend", "calling", "--reason", "x").ends(3, "FORCED")
	s.run("resume", "calling").ends(0)
}

func aRunThatEnds(s *shift) {
	s.run("root", "create", "mortal", "--service", "crm", "--ttl", "0s").ends(1, "from 1ms")
	root := s.run("root", "create", "mortal", "--service", "crm", "--ttl", "1h").ends(0)
	s.run("root", "create", "mortal", "--service", "crm", "--ttl", "2h").ends(1, "KEY_REUSED")
	child := s.run("spawn", "child", "--service", "crm", "--token", root).ends(0)
	s.run("root", "show", "mortal").ends(0, "expires +2")
	s.run("root", "renew", "mortal", "--ttl", "50ms").ends(0, "mortal/1 expires at")
	localtest.Eventually(s, func() error {
		_, err := s.api.SignIndex(s.Context(),
			&apiv1.SignIndexRequest{Roots: []*apiv1.RootEpoch{{Root: "mortal", Epoch: 1}}})
		return err
	})
	s.run("root", "renew", "mortal").ends(1, "REVOKED")
	s.write("expired.json", s.run("certificate", "mortal", "--json").ends(0))
	s.verify("expired.json").ends(0, "expired")

	root = s.run("root", "reauthorize", "mortal", "--after-epoch", "1").ends(0)
	s.run("root", "finish", "--token", child).ends(1, "FORBIDDEN")
	s.run("root", "finish", "--token", root).ends(0, "mortal/2 is acknowledged")
	s.run("revoke", "mortal", "--reason", "it was stolen", "--yes").ends(0)
	s.run("root", "show", "mortal").ends(0, "reason +finished")
	s.run("incident", "list").ends(0, "it was stolen")

	s.roots("immortal")
	s.run("root", "renew", "immortal").ends(1, "never expires")
}

func aBlock(s *shift) {
	s.labelled("ada's", "user=ada")
	s.run("revoke", "ada's", "--block", "--reason", "x", "--yes").ends(1, "--label alone")
	s.run("revoke", "--label", "user=bo", "--block", "--dry-run").ends(0)
	s.labelled("bo's", "user=bo")
	s.run("revoke", "--label", "user=ada", "--block", "--reason", "she has left", "--yes").ends(0, "Blocked user=ada")
	s.are("acknowledged", "ada's")
	s.run("revoke", "--label", "user=ada", "--label", "env=prod", "--block", "--reason", "ahead", "--yes").ends(0)
	s.run("blocks").ends(0, "user=ada .*she has left", "ahead")
	for _, root := range numbered(8) {
		s.run("root", "create", root, "--service", "crm", "--label", "user=ada", "--label", "a=b").ends(1, "FORBIDDEN")
	}
	s.run("root", "reauthorize", "ada's", "--after-epoch", "1").ends(1, "FORBIDDEN")
	s.run("unblock", "--label", "user=adda").ends(1, "NOT_FOUND")
	s.run("unblock", "--label", "user=ada", "--label", "env=prod").ends(0, "still refused by the block of user=ada")
	s.run("unblock", "--label", "user=ada").ends(0)
	s.run("root", "reauthorize", "ada's", "--after-epoch", "1").ends(0)
}

// Each request is sent again after its opposite, as a late retry would be.
func repeatedCalls(s *shift) {
	labels := map[string]string{"user": "cy"}
	block := &apiv1.RevokeRequest{Labels: labels, Block: true}
	_, err := s.api.Revoke(s.Context(), block)
	s.must(err)
	s.run("unblock", "--label", "user=cy").ends(0)
	s.labelled("cy's", "user=cy")
	_, err = s.api.Revoke(s.Context(), block)
	s.must(err)
	s.are("live", "cy's")
	s.labelled("cy's next", "user=cy")

	suspend := &apiv1.SuspendRequest{Roots: []*apiv1.RootEpoch{{Root: "cy's", Epoch: 1}}}
	_, err = s.api.Suspend(s.Context(), suspend)
	s.must(err)
	resume := &apiv1.ResumeRequest{Roots: suspend.Roots}
	_, err = s.api.Resume(s.Context(), resume)
	s.must(err)
	_, err = s.api.Suspend(s.Context(), suspend)
	s.want(err, reason.Overruled)
	s.run("root", "show", "cy's").ends(0, `state +live`)
	s.run("suspend", "cy's", "--reason", "second").ends(0)
	_, err = s.api.Resume(s.Context(), resume)
	s.want(err, reason.Overruled)
	s.run("root", "show", "cy's").ends(0, `state +suspended`)
}
