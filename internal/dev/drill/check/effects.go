package check

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// row is what the ledger says of one effect. Zero means that it has no row.
type row uint64

const (
	inLedger   row = 1 << 32
	committed  row = 1 << 33
	secondRow  row = 1 << 34
	rowRootBit     = 1<<32 - 1
)

func (r row) root() record.RootID { return record.RootID(r & rowRootBit) }

// deliveries returns the ends of all of an effect's deliveries, in buf if they fit.
func (j *judge) deliveries(id record.EffectID, buf []*record.Reply) []*record.Reply {
	return append(append(buf, &j.Effects.At(id).Reply), j.replays[id]...)
}

// firstSent returns a time before anything that the effect caused.
func (j *judge) firstSent(id record.EffectID) record.Time {
	first := record.OrNever(j.Effects.At(id).Sent)
	for _, replay := range j.replays[id] {
		first = min(first, replay.Sent)
	}
	return first
}

// judgeRow holds one row of the root's ledger against the effect that it names.
func (j *judge) judgeRow(root record.RootID, receipt *apiv1.Receipt) {
	id, known := j.EffectKeyed(receipt.Key)
	if !known || !j.describes(receipt, id) || j.RootNamed(receipt.Root, receipt.Epoch) != root {
		j.breach(record.LedgerComplete,
			"the ledger has an acceptance that nobody sent", "under %s: %v", j.RootName(root), receipt)
		return
	}
	outcome, said := ident.ParseOutcome(receipt.Outcome), inLedger|row(root)
	if outcome == ident.Committed {
		said |= committed
	}
	if !j.rows[id].CompareAndSwap(0, uint64(said)) {
		j.rows[id].Or(uint64(secondRow))
		return
	}
	var buf [4]*record.Reply
	for _, reply := range j.deliveries(id, buf[:0]) {
		if reply.Answer == record.Confirmed && j.Services[j.Effects.At(id).Service()].Proxied() {
			reply.Root = root
		}
		if reply.Answer == record.Confirmed &&
			(reply.Receipt != j.Receipt(receipt.Id) || reply.Root != root || reply.Outcome != outcome) {
			j.breach(record.LedgerComplete, "the ledger's acceptance differs from the receipt",
				"%v; the ledger has %s, %s", j.story(id), receipt.Id, receipt.Outcome)
			return
		}
	}
}

func (j *judge) describes(receipt *apiv1.Receipt, id record.EffectID) bool {
	e := j.Effects.At(id)
	service, digest := &j.Services[e.Service()], j.product.PayloadDigest(id)
	// A proxy digests the whole request, in a way of its own.
	return j.HasAddress(e.Carrier, receipt.Carrier) && receipt.Service == service.Name &&
		(service.Proxied() || bytes.Equal(receipt.PayloadDigest, digest[:]))
}

// answers sums up all deliveries of one effect.
type answers struct {
	// receipt is one that a client was given, or nil.
	receipt                      *record.Reply
	revoked, uncertain, disagree bool
}

func (j *judge) answersTo(id record.EffectID) answers {
	var all answers
	var buf [4]*record.Reply
	for _, reply := range j.deliveries(id, buf[:0]) {
		switch reply.Answer {
		case record.Confirmed:
			first := all.receipt
			all.disagree = all.disagree ||
				first != nil &&
					(first.Receipt != reply.Receipt || first.Root != reply.Root || first.Outcome != reply.Outcome)
			all.receipt = reply
		case record.Revoked:
			all.revoked = true
			j.judgeRefusal(j.Effects.At(id).Carrier, reply.Done, j.story(id))
		case record.Uncertain:
			all.uncertain = true
		}
	}
	return all
}

// judgeRefusal judges one answer of REVOKED to a carrier. The answer is final,
// so it is wrong even if the rebind to the live root was confirmed only later.
func (j *judge) judgeRefusal(id record.CarrierID, at record.Time, what any) {
	if live := j.liveHolder(id, at, record.NoRoot); live != record.NoRoot {
		j.breach(record.LiveUndisturbed, "a carrier that a live root holds was told REVOKED",
			"%v; %s holds it, and was live", what, j.RootName(live))
	}
}

func (j *judge) judgeEffect(id record.EffectID) {
	e, all := j.Effects.At(id), j.answersTo(id)
	ledger, made := row(j.rows[id].Load()), j.calls[id]&becameReal != 0
	confirmed := all.receipt != nil && all.receipt.Outcome.Accepted()
	broke := func(promise int, what string) { j.breach(promise, what, "%v", j.story(id)) }

	if ledger&secondRow != 0 || j.calls[id]&becameRealAgain != 0 || all.disagree {
		j.duplicates.Add(1)
		broke(record.ExactlyOnce, "an effect became real twice, or a replay got another receipt")
	}
	switch happened := ledger != 0 || made || all.receipt != nil; {
	case happened && all.revoked:
		broke(record.ExactlyOnce, "an effect was answered REVOKED, and yet happened")
	case happened && all.receipt == nil && !all.uncertain:
		broke(record.ExactlyOnce, "every attempt at an effect was told that it did nothing, and yet it happened")
	}
	switch {
	case confirmed && ledger == 0:
		broke(record.LedgerComplete, "a confirmed acceptance is missing from the ledger")
	case made && ledger == 0:
		broke(record.LedgerComplete, "an effect that became real is missing from the ledger")
	case confirmed && all.receipt.Outcome == ident.Committed && !made && j.Services[e.Service()].External:
		broke(record.LedgerComplete, "an effect was confirmed as committed, and its upstream never made it real")
	}
	if ledger != 0 {
		j.judgeAuthority(id, ledger.root())
	} else if confirmed {
		j.judgeAuthority(id, all.receipt.Root)
	}
	if e.Class() == record.Rebound {
		j.judgeRebound(id)
	}
}

// judgeAuthority judges the root that an effect was accepted under.
func (j *judge) judgeAuthority(id record.EffectID, root record.RootID) {
	carrier, firstSent := j.Effects.At(id).Carrier, j.firstSent(id)
	if !j.mayHold(root, carrier) {
		j.breach(record.BucketsTrue,
			"an effect was accepted under a root that does not hold its carrier", "%v", j.story(id))
	}
	if acked := j.ackedFor(root, carrier); firstSent > acked {
		j.breach(record.NothingAfterAck, "an effect that was first sent after the acknowledgement was accepted",
			"%v; %s was acknowledged at %v", j.story(id), j.RootName(root), acked)
	}
	if settled := record.Time(j.settled[carrier].Load()); settled != 0 && firstSent > settled {
		j.breach(record.BucketsTrue,
			"a carrier acted after a certificate had settled it", "%v; it was settled by %v", j.story(id), settled)
	}
}

// judgeRebound judges a rebound carrier's attempt after its old root's acknowledgement.
// judgeRefusal and judgeAuthority cover REVOKED and the receipt's root, which leaves silence.
func (j *judge) judgeRebound(id record.EffectID) {
	switch {
	case j.Effects.At(id).Answer.IsDefinite() || j.calls[id]&lostReply != 0:
	case slices.ContainsFunc(j.replays[id], func(r *record.Reply) bool { return r.Answer.IsDefinite() }):
		j.breach(record.Progress, "a rebound carrier's effect got its answer only after the load", "%v", j.story(id))
	default:
		j.breach(record.LiveUndisturbed,
			"a rebound carrier's effect was never accepted under its successor", "%v", j.story(id))
	}
}

// judgeCall judges the moment at which an upstream made an effect real.
func (j *judge) judgeCall(i uint32) {
	call := j.Calls.At(i)
	if !call.Real {
		return
	}
	e := j.Effects.At(call.Effect)
	var acked record.Time
	if ledger := row(j.rows[call.Effect].Load()); ledger != 0 {
		acked = j.Acked(ledger.root())
	} else {
		j.holders(e.Carrier, func(root record.RootID, _ bool) { acked = max(acked, j.Acked(root)) })
	}
	_, stopped := j.Stopped(e.Carrier)
	acked = min(acked, stopped)
	if call.Ended-j.Services[e.Service()].ClockError > acked {
		j.breach(record.NothingAfterAck, "an upstream made an effect real after the acknowledgement",
			"%v; acknowledged at %v, real at %v", j.story(call.Effect), acked, call.Ended)
	}
}

// story tells all that is known of an effect, if it is ever printed.
type story struct {
	*judge
	id record.EffectID
}

func (j *judge) story(id record.EffectID) story { return story{j, id} }

var answerNames = [...]string{
	record.Unsent: "not sent", record.Refused: "refused for now", record.Uncertain: "outcome unknown",
	record.Revoked: "REVOKED", record.Confirmed: "confirmed",
}

func (s story) String() string {
	var b strings.Builder
	e := s.Effects.At(s.id)
	fmt.Fprintf(&b,
		"carrier %s, service %s, key %s", s.Address(e.Carrier), s.Services[e.Service()].Name, s.KeyOf(s.id))
	deliveries := s.deliveries(s.id, nil)
	for _, reply := range deliveries[:min(len(deliveries), 5)] {
		fmt.Fprintf(&b, "; sent at %v, %s at %v", reply.Sent, answerNames[reply.Answer], reply.Done)
		if reply.Answer == record.Confirmed {
			fmt.Fprintf(&b, " as %s (%s) under %s", s.ReceiptName(reply.Receipt), reply.Outcome, s.RootName(reply.Root))
		}
	}
	if ledger := row(s.rows[s.id].Load()); ledger != 0 {
		fmt.Fprintf(&b, "; in the ledger of %s", s.RootName(ledger.root()))
	}
	if s.calls[s.id]&becameReal != 0 {
		b.WriteString("; real at the upstream")
	}
	return b.String()
}
