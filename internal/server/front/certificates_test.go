package front_test

import (
	"bytes"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/reason"
)

func (u *user) certificate(root string) (string, *certificate.Certificate) {
	u.Helper()
	envelope := got(u.authority.GetCertificate(u.ctx, epochs(1, root)[0])).ok(u).Envelope
	return envelope, got(certificate.Verify([]byte(envelope), u.trust())).ok(u)
}

func groundsAndAmendments(u *user) {
	root := u.create("root", "a", "custom")
	busy, doubtful, idle := u.child(root.Token, "busy", "custom"), u.child(root.Token, "doubtful", "custom"),
		u.child(root.Token, "idle", "custom")
	settle := func(c *apiv1.SpawnedCarrier, key, holder, outcome, declaration string) {
		got(u.custom.Settle(u.ctx, &apiv1.SettleRequest{
			Permit: u.admit(c.Token, key, holder).ok(u).Permit, Outcome: outcome, Declaration: declaration,
			Result: []byte("a secret"), ExternalRef: "ref", UpstreamFinished: true,
		})).ok(u)
	}
	settle(busy, "a", "1", "not_processed", "")
	settle(busy, "a", "2", "not_processed", "")
	settle(busy, "a", "3", "committed", "")
	settle(busy, "b", "4", "refused", "")
	settle(doubtful, "c", "5", "unknown", "")
	permit := u.admit(idle.Token, "d", "6").ok(u).Permit
	got(u.custom.Settle(u.ctx, &apiv1.SettleRequest{Permit: permit, Outcome: "open"})).ok(u)
	byPerson := &apiv1.SettlePermitRequest{Permit: permit, Outcome: "failed", Note: "not in the provider's log"}
	person := got(u.authority.SettlePermit(u.ctx, byPerson)).ok(u).SettledBy
	u.revoke(&apiv1.RevokeRequest{Roots: epochs(1, root.Root)}).ok(u)

	original, c := u.certificate(root.Root)
	equal(u, "the counts", c.Counts, certificate.Counts{
		AcceptedBeforeCut: 1, Rejected: 1, Indeterminate: 1, Effects: 1, Refused: 1, NotProcessed: 2,
	})
	equal(u, "the grounds", fmt.Sprint(c.Grounds), fmt.Sprint([]certificate.Ground{{
		Service: "custom", Outcome: "failed", Count: 1, Carrier: idle.Id, SettledBy: person, Note: byPerson.Note,
	}}))

	got(u.authority.AmendOutcome(u.ctx, &apiv1.AmendOutcomeRequest{
		Service: "custom", Carrier: doubtful.Id, Key: "c", Outcome: "committed", Note: "the customer has it",
	})).ok(u)
	equal(u, "indeterminate in the status",
		got(u.authority.GetRevocation(u.ctx, epochs(1, root.Root)[0])).ok(u).Indeterminate, 0)
	amended, c := u.certificate(root.Root)
	equal(u, "the verdict", c.Verdict, certificate.VerdictQuiescent)
	equal(u, "what it follows", c.Follows, certificate.EnvelopeDigest([]byte(original)))
	equal(u, "the amendment", c.Amendments[0].AmendedBy+": "+c.Amendments[0].Note, person+": the customer has it")
	revision := func(n uint32) outcome[*apiv1.GetCertificateResponse] {
		request := &apiv1.GetCertificateRevisionRequest{Root: root.Root, Epoch: 1, Revision: n}
		return got(u.authority.GetCertificateRevision(u.ctx, request))
	}
	equal(u, "both revisions", revision(0).ok(u).Envelope+revision(1).ok(u).Envelope, original+amended)
	revision(2).fails(u, reason.NotFound, "0 to 1")
	signed := got(u.authority.SignIndex(u.ctx, &apiv1.SignIndexRequest{Roots: epochs(1, root.Root)})).ok(u)
	index := got(certificate.VerifyIndex([]byte(signed.Envelope), u.trust())).ok(u)
	equal(u, "the index's certificate", index.Certificates[0].SHA256, certificate.EnvelopeDigest([]byte(amended)))

	var export []byte
	rows, _ := u.acceptances(root.Root)
	for _, row := range rows {
		equal(u, "the exported answer", string(row.Result), "")
		export = append(append(export, got(protojson.Marshal(row)).ok(u)...), '\n')
	}
	report := got(certificate.CheckLedger(bytes.NewReader(export), c)).ok(u)
	equal(u, "the export", report, certificate.LedgerReport{Matched: 5})
	equal(u, "a replay's answer", string(u.admit(busy.Token, "a", "7").ok(u).Receipt.Result), "a secret")
}

func manyAmendments(u *user) {
	const rows = 40
	root := u.create("root", "a", "custom")
	agent := u.child(root.Token, "agent", "custom")
	for i := range rows {
		permit := u.admit(agent.Token, fmt.Sprint(i), fmt.Sprint("holder", i)).ok(u).Permit
		unknown := &apiv1.SettleRequest{Permit: permit, Outcome: "unknown", UpstreamFinished: true}
		got(u.custom.Settle(u.ctx, unknown)).ok(u)
	}
	u.revoke(&apiv1.RevokeRequest{Roots: epochs(1, root.Root)}).ok(u)
	began := time.Now()
	for i := range rows {
		got(u.authority.AmendOutcome(u.ctx, &apiv1.AmendOutcomeRequest{
			Service: "custom", Carrier: agent.Id, Key: fmt.Sprint(i), Outcome: "committed", Note: "it is there",
		})).ok(u)
	}
	equal(u, "indeterminate in the status",
		got(u.authority.GetRevocation(u.ctx, epochs(1, root.Root)[0])).ok(u).Indeterminate, 0)
	_, c := u.certificate(root.Root)
	equal(u, "the amendments", len(c.Amendments), rows)
	if most := 3 + int(time.Since(began).Seconds()); c.Revision > most {
		u.Errorf("%d amendments made %d revisions, where one a second would be %d", rows, c.Revision, most)
	}
}
