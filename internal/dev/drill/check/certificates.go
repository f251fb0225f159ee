package check

import (
	"context"
	"fmt"

	"github.com/go-json-experiment/json"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// claims is the documented part of a certificate. The checker reads it as any
// outside auditor would: from the payload, or from the verifier if the manifest is packed.
type claims struct {
	Root     string      `json:"root"`
	Epoch    uint32      `json:"epoch"`
	Final    bool        `json:"final"`
	Verdict  string      `json:"verdict"`
	Carriers []entry     `json:"carriers"`
	Manifest *struct{}   `json:"manifest"`
	Seals    *sealClaims `json:"seals"`
	Counts   struct {
		Effects uint64 `json:"effects"`
	} `json:"counts"`
	// Of is set in a stop's certificate.
	Of struct {
		Root    string `json:"root"`
		Carrier string `json:"carrier"`
		Part    bool   `json:"part"`
	} `json:"stop"`
}

type entry struct {
	ID           string `json:"id"`
	Name         string `json:"name"`
	Parent       string `json:"parent"`
	Bucket       string `json:"bucket"`
	Ended        string `json:"ended"`
	ReboundTo    string `json:"reboundTo"`
	Accepted     uint64 `json:"accepted"`
	Refused      uint64 `json:"refused"`
	Read         uint64 `json:"read"`
	NotProcessed uint64 `json:"notProcessed"`
}

const (
	acceptedBeforeCut = "accepted-before-cut"
	rejected          = "rejected"
	rebound           = "rebound"
	indeterminate     = "indeterminate"
)

func readClaims(envelope string) (*claims, error) {
	var outer struct {
		Payload []byte `json:"payload"`
	}
	var statement struct {
		Predicate claims `json:"predicate"`
	}
	if err := json.Unmarshal([]byte(envelope), &outer); err != nil {
		return nil, err
	}
	if err := json.Unmarshal(outer.Payload, &statement); err != nil || statement.Predicate.Manifest == nil {
		return &statement.Predicate, err
	}
	// A packed certificate says of each carrier what the verifier derives.
	derived, err := certificate.ReadUnverified([]byte(envelope))
	if err != nil {
		return nil, err
	}
	spelled, err := json.Marshal(derived)
	if err != nil {
		return nil, err
	}
	return &statement.Predicate, json.Unmarshal(spelled, &statement.Predicate)
}

// tally counts one carrier's rows in one root's ledger.
type tally struct{ committed, refused, read, notProcessed, unsettled uint64 }

// judgeRoot holds the root's ledger against the record, and its certificates against both.
func (j *judge) judgeRoot(ctx context.Context, root record.RootID) error {
	stops, sent := j.openStops(root), j.RevokeSent(root)
	if sent == record.Never && len(stops) == 0 {
		return j.readLedger(ctx, root, func(*apiv1.Receipt) {})
	}
	var final *claims
	var export Export
	if sent != record.Never {
		final, export = j.open(j.RootName(root), sent, j.Roots.At(root).Revoke.Final)
	}
	tallies := map[string]tally{}
	var mismatch error
	err := j.readLedger(ctx, root, func(receipt *apiv1.Receipt) {
		t := tallies[receipt.Carrier]
		switch receipt.Outcome {
		case "committed":
			t.committed++
			j.judgeCommitted(root, receipt)
		case "refused":
			t.refused++
		case "read":
			t.read++
		case "not_processed":
			t.notProcessed++
		default:
			t.unsettled++
		}
		tallies[receipt.Carrier] = t
		for _, stop := range stops {
			stop.add(receipt)
		}
		if export != nil && mismatch == nil {
			mismatch = export.Add(receipt)
		}
	})
	if err != nil {
		return err
	}
	for _, stop := range stops {
		j.judgeStop(root, stop, tallies)
	}
	if final == nil {
		return nil
	}
	if export != nil && mismatch == nil {
		mismatch = export.Finish()
	}
	if mismatch != nil {
		j.breach(record.BucketsTrue, "the ledger does not match the certificate's digests",
			"%s: %v", j.RootName(root), mismatch)
	}
	entries := j.judgeFinal(root, final, tallies)
	j.judgeEarlier(root, entries)
	return nil
}

func (j *judge) readLedger(ctx context.Context, root record.RootID, visit func(*apiv1.Receipt)) error {
	var rows int64
	defer func() { j.ledgerRows.Add(rows) }()
	return j.product.Ledger(ctx, j.RootName(root), func(receipt *apiv1.Receipt) {
		rows++
		j.judgeRow(root, receipt)
		visit(receipt)
	})
}

// judgeCommitted requires an external effect that a certificate counts to be real.
// A live root's row need not be: it may have settled after the upstream was read.
func (j *judge) judgeCommitted(root record.RootID, receipt *apiv1.Receipt) {
	id, known := j.EffectKeyed(receipt.Key)
	if known && j.Services[j.Effects.At(id).Service()].External && j.calls[id]&becameReal == 0 {
		if stopped, _ := j.Stopped(j.Effects.At(id).Carrier); min(j.RevokeSent(root), stopped) == record.Never {
			return
		}
		j.breach(record.BucketsTrue, "a revoked root's ledger counts an effect that never became real",
			"%v", j.story(id))
	}
}

// open returns what a certificate claims, or nil if it cannot be read. Export is nil unless it verifies.
func (j *judge) open(name string, sent record.Time, envelope string) (*claims, Export) {
	if envelope == "" {
		j.breach(record.CertificateComplete, "a revoke or a stop has no final certificate",
			"%s, first revoked at %v", name, sent)
		return nil, nil
	}
	export, err := j.product.Verify(envelope)
	if err != nil {
		j.breach(record.CertificateComplete, "a certificate does not verify", "%s: %v", name, err)
		export = nil
	}
	c, err := readClaims(envelope)
	if err == nil && (c.Root != name || c.Epoch != record.Epoch) {
		err = fmt.Errorf("it is for %q, epoch %d", c.Root, c.Epoch)
	}
	if err != nil {
		j.breach(record.CertificateComplete, "a certificate is unreadable or another root's", "%s: %v", name, err)
		return nil, nil
	}
	return c, export
}

// judgeFinal judges a final certificate, and returns its entries by carrier id.
func (j *judge) judgeFinal(root record.RootID, c *claims, tallies map[string]tally) map[string]*entry {
	name, unknowns := j.RootName(root), 0
	entries := make(map[string]*entry, len(c.Carriers))
	for i := range c.Carriers {
		e := &c.Carriers[i]
		if entries[e.ID] != nil {
			j.breach(record.CertificateComplete, "a certificate places a carrier twice", "%s places %s", name, e.ID)
		}
		entries[e.ID] = e
		if e.Bucket == indeterminate {
			unknowns++
		}
		j.judgeEntry(root, e, tallies[e.ID])
	}
	var effects uint64
	for _, t := range tallies {
		effects += t.committed
	}
	if c.Seals != nil && c.Counts.Effects != effects {
		j.breach(record.BucketsTrue, "a certificate's count differs from the ledger",
			"%s has %d effects with its sealed carriers', and the ledger has %d", name, c.Counts.Effects, effects)
	}
	for _, id := range j.members[root] {
		switch e := entries[j.Address(id)]; {
		case e == nil && j.isSealed(c, root, id, tallies[j.Address(id)]):
			j.sealed.Add(1)
			delete(tallies, j.Address(id))
		case e == nil || e.Name != record.CarrierName(id) || e.Parent != j.parentOf(id):
			j.breach(record.CertificateComplete, "a certificate leaves out or misdescribes a confirmed carrier",
				"%s has %+v for %s", name, e, j.Address(id))
		default:
			j.judgeEnding(e, id, j.RevokeSent(root))
		}
	}
	for carrier := range tallies {
		if entries[carrier] == nil {
			j.breach(record.CertificateComplete, "a certificate leaves out a carrier that acted",
				"%s lacks %s", name, carrier)
		}
	}
	verdict := "quiescent"
	if unknowns > 0 {
		verdict = indeterminate
	}
	if !c.Final || c.Verdict != verdict {
		j.breach(record.BucketsTrue, "a certificate has the wrong verdict",
			"%s: final %v, verdict %q, with %d indeterminate carriers", name, c.Final, c.Verdict, unknowns)
	}
	revoke := j.Roots.At(root).Revoke
	revoke.Carriers, revoke.Indeterminate = len(c.Carriers), unknowns
	j.certificates.Add(1)
	j.carriers.Add(int64(len(c.Carriers)))
	j.indeterminate.Add(int64(unknowns))
	return entries
}

func (j *judge) parentOf(id record.CarrierID) string {
	if parent := j.Carriers.At(id).Parent; parent != record.NoCarrier {
		return j.Address(parent)
	}
	return ""
}

// judgeEntry works out which buckets the record allows for one carrier. An entry
// that no client was told of, after a spawn with an unknown outcome, has no token and so no effects.
func (j *judge) judgeEntry(root record.RootID, e *entry, t tally) {
	if t != (tally{e.Accepted, e.Refused, e.Read, e.NotProcessed, t.unsettled}) {
		j.breach(record.BucketsTrue, "a certificate's count differs from the ledger",
			"%s has %+v, and the ledger has %+v", j.RootName(root), *e, t)
	}
	id := j.CarrierNamed(e.Name)
	known := id != record.NoCarrier && j.HasAddress(id, e.ID)
	want := rejected
	switch {
	case t.unsettled > 0:
		want = indeterminate
	case known && e.Bucket == rebound && j.mayStillHold(j.RootNamed(e.ReboundTo, record.Epoch), id, root):
		return
	case known && j.liveHolder(id, j.Acked(root), root) != record.NoRoot:
		want = "rebound to " + j.RootName(j.liveHolder(id, j.Acked(root), root))
	case t != tally{}:
		want = acceptedBeforeCut
	}
	if e.Bucket != want {
		j.breach(record.BucketsTrue, "a carrier is in the wrong bucket",
			"%s has %+v, and the record says %s", j.RootName(root), *e, want)
	}
	if known && (e.Bucket == rejected || e.Bucket == acceptedBeforeCut) && j.surelyHeld(root, id) {
		j.settled[id].CompareAndSwap(0, int64(j.Acked(root)))
	}
}

// mayStillHold reports whether other may have held the carrier when the revoked root let it go.
func (j *judge) mayStillHold(other record.RootID, id record.CarrierID, revoked record.RootID) bool {
	return other != revoked && j.mayHold(other, id) && j.Acked(other) > j.RevokeSent(revoked)
}

func (j *judge) surelyHeld(root record.RootID, id record.CarrierID) (held bool) {
	j.holders(id, func(holder record.RootID, surely bool) { held = held || holder == root && surely })
	return held
}

// judgeEarlier holds whatever else the operators were given against the final certificate.
func (j *judge) judgeEarlier(root record.RootID, final map[string]*entry) {
	r := j.Roots.At(root)
	if r.Repeat != nil && r.Repeat.Final != r.Revoke.Final {
		j.breach(record.CertificateComplete, "two operators who revoked one root got different certificates",
			"%s: %d and %d bytes",
			j.RootName(root), len(r.Revoke.Final), len(r.Repeat.Final))
	}
	if r.Revoke.Provisional == "" {
		return
	}
	provisional, _ := j.open(j.RootName(root), j.RevokeSent(root), r.Revoke.Provisional)
	if provisional == nil {
		return
	}
	for _, early := range provisional.Carriers {
		if late := final[early.ID]; late == nil || early.Bucket != indeterminate && early != *late {
			j.breach(record.BucketsTrue, "a provisional certificate settled a carrier otherwise than the final one",
				"%s had %+v, and then %+v", j.RootName(root), early, late)
		}
	}
}
