package cli_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
)

func TestSettlingAndDeclaring(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Colocate: true, Shards: 1}, aPersonSettles, anUnknownIsAmended, aDeclarationEndsARevoke,
		aGuardsPermitIsNotTheOperators, aListEndsACallAndItsHolds)
}

// keyFor returns the secret of a new key, which is named after its role.
func (s *shift) keyFor(role string) string {
	s.Helper()
	request := &apiv1.CreateKeyRequest{Name: "the-" + role, Roles: []string{role}}
	made, err := s.api.Cluster(client.Options{}).CreateKey(s.Context(), request)
	s.must(err)
	return made.Secret
}

func aPersonSettles(s *shift) {
	token, revoker := localtest.Carrier(s, s.api, "word", "crm"), s.keyFor("revoker")
	live, stopped := s.admit(token, "live"), s.admit(token, "stopped")
	settle := func(attempt string, more ...string) *job {
		return s.run(append([]string{"permit", "settle", attempt, "--key", revoker}, more...)...)
	}
	settle(live.AttemptId, "--outcome", "committed").ends(1, "--note is missing")
	settle(live.AttemptId, "--outcome", "committed", "--note", " ").ends(1, "note is empty")
	settle(live.AttemptId, "--outcome", "abandoned", "--note", "why").ends(1, "use committed, failed or unknown")
	settle(live.AttemptId+"0", "--outcome", "committed", "--note", "why").ends(1, "nothing was changed")
	settle("mail.0-1", "--outcome", "committed", "--note", "why").ends(1, "neither a permit nor")
	s.run("permit", "settle", live.AttemptId, "--outcome", "committed", "--note", "why", "--key", s.keyFor("auditor")).
		ends(1, "FORBIDDEN")

	s.run("permit", "check", live.Permit).ends(0)
	settle(live.AttemptId, "--outcome", "failed", "--note", "a guess").ends(1, "may be alive")
	settle(live.AttemptId, "--outcome", "committed", "--note", "in the log").ends(0, "word of +the-revoker",
		"in the log")
	settle(live.Permit, "--outcome", "failed", "--note", "too late").ends(3, "outcome +committed")

	s.run("permit", "settle", stopped.Permit, "--outcome", "open", "--as-holder").ends(0)
	s.run("permit", "check", stopped.Permit).ends(3)
	settle(stopped.AttemptId, "--outcome", "failed", "--note", "never arrived").ends(0, "outcome +failed")
	s.run("audit", "--action", "settle").
		ends(0, "the-revoker.*"+live.AttemptId+".*committed: in the log", "failed: never arrived")
	s.run("ledger", "export", "word").ends(0, `"settledBy": ?"the-revoker"`, `"note": ?"in the log"`)
}

func aListEndsACallAndItsHolds(s *shift) {
	token, sink := localtest.Carrier(s, s.api, "listed", "crm"), s.api.Sink("crm", client.Options{})
	call, digest := s.admit(token, "call"), sha256.Sum256(nil)
	settle := []string{"permit", "settle", "--outcome", "committed", "--note", "its machine is gone"}
	// So many are sent at once, so one is refused before the call is sent.
	for n := range 16 {
		hold, err := sink.Admit(s.Context(), &apiv1.AdmitRequest{
			Token: token, Key: fmt.Sprint(n), Holder: "gateway", PayloadDigest: digest[:],
			Voidable: true, VoidScope: "mcp/helpers",
		})
		s.must(err)
		settle = append(settle, hold.AttemptId)
	}
	s.run(settle...).ends(1, "INVALID")
	s.run(append(settle, call.AttemptId)...).ends(0, `(?s) 0 +committed.* 15 +committed.* call +committed`)
}

func aGuardsPermitIsNotTheOperators(s *shift) {
	effects := guard.New(s.api.Sink("crm", client.Options{}), slog.New(slog.DiscardHandler))
	defer effects.Close(s.Context())
	effect := guard.Effect{Token: localtest.Carrier(s, s.api, "guarded", "crm"), Key: "k"}
	acting, finish, done := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	go func() {
		_, err := effects.Do(s.Context(), effect,
			guard.Func(func(context.Context, guard.Attempt, []byte) (guard.Result, error) {
				close(acting)
				<-finish
				return guard.Result{}, nil
			}))
		done <- err
	}()
	<-acting
	func() {
		defer close(finish)
		var open struct{ Permit string }
		s.decode(s.run("permit", "list", "--root", "guarded", "--json").ends(0), &open)
		for _, outcome := range []string{"failed", "committed", "not_processed", "open"} {
			s.run("permit", "settle", open.Permit, "--outcome", outcome, "--as-holder").ends(1, "guard holds", "--note")
		}
		request := &apiv1.SettleRequest{Permit: open.Permit, Outcome: "failed"}
		_, err := s.api.Sink("crm", client.Options{}).Settle(s.Context(), request)
		if reason.Of(err) != reason.Forbidden {
			s.Errorf("the API's answer to a listed permit is %v", err)
		}
		s.run("revoke", "guarded", "--reason", "leak", "--yes", "--wait", "0s").ends(3)
	}()
	s.must(<-done)
	s.run("revoke", "guarded", "--reason", "leak", "--yes").ends(0)
	s.run("certificate", "guarded").ends(0, "accepted-before-cut, 1 effect")
}

func anUnknownIsAmended(s *shift) {
	token := localtest.Carrier(s, s.api, "lost", "crm")
	for key, outcome := range map[string]string{"lost": "unknown", "done": "committed"} {
		s.run(
			"permit", "settle", s.admit(token, key).Permit, "--outcome", outcome, "--upstream-finished", "--as-holder").
			ends(0)
	}
	amend := func(key, outcome string) *job {
		return s.run("permit", "amend", "crm", "lost/1/1", key, "--outcome", outcome, "--note", "not in the log")
	}
	amend("done", "failed").ends(1, "only such an effect")
	amend("never sent", "failed").ends(1, "only such an effect")
	amend("lost", "unknown").ends(1, "use committed or failed")
	first := amend("lost", "failed").ends(0, "outcome +failed", "amends +crm.0-")
	if again := amend("lost", "failed").ends(0); again != first {
		s.Errorf("a repeat got %q, and the first %q", again, first)
	}
	amend("lost", "committed").ends(1, "to failed already")
	s.run("permit", "admit", "crm", "lost", "--holder", "another", "--token", token).ends(3, "outcome +unknown")
	s.run("audit", "--action", "amend").ends(0, "failed: not in the log")
}

func aDeclarationEndsARevoke(s *shift) {
	token, sink := localtest.Carrier(s, s.api, "held", "crm"), s.api.Sink("crm", client.Options{})
	digest := sha256.Sum256(nil)
	admit := func(key, holder string) (*apiv1.AdmitResponse, error) {
		return sink.Admit(s.Context(), &apiv1.AdmitRequest{
			Token: token, Key: key, Holder: holder, PayloadDigest: digest[:], Read: key == "read",
		})
	}
	for key, report := range map[string]*apiv1.SettleRequest{
		"error":  {Declaration: "final-status=500"},
		"queued": {Declaration: "final-status=202", Result: []byte("job 7")},
		"read":   {}, "timeout": {},
	} {
		admitted, err := admit(key, "first")
		s.must(err)
		report.Permit, report.Outcome = admitted.Permit, "open"
		if key == "error" {
			// A holder's word does not make a declaration.
			report.Outcome, report.UpstreamFinished = "unknown", true
		}
		settled, err := sink.Settle(s.Context(), report)
		s.must(err)
		if settled.Receipt.Outcome != "open" {
			s.Errorf("with nothing declared, %s was settled as %v", key, settled.Receipt)
		}
	}
	if again, err := admit("queued", "second"); again.GetReceipt().GetOutcome() != "open" ||
		string(again.Receipt.Result) != "job 7" {
		s.Errorf("the key of a 202 got %v, %v", again, err)
	}
	_, err := s.api.Revoke(s.Context(), &apiv1.RevokeRequest{
		Roots: []*apiv1.RootEpoch{{Root: "held", Epoch: 1}}, WaitMs: new(uint32(0)),
	})
	if reason.Of(err) != reason.Pending {
		s.Fatalf("the revoke got %v", err)
	}
	waitsFor := func(want ...string) {
		localtest.Eventually(s, func() error {
			state, err := s.api.GetRevocation(s.Context(), &apiv1.RootEpoch{Root: "held"})
			var got []string
			for _, wait := range state.GetWaitingOn() {
				got = append(got, wait.WouldEnd)
			}
			slices.Sort(got)
			if err != nil || !slices.Equal(got, want) {
				return fmt.Errorf("%q would end the revoke (%w), want %q", got, err, want)
			}
			return nil
		})
	}
	waitsFor("final-status=202", "final-status=500", "finished-within", "reads-have-no-effects")
	s.run("revocation", "held").ends(3, `(?s)service set .*--job-url.*service declare`)
	s.run("service", "set", "crm", "--timeout", "1m").ends(1, "crm is not a reverse proxy")
	s.run("service", "set", "crm", "--timeout", "60").ends(1, "with its unit")
	s.run("service", "declare", "payments", "--final-status", "500").ends(1, "an atomic service")
	s.run("service", "declare", "crm", "--final-status", "200").ends(1, "200 is not a status that")
	s.run("service", "declare", "crm").ends(0, "crm: nothing", "--finished-within 30s +a timeout")
	s.run("service", "declare", "crm", "--final-status", "500,202").ends(0, "final-status=202, final-status=500")
	waitsFor("finished-within", "reads-have-no-effects")
	s.run("service", "declare", "crm", "--reads-have-no-effects").ends(0, "final-status=500, reads-have-no-effects")
	waitsFor("finished-within")
	s.run("service", "declare", "crm", "--finished-within", "50ms", "--replace").ends(0, `crm: finished-within=50ms\.`)
	waitsFor()
	s.run("revoke", "held", "--reason", "test", "--yes").ends(0)

	rows := map[string]string{}
	for row, err := range s.api.Acceptances(s.Context(), &apiv1.RootEpoch{Root: "held", Epoch: 1}) {
		s.must(err)
		rows[row.Key] = row.Outcome + " " + row.Declaration
	}
	if want := map[string]string{
		"error": "unknown final-status=500", "queued": "committed final-status=202",
		"read": "read reads-have-no-effects", "timeout": "unknown finished-within=50ms",
	}; !maps.Equal(rows, want) {
		s.Errorf("the ledger has %v, want %v", rows, want)
	}
	if again, err := admit("queued", "third"); string(again.GetReceipt().GetResult()) != "job 7" {
		s.Errorf("the key of a 202 got %v, %v", again, err)
	}
	s.run("audit", "--action", "declare").ends(0, `final-status=500 \(before: nothing\)`)
}
