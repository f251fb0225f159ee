package check_test

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/dev/drill/check"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// The world's services.
const (
	atomic = iota
	external
)

// world is a small fence that does one thing at a time, and the clients that use
// it. It is correct until a test plants a fault in it.
type world struct {
	*record.Record
	now record.Time

	fenced   map[record.RootID]bool
	holders  map[record.CarrierID][]record.RootID
	manifest map[record.RootID][]record.CarrierID
	ledger   map[string][]*apiv1.Receipt
	sequence int

	// noFence makes the sinks ignore revokes. tamper changes a certificate before it is signed.
	noFence bool
	tamper  func(*predicate)
}

type predicate struct {
	Root     string            `json:"root"`
	Epoch    int               `json:"epoch"`
	Final    bool              `json:"final"`
	Verdict  string            `json:"verdict"`
	Carriers []entry           `json:"carriers"`
	Stop     map[string]string `json:"stop,omitempty"`
	Seals    map[string]any    `json:"seals,omitempty"`
	Counts   map[string]int    `json:"counts,omitempty"`
}

type entry struct {
	ID        string `json:"id"`
	Name      string `json:"name"`
	Parent    string `json:"parent"`
	Bucket    string `json:"bucket"`
	Accepted  int    `json:"accepted"`
	ReboundTo string `json:"reboundTo"`
	Ended     string `json:"ended"`
}

func newWorld() *world {
	return &world{
		Record: &record.Record{
			Prefix: "r", Services: []record.Service{{Name: "tickets"}, {Name: "mail", External: true}},
		},
		fenced: map[record.RootID]bool{}, holders: map[record.CarrierID][]record.RootID{},
		manifest: map[record.RootID][]record.CarrierID{}, ledger: map[string][]*apiv1.Receipt{},
		tamper: func(*predicate) {},
	}
}

func (w *world) tick() record.Time {
	w.now += time.Millisecond
	return w.now
}

func (w *world) root() record.RootID {
	id, root := w.Roots.Add()
	root.Created = w.tick()
	return id
}

func (w *world) spawn(root record.RootID, parent record.CarrierID) record.CarrierID {
	id, c := w.Carriers.Add()
	*c = record.Carrier{
		Request: record.Request{Sent: w.tick(), Done: w.tick()}, Root: root, Parent: parent, Answer: record.Revoked,
	}
	if !w.fenced[root] || w.noFence {
		w.manifest[root], w.holders[id] = append(w.manifest[root], id), []record.RootID{root}
		c.Answer, c.Ordinal = record.Confirmed, uint32(len(w.manifest[root]))
	}
	return id
}

func (w *world) rebind(carrier record.CarrierID, to record.RootID) *record.Rebind {
	_, rebind := w.Rebinds.Add()
	*rebind = record.Rebind{
		Request: record.Request{Sent: w.tick(), Done: w.tick()}, Carrier: carrier, To: to, Answer: record.Confirmed,
	}
	w.holders[carrier], w.manifest[to] = append(w.holders[carrier], to), append(w.manifest[to], carrier)
	return rebind
}

// holder returns the newest root that holds the carrier and is not fenced.
func (w *world) holder(carrier record.CarrierID) record.RootID {
	for _, root := range slices.Backward(w.holders[carrier]) {
		if !w.fenced[root] || w.noFence {
			return root
		}
	}
	return record.NoRoot
}

// send has a client send an effect, and the product not see it yet.
func (w *world) send(carrier record.CarrierID, service int) record.EffectID {
	id, e := w.Effects.Add()
	e.Describe(record.Live, service, 0)
	e.Carrier, e.Root, e.Due, e.Sent, e.Answer = carrier, w.Carriers.At(carrier).Root, w.now, w.tick(), record.Uncertain
	e.Done = w.now
	return id
}

// commit puts an effect into a root's ledger, and makes it real.
func (w *world) commit(id record.EffectID, root record.RootID, outcome ident.Outcome) *apiv1.Receipt {
	e, digest := w.Effects.At(id), w.PayloadDigest(id)
	w.sequence++
	service, name := w.Services[e.Service()], w.RootName(root)
	row := &apiv1.Receipt{
		Id: fmt.Sprintf("%s.0-%d", service.Name, w.sequence), Root: name, Epoch: record.Epoch,
		Outcome: outcome.String(),
		Carrier: w.Address(e.Carrier), Service: service.Name, Key: w.KeyOf(id), PayloadDigest: digest[:],
	}
	w.ledger[name] = append(w.ledger[name], row)
	if service.External {
		w.makeReal(id)
	}
	return row
}

func (w *world) makeReal(id record.EffectID) *record.UpstreamCall {
	_, call := w.Calls.Add()
	*call = record.UpstreamCall{Began: w.tick(), Ended: w.tick(), Effect: id, Real: true}
	return call
}

// decide is the sink: the first answer if there is one, then the fence, then acceptance.
func (w *world) decide(id record.EffectID) *apiv1.Receipt {
	for _, rows := range w.ledger {
		if at := slices.IndexFunc(rows, func(row *apiv1.Receipt) bool { return row.Key == w.KeyOf(id) }); at >= 0 {
			return rows[at]
		}
	}
	if root := w.holder(w.Effects.At(id).Carrier); root != record.NoRoot {
		return w.commit(id, root, ident.Committed)
	}
	return nil
}

// answer tells a client of a receipt or, without one, REVOKED.
func (w *world) answer(reply *record.Reply, row *apiv1.Receipt) {
	reply.Done, reply.Answer = w.tick(), record.Revoked
	if row != nil {
		reply.Answer, reply.Receipt, reply.Outcome = record.Confirmed, w.Receipt(row.Id),
			ident.ParseOutcome(row.Outcome)
		reply.Root = w.RootNamed(row.Root, row.Epoch)
	}
}

func (w *world) effect(carrier record.CarrierID, service int) record.EffectID {
	id := w.send(carrier, service)
	w.answer(&w.Effects.At(id).Reply, w.decide(id))
	return id
}

func (w *world) resend(id record.EffectID) *record.Reply {
	_, replay := w.Replays.Add()
	replay.Of, replay.Sent = id, w.tick()
	return &replay.Reply
}

func (w *world) replay(id record.EffectID) { w.answer(w.resend(id), w.decide(id)) }

// cut asks for a revoke, and finish carries it out.
func (w *world) cut(root record.RootID) {
	w.Roots.At(root).Revoke = &record.Revoke{Due: w.now, Sent: w.tick()}
}

func (w *world) finish(root record.RootID) *record.Revoke {
	w.fenced[root] = true
	revoke := w.Roots.At(root).Revoke
	revoke.Final, revoke.Acked, revoke.Certified = w.certify(root), w.tick(), w.tick()
	return revoke
}

func (w *world) revoke(root record.RootID) *record.Revoke {
	w.cut(root)
	return w.finish(root)
}

func (w *world) certify(root record.RootID) string {
	p := &predicate{Root: w.RootName(root), Epoch: record.Epoch, Final: true, Verdict: "quiescent"}
	for _, id := range w.manifest[root] {
		e, unknown := entry{ID: w.Address(id), Name: record.CarrierName(id), Bucket: "rejected"}, false
		if parent := w.Carriers.At(id).Parent; parent != record.NoCarrier {
			e.Parent = w.Address(parent)
		}
		for _, row := range w.ledger[p.Root] {
			if row.Carrier == e.ID && row.Outcome == "committed" {
				e.Accepted, e.Bucket = e.Accepted+1, "accepted-before-cut"
			}
			unknown = unknown || row.Carrier == e.ID && row.Outcome == "unknown"
		}
		if other := w.holder(id); unknown {
			e.Bucket, p.Verdict = "indeterminate", "indeterminate"
		} else if other != record.NoRoot && other != root {
			e.Bucket, e.ReboundTo = "rebound", w.RootName(other)
		}
		p.Carriers = append(p.Carriers, e)
	}
	w.tamper(p)
	statement, _ := json.Marshal(map[string]any{"predicate": p})
	envelope, _ := json.Marshal(map[string]any{"payload": statement, "signature": "good"})
	return string(envelope)
}

func (w *world) Ledger(_ context.Context, root string, visit func(*apiv1.Receipt)) error {
	for _, row := range w.ledger[root] {
		visit(row)
	}
	return nil
}

func (w *world) PayloadDigest(id record.EffectID) [32]byte { return sha256.Sum256([]byte{byte(id)}) }

func (w *world) Verify(envelope string) (check.Export, error) {
	if !strings.Contains(envelope, `"signature":"good"`) {
		return nil, errors.New("bad signature")
	}
	return export{}, nil
}

// export objects to a row whose result says so, as the real one does to a row outside the digests.
type export struct{}

func (export) Add(row *apiv1.Receipt) error {
	if len(row.Result) > 0 {
		return errors.New(string(row.Result))
	}
	return nil
}

func (export) Finish() error { return nil }
