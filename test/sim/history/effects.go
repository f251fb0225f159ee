package history

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/service"
)

// Overdraft is the payload that an atomic service declines.
const Overdraft = "overdraft"

// Receipt is a ledger row, as an answer gives it.
type Receipt struct {
	Root              ident.Root
	Sequence, Attempt uint64
	Outcome           ident.Outcome
	PayloadDigest     [32]byte
	TimeMs            int64
	Result            string
}

// Answer is a sink's: a refusal, a permit or a receipt.
type Answer struct {
	Err    error
	Permit uint64
	// Proceed says that the permit comes checked.
	Proceed bool
	Receipt *Receipt
	// First says that this request made the receipt.
	First bool
}

type effectID struct{ carrier, service, key string }

// Effect is one key of one carrier at one service.
type Effect struct {
	Carrier      *Carrier
	Service, Key string
	// Receipt is its lasting answer, once a client has it.
	Receipt *Receipt
	// Answers counts the receipts that clients got, each REVOKED, and each KEY_REUSED for a payload that may have lost.
	Answers int

	// reads has the attempts of a call that has no effects, and whether the ledger has each.
	reads    map[uint64]bool
	payloads []string
	// firstSent is its first commit, and possible counts those that were not refused.
	firstSent moment
	possible  int
	made      bool
	revoked   bool
	deed      *deed
}

// deed is the service's own record of an effect.
type deed struct {
	at      time.Duration
	payload string
	// An atomic service knows the rest of the row, and an upstream knows the holder.
	root     ident.Root
	sequence uint64
	result   []byte
	holder   *Holder
}

func (e *Effect) String() string { return fmt.Sprintf("%s of %s at %s", e.Key, e.Carrier, e.Service) }

// Payload returns the one that its receipt is for, or else the first that was sent.
func (e *Effect) Payload() string {
	for _, payload := range e.payloads {
		if e.Receipt != nil && e.Receipt.PayloadDigest == sha256.Sum256([]byte(payload)) {
			return payload
		}
	}
	return e.payloads[0]
}

// Payloads returns all that were sent with its key.
func (e *Effect) Payloads() []string { return e.payloads }

// wonBy reports that the key is known to belong to the payload for good.
func (e *Effect) wonBy(payload string) bool {
	return e.Receipt != nil && e.Receipt.PayloadDigest == sha256.Sum256([]byte(payload)) ||
		e.deed != nil && e.deed.payload == payload
}

// Effect names a new effect, which the caller is about to try.
func (h *History) Effect(carrier *Carrier, service, key string) *Effect {
	e := &Effect{Carrier: carrier, Service: service, Key: key}
	h.effects[effectID{carrier.String(), service, key}], h.Effects = e, append(h.Effects, e)
	return e
}

func (e *Effect) use(payload string) {
	if !slices.Contains(e.payloads, payload) {
		e.payloads = append(e.payloads, payload)
	}
}

// Commit records a request to an atomic service.
func (h *History) Commit(e *Effect, payload string) func(Answer) {
	e.use(payload)
	e.firstSent.mark(h.now())
	e.possible++
	return func(a Answer) {
		if didNothing(a.Err) {
			e.possible--
		}
		if e.deed != nil && e.possible == 0 {
			Violate(Truthful, "%s happened, and every request for it was told that it did nothing", e)
		}
		if r := a.Receipt; r != nil && (e.deed == nil || r.Root != e.deed.root || r.Sequence != e.deed.sequence) {
			Violate(P3, "%s has the receipt %+v, and the service recorded %+v", e, r, e.deed)
		}
		h.answered(e, payload, a)
	}
}

// answered checks what all of a sink's answers have in common.
func (h *History) answered(e *Effect, payload string, a Answer) {
	switch r := a.Receipt; {
	case errors.Is(a.Err, reason.KeyReused):
		if len(e.payloads) == 1 {
			Violate(P7, "%s was refused as reused, and has had only one payload", e)
		}
		if !e.wonBy(payload) && (e.deed != nil || e.Receipt != nil) {
			e.Answers++
		}
	case errors.Is(a.Err, reason.Suspended):
		e.Carrier.refuseForNow()
	case errors.Is(a.Err, reason.Revoked):
		e.Carrier.refuseFinally(h.now())
		at := e.Carrier.revokedAt[e.Service]
		at.mark(h.now())
		e.Carrier.revokedAt[e.Service], e.revoked = at, true
		e.Answers++
	case r == nil || r.Outcome == ident.Failed || r.Outcome == ident.NotProcessed:
	case r.PayloadDigest != sha256.Sum256([]byte(payload)):
		Violate(P7, "%s got the receipt of another payload", e)
	case r.Outcome == ident.Open:
		if holder := h.permits[permitID{e.Carrier, e.Service, r.Attempt}]; holder == nil || r.Result != holder.Name {
			Violate(P7, "%s got the answer %+v, which that attempt never kept", e, r)
		}
	case e.Receipt != nil && *e.Receipt != *r && !h.answerExpired(*e.Receipt, *r), a.First && e.made:
		Violate(P7, "%s has two receipts: %+v and %+v", e, e.Receipt, r)
	default:
		e.Receipt, e.made = r, e.made || a.First
		e.Answers++
	}
	if e.revoked && (e.Receipt != nil || e.deed != nil) {
		Violate(Final, "%s was answered REVOKED, and also happened or got a receipt", e)
	}
}

// NoRoot records that a partition's newest leader knew of no unfenced root for a request that left at that time.
func (h *History) NoRoot(e *Effect, sent time.Duration) {
	if root := e.Carrier.liveSince(sent); root != nil {
		Violate(P6, "%s was refused for want of a root, after its rebind to the live %s was acknowledged", e, root)
	}
}

// Applied records that one replica of an atomic service ran an effect. The first to do so is when it happened.
// renewedAt is when the shard of the effect's root last heard the partition ask about its view.
func (h *History) Applied(name string, effect service.Effect, result []byte, renewedAt time.Duration) {
	e := h.effects[effectID{effect.Carrier.String(), name, string(effect.Key)}]
	d := &deed{
		at: h.now(), payload: string(effect.Payload), root: ident.Root(strings.Clone(string(effect.Root))),
		sequence: effect.Sequence, result: result,
	}
	switch {
	case e == nil || e.deed == nil && e.possible == 0:
		Violate(Truthful,
			"%s of %s happened, and every request for it was told that it did nothing", effect.Key, effect.Carrier)
	case e.deed != nil && e.deed.sequence != d.sequence:
		Violate(P7, "%s happened as row %d and as row %d", e, e.deed.sequence, d.sequence)
	case e.deed != nil && (e.deed.root != d.root || e.deed.payload != d.payload || !bytes.Equal(e.deed.result, result)):
		Violate(OneLog, "%s ran as %+v on one replica and as %+v on another", e, e.deed, d)
	case e.deed != nil:
	case renewedAt+h.lease < e.firstSent.at:
		Violate(P2, "%s was sent at %v and accepted, and its sink last reached the authority at %v",
			e, e.firstSent.at, renewedAt)
	case e.Carrier.revokedAt[name].seen:
		Violate(Final, "%s happened after its carrier was answered REVOKED there", e)
	default:
		h.checkAuthority(e, d.root, e.firstSent.at, d, false)
		h.happened(e, d)
	}
}

func (h *History) happened(e *Effect, d *deed) {
	switch {
	case e.deed != nil:
		Violate(P7, "%s happened twice", e)
	case e.revoked:
		Violate(Final, "%s happened after it was answered REVOKED", e)
	case e.Carrier.settledBy != nil:
		Violate(P4, "%s happened after the certificate of %s had settled its carrier", e, e.Carrier.settledBy)
	}
	e.deed = d
}

// checkAuthority checks the root that an acceptance used. The deed is nil if it never happened.
func (h *History) checkAuthority(e *Effect, id ident.Root, sent time.Duration, d *deed, abandoned bool) {
	root := h.roots[id]
	if root == nil || !e.Carrier.actUnder(root) {
		Violate(Truthful, "%s ran under %s, and its rebind to that root was refused", e, id)
	}
	for _, cut := range e.Carrier.cutsUnder(root) {
		h.checkBefore(cut, e, sent, d, abandoned)
	}
}

// checkBefore holds an acceptance against the revoke of its root, or a stop of its carrier.
func (h *History) checkBefore(root *Root, e *Effect, sent time.Duration, d *deed, abandoned bool) {
	switch {
	case d != nil && root.ended.before(d.at) && (!abandoned || !root.forced):
		Violate(P1, "%s happened at %v under %s, whose revoke ended at %v", e, d.at, root, root.ended.at)
	case d != nil && root.suspensions.heldAt(d.at):
		Violate(Paused, "%s happened at %v under %s", e, d.at, root)
	case root.cut.before(sent - h.lease):
		Violate(P2, "%s was sent at %v and accepted under %s, more than a lease after its cut at %v",
			e, sent, root, root.cut.at)
	}
}
