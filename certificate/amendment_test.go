package certificate

import (
	"bytes"
	"testing"

	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/test/must"
)

func TestAmendmentsSettleACarrierOneRowAtATime(t *testing.T) {
	for outcome, want := range map[ident.Outcome]Carrier{
		ident.Committed: {Bucket: AcceptedBeforeCut, Accepted: 2},
		ident.Failed:    {Bucket: Rejected},
	} {
		h := newHistory(runRoot)
		carrier := h.spawn(ident.Carrier{}, "only", "task", "mail")
		first, second := *h.attempt(carrier, "mail", ident.Unknown), *h.attempt(carrier, "mail", ident.Unknown)
		h.firstFormat().signsAlone = true
		original := h.issue(t)

		h.amend(t, first, outcome)
		c := h.verified(t)
		if c.Verdict != VerdictIndeterminate || c.Carriers[0].Unknown != 1 || c.Follows != EnvelopeDigest(original) {
			t.Errorf("after one amendment: %s, %+v, following %s", c.Verdict, c.Carriers[0], c.Follows)
		}

		h.amend(t, second, outcome)
		c = h.verified(t)
		want.ID, want.Name, want.Kind = "run-42/2/1", "only", "task"
		if c.Verdict != VerdictQuiescent || c.Carriers[0] != want || c.Revision != 2 || c.onPersonsWord() != 2 {
			t.Errorf("after both: %s, %+v, revision %d", c.Verdict, c.Carriers[0], c.Revision)
		}
		wantReport(t, export(h.rows), LedgerReport{Matched: 2, PartlyChecked: 2}, c)
	}
}

func TestWrongAmendmentsSignedByTheService(t *testing.T) {
	for name, tc := range map[string]struct {
		edit func(*leafv1.Amendments)
		want string
	}{
		"another epoch":     {func(a *leafv1.Amendments) { a.Epoch++ }, "another cluster, epoch or partition"},
		"another cluster":   {func(a *leafv1.Amendments) { a.ClusterId = "other" }, "another cluster"},
		"another partition": {func(a *leafv1.Amendments) { a.Partition = "sms-0" }, "or partition"},
		"none":              {func(a *leafv1.Amendments) { a.Amendments = nil }, "malformed"},
		"one row twice": {
			func(a *leafv1.Amendments) { a.Amendments = append(a.Amendments, a.Amendments[0]) }, "twice",
		},
		"nothing unknown": {func(a *leafv1.Amendments) { a.Amendments[0].Carrier = "run-42/2/1" }, "more amendments"},
		"still unknown":   {func(a *leafv1.Amendments) { a.Amendments[0].Outcome = "unknown" }, "no known outcome"},
		"nobody's word":   {func(a *leafv1.Amendments) { a.Amendments[0].AmendedBy = "" }, "no person"},
	} {
		t.Run(name, func(t *testing.T) {
			h := mixed()
			h.amend(t, h.rows[len(h.rows)-1], ident.Committed, tc.edit)
			_, err := Issue(h.input(), signers[Authority])
			wantError(t, err, tc.want)
		})
	}
	h := mixed()
	h.amend(t, h.rows[len(h.rows)-1], ident.Failed, func(a *leafv1.Amendments) { a.Amendments[0].Sequence-- })
	_, err := CheckLedger(bytes.NewReader(export(h.rows)), h.verified(t))
	wantError(t, err, "whose outcome is not unknown")
}

func TestTheAuthorityAloneCannotAmend(t *testing.T) {
	for want, edit := range map[string]func(*Certificate){
		`no key "authority-1" for "mail"`: func(c *Certificate) {
			r := &c.SignedAmendments[0]
			r.KeyID = signers[Authority].KeyID
			r.Signature = must.Get(signers[Authority].sign(preAuth(amendmentsType, r.Body)))
		},
		"signature does not match": func(c *Certificate) {
			r := &c.SignedAmendments[0]
			r.Body, c.Amendments[0].AmendedBy = bytes.Replace(r.Body, []byte("ann"), []byte("bob"), 1), "bob"
		},
		`"amendments`:                   func(c *Certificate) { c.Amendments = nil },
		"has amendments":                func(c *Certificate) { c.SignedAmendments = nil },
		"names the one that it follows": func(c *Certificate) { c.Follows = "" },
	} {
		_, err := Verify(forge(t, amended(t), func(s *statement) { edit(&s.Predicate) }), trust)
		wantError(t, err, want)
	}
}

func TestReissueNeedsNoKey(t *testing.T) {
	in := mixed().input()
	issued, signature, err := IssueWithSignature(in, signers[Authority])
	if err != nil || !bytes.Equal(must.Get(Reissue(in, signers[Authority].KeyID, signature)), issued) {
		t.Fatalf("the stored signature gives other bytes (%v)", err)
	}
}
