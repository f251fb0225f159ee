package history

import (
	"bytes"
	"crypto/sha256"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
)

// finding is an entry of a certificate that is not indeterminate, or is final.
type finding struct {
	entry certificate.Carrier
	at    time.Duration
}

func settles(bucket certificate.Bucket) bool {
	return bucket == certificate.AcceptedBeforeCut || bucket == certificate.Rejected
}

// Certificate records a request for a root's certificate. Its answer returns the envelope's verified content.
func (h *History) Certificate(root *Root) func(envelope string) *certificate.Certificate {
	sent := h.now()
	return func(envelope string) *certificate.Certificate {
		if envelope == root.envelope {
			return root.final
		}
		c, err := certificate.Verify([]byte(envelope), h.trust)
		switch {
		case err != nil:
			Violate(P4, "the certificate of %s does not verify: %v", root, err)
		case c.Final && root.final != nil:
			Violate(P4, "the final certificate of %s has changed its bytes", root)
		case !c.Final && root.ended.before(sent):
			Violate(P5, "the revoke of %s has ended, and its certificate is provisional", root)
		case c.Final:
			root.envelope, root.final = envelope, c
		}
		root.checkPart(c.Verdict == certificate.VerdictQuiescent, c.Stop.IsPart())
		for _, entry := range c.Carriers {
			h.find(root, entry, c.Final, sent)
		}
		return c
	}
}

func (h *History) find(root *Root, entry certificate.Carrier, final bool, sent time.Duration) {
	h.noteMember(root, entry.ID)
	lasting := final || entry.Bucket != certificate.Indeterminate
	earlier, known := root.findings[entry.ID]
	// An indeterminate entry may be from a certificate that was overtaken on its way.
	if known && earlier.entry != entry && (lasting || earlier.at < sent) {
		Violate(P4, "the certificates of %s say %+v and then %+v", root, earlier.entry, entry)
	}
	if lasting && !known {
		root.findings[entry.ID] = finding{entry, h.now()}
	}
	if entry.Bucket == certificate.Rebound {
		h.checkHolder(root, entry)
	}
	if c := h.carriers[entry.ID]; c != nil && settles(entry.Bucket) && c.settledBy == nil {
		if live := c.liveSince(h.now() + 1); live != nil {
			Violate(P4, "the certificate of %s settles %s, which the live root %s holds", root, c, live)
		}
		c.settledBy, c.settledAt = root, h.now()
	}
}

type tally = certificate.Outcomes

type rootCarrier struct {
	root    ident.Root
	carrier string
}

// Judge holds the whole ledger against the history. Every root has its final certificate by now.
func (h *History) Judge(ledger []*apiv1.Receipt) {
	tallies, abandoned := h.checkLedger(ledger)
	var finals []*certificate.Certificate
	for _, root := range h.Cuts() {
		if root.under == nil {
			finals = append(finals, root.final)
			h.checkSeals(root, ledger)
		}
		h.checkFinal(root, tallies, abandoned)
		CheckSurvivors(root, root.ending, root.final)
	}
	for _, c := range h.Carriers {
		for _, b := range c.bonds {
			for _, cut := range c.cutsUnder(b.root) {
				if _, listed := cut.findings[c.String()]; b.confirmed.seen && !listed && !h.sealedBefore(cut, c) {
					Violate(P4, "%s was held by %s, and is missing from the certificate of %s", c, b.root, cut)
				}
			}
		}
	}
	var export bytes.Buffer
	for _, row := range ledger {
		line, _ := protojson.Marshal(row) // A row that fails is missing below.
		export.Write(append(line, '\n'))
	}
	for _, stop := range h.Stops {
		if _, err := certificate.CheckLedger(bytes.NewReader(export.Bytes()), stop.final); err != nil {
			Violate(P4, "the ledger is not that of the certificate of %s: %v", stop, err)
		}
	}
	report, err := certificate.CheckLedger(&export, finals...)
	if err != nil || report != (certificate.LedgerReport{Matched: uint64(len(ledger))}) {
		Violate(P4, "the certificates cover %d of %d rows: %v", report.Matched, len(ledger), err)
	}
}

// checkLedger matches rows, receipts and deeds. It returns the tallies, and the carriers with an abandoned permit.
func (h *History) checkLedger(ledger []*apiv1.Receipt) (map[rootCarrier]tally, map[string]bool) {
	tallies, abandoned, listed := map[rootCarrier]tally{}, map[string]bool{}, map[*Effect]bool{}
	for _, row := range ledger {
		e := h.effects[effectID{row.Carrier, row.Service, row.Key}]
		switch {
		case e != nil && e.reads != nil:
			checkRead(e, row)
		case e != nil && ident.ParseOutcome(row.Outcome) == ident.NotProcessed:
			h.checkNotProcessed(e, row)
		case e == nil || listed[e]:
			Violate(P7, "the ledger's row %v is of no effect, or is its second", row)
		default:
			listed[e] = true
			h.checkRow(e, row)
		}
		key := rootCarrier{ident.NewRoot(row.Root, row.Epoch), row.Carrier}
		t := tallies[key]
		*t.Of(ident.ParseOutcome(row.Outcome))++
		if t.Abandoned > 0 {
			abandoned[row.Carrier] = true
		}
		tallies[key] = t
	}
	for _, e := range h.Effects {
		checkReadsAreListed(e)
		confirmed := e.Receipt != nil && e.Receipt.Outcome.Accepted()
		if acted := e.deed != nil && e.deed.payload != Overdraft; (confirmed || acted) && !listed[e] {
			Violate(P3, "%s was confirmed or happened, and is not in the ledger", e)
		}
	}
	for _, holder := range h.tries {
		if r := holder.settlement; r != nil && r.Outcome == ident.NotProcessed && !holder.exported {
			Violate(P3, "%s was not processed for %s, which is not in the ledger", holder.Effect, holder.Name)
		}
	}
	return tallies, abandoned
}

// checkNotProcessed checks a row that freed its key, of which an effect may have any number.
func (h *History) checkNotProcessed(e *Effect, row *apiv1.Receipt) {
	_, attempt, _ := ident.ParseAcceptanceID(row.AttemptId)
	holder := h.permits[permitID{e.Carrier, e.Service, attempt}]
	if holder == nil || holder.Effect != e || !holder.claimed[ident.NotProcessed] || holder.exported {
		Violate(Truthful, "nobody asked for the ledger's row %v, or it is there twice", row)
	}
	holder.exported = true
}

func (h *History) checkRow(e *Effect, row *apiv1.Receipt) {
	root, outcome := ident.NewRoot(row.Root, row.Epoch), ident.ParseOutcome(row.Outcome)
	_, sequence, _ := ident.ParseAcceptanceID(row.Id)
	_, attempt, _ := ident.ParseAcceptanceID(row.AttemptId)
	receipt := Receipt{root, sequence, attempt, outcome, [32]byte(row.PayloadDigest), row.TimeMs, string(row.Result)}
	holder, d := h.permits[permitID{e.Carrier, e.Service, attempt}], e.deed
	if attempt != 0 && e.Receipt != nil {
		// Replays, which are checked as they come, have the upstream's answer. The export must not.
		receipt.Result = e.Receipt.Result
	}
	switch {
	case attempt != 0 && len(row.Result) > 0:
		Violate(P3, "the ledger exports the upstream's answer to %s", e)
	case e.Receipt != nil && *e.Receipt != receipt:
		Violate(P3, "%s was confirmed as %+v, and the ledger has %+v", e, e.Receipt, receipt)
	case e.revoked:
		Violate(Final, "%s was answered REVOKED, and is in the ledger", e)
	case d == nil && (outcome != ident.Abandoned && row.Declaration == "" || holder == nil):
		Violate(P3, "the ledger has %s, which never happened", e)
	case row.Declaration != "" && (outcome != ident.Unknown || holder == nil || !holder.claimed[ident.Open]):
		Violate(Truthful, "%s ended by %s, and its holder had not stopped", e, row.Declaration)
	case d != nil && (d.holder != holder || sha256.Sum256([]byte(d.payload)) != receipt.PayloadDigest):
		Violate(P7, "%s happened under another attempt or payload than the ledger's %+v", e, receipt)
	case holder != nil:
		h.checkAuthority(e, root, holder.firstSent.at, d, outcome == ident.Abandoned)
	}
}

func (h *History) checkFinal(root *Root, tallies map[rootCarrier]tally, abandoned map[string]bool) {
	forced := false
	for _, entry := range root.final.Carriers {
		t := tallies[rootCarrier{root.Behind().ID, entry.ID}]
		forced = forced || t.Abandoned > 0
		claimed := tally{
			Committed: entry.Accepted, Refused: entry.Refused, Read: entry.Read, NotProcessed: entry.NotProcessed,
			Unknown: entry.Unknown, Abandoned: entry.Abandoned,
		}
		switch doubtful := t.Unknown+t.Abandoned > 0; {
		case t != claimed:
			Violate(P4, "the certificate of %s says %+v, and the ledger has %+v", root, entry, t)
		case entry.Bucket == certificate.Indeterminate && !doubtful && !abandoned[entry.ID],
			entry.Bucket != certificate.Indeterminate && doubtful,
			settles(entry.Bucket) && (abandoned[entry.ID] || (t == tally{}) != (entry.Bucket == certificate.Rejected)):
			Violate(P4, "the certificate of %s has %+v in the wrong bucket", root, entry)
		}
		h.followRebinds(root, entry)
		h.checkEnding(root, entry)
	}
	if forced != root.forced || forced != root.final.Forced {
		Violate(P5, "the revoke of %s ended with forced=%t, and the ledger says %t", root, root.forced, forced)
	}
}

// followRebinds checks that a chain of "rebound" ends in a certificate that has the last word.
func (h *History) followRebinds(from *Root, entry certificate.Carrier) {
	for hops := 0; entry.Bucket == certificate.Rebound; hops++ {
		to, listed := h.roots[ident.NewRoot(entry.ReboundTo, entry.ReboundToEpoch)], false
		var next finding
		if to != nil {
			next, listed = to.findings[entry.ID]
		}
		if !listed || hops > len(h.Roots) {
			Violate(P4, "the certificate of %s calls %s rebound, and no certificate settles it", from, entry.ID)
		}
		entry = next.entry
	}
}
