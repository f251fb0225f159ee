package certificate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/test/must"
)

var loss = &Incomplete{Cluster: "the-lost-one", KnownUntil: "2027-01-15T08:00:00.000Z"}

func lostHistory() *history {
	h := newHistory(ident.NewRoot("run", 1))
	h.silent[partitionOf("mail", h.spawn(ident.Carrier{}, "mailer", "job", "mail"))] = true
	h.Incomplete = loss
	return h
}

func TestAnIncompleteCertificateSaysWhatIsUnknown(t *testing.T) {
	c := lostHistory().verified(t)
	if !c.Forced || c.Verdict != VerdictIndeterminate || c.Counts.Indeterminate != 1 {
		t.Errorf("got %+v", c)
	}
	tree := treeOf(t, c)
	if !strings.Contains(tree, "the-lost-one after "+loss.KnownUntil) || strings.Contains(tree, "abandoned") {
		t.Error(tree)
	}
}

func TestAnIncompleteCertificateCannotPassForAnotherKind(t *testing.T) {
	for name, sealed := range map[string][]byte{
		"no mark":     forge(t, lostHistory(), func(s *statement) { s.Predicate.Incomplete = nil }),
		"not forced":  forge(t, lostHistory(), func(s *statement) { s.Predicate.Forced = false }),
		"no time":     forge(t, lostHistory(), func(s *statement) { s.Predicate.Incomplete.KnownUntil = "" }),
		"with leaves": forge(t, forced(), func(s *statement) { s.Predicate.Incomplete = loss }),
	} {
		if _, err := Verify(sealed, trust); err == nil {
			t.Errorf("%s: it verifies", name)
		}
	}
}

func TestAnEarlierGenerationsKeysSpeakOnlyForIt(t *testing.T) {
	restored := &Trust{Cluster: "the-next-one", Earlier: trust}
	must.Get(Verify(quiescent().issue(t), restored))
	h := lostHistory()
	h.Cluster = restored.Cluster
	if _, err := Verify(h.issue(t), restored); err == nil {
		t.Error("the lost cluster's key has signed for its successor")
	}
}

func TestAnIncompleteCertificateTakesTheRowOfACarrierThatItLacks(t *testing.T) {
	c := lostHistory().verified(t)
	row := &Row{
		ID: "payments.0-1", Root: c.Root, Epoch: c.Epoch, Outcome: "committed", Service: "payments",
		Carrier: fmt.Sprintf("%s/%d/99", c.Root, c.Epoch), PayloadDigest: make([]byte, 32),
	}
	check := must.Get(NewLedgerCheck(c))
	must.Do(t, check.Add(row))
	if report := must.Get(check.Finish()); report != (LedgerReport{Unsettled: 1}) {
		t.Errorf("got %+v", report)
	}
}
