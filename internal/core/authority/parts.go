package authority

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// The stop of a carrier that has had several roots has a part under each. A part ends as any stop does, and waits for
// no other part, since other roots' revokes wait for its releases. But its shard calls it drained, never acknowledged.
// The carrier's home shard follows all the parts, and tells webhooks when the whole has ended.
//
// journal/parts-of-a-stop.md has the other designs.

// wholeStopPause is how often a root whose part is pending is asked again.
const wholeStopPause = 500 * time.Millisecond

// isInParts needs no other shard. A carrier gets no new root once its birth root has stopped it.
func (m *machine) isInParts(root ident.Root, carrier ident.Carrier) bool {
	return m.version >= topology.EighthVersion && (root != carrier.Birth || len(m.otherRoots(root, carrier)) > 0)
}

// settledState is the state of a cut that has drained with no abandoned permit.
func settledState(record *pb.RootRecord) string {
	if record.Stop.GetPart() {
		return revocation.Drained
	}
	return "acknowledged"
}

// oweWholeEvent runs before the stop changes anything, so that only the first request for a carrier counts.
func (m *machine) oweWholeEvent(s *pb.StopCarrier) {
	root, carrier := ident.Root(s.Root), ident.CarrierFromKey(s.Carrier)
	if root != carrier.Birth || m.outbox.Webhooks() == 0 || !m.isInParts(root, carrier) {
		return
	}
	if m.needsStopOrder(root, carrier) || m.answerToStop(root, carrier) == "" && !m.isPartial(s) {
		m.unannounced.Put(string(s.Carrier), &pb.OtherRoots{Roots: m.otherRoots(root, carrier)})
	}
}

// announceWhole takes nil too.
func (m *machine) announceWhole(whole *pb.WholeStop, timeMs int64) {
	if whole == nil || !m.unannounced.Has(string(whole.Carrier)) {
		return
	}
	m.unannounced.Delete(string(whole.Carrier))
	if whole.Event != nil {
		event := proto.CloneOf(whole.Event)
		event.TimeMs = timeMs
		m.outbox.Add(event)
	}
}

// wholeStops follows the stops in parts of the carriers whose home is this shard, until their events are queued.
type wholeStops struct {
	*loop
	submitter
	unannounced *store.Table[*pb.OtherRoots]
	following   map[ident.Carrier]bool
}

// resume follows the stops that earlier leaders have left.
func (r *wholeStops) resume() {
	r.unannounced.Scan("", func(key string, _ *pb.OtherRoots) bool {
		carrier := ident.CarrierFromKey([]byte(key))
		r.after(0, func() { r.follow(carrier) })
		return true
	})
}

func (r *wholeStops) follow(carrier ident.Carrier) {
	others := r.unannounced.Get(string(carrier.Key()))
	if others == nil || r.following[carrier] {
		return
	}
	r.following[carrier] = true
	r.gather(carrier, slices.Concat([][]byte{[]byte(carrier.Birth)}, others.Roots), revocation.WholeStop{})
}

// gather asks the first of the roots until its cut has ended, and then the rest.
func (r *wholeStops) gather(carrier ident.Carrier, roots [][]byte, whole revocation.WholeStop) {
	if len(roots) == 0 {
		ended := &pb.WholeStop{Carrier: carrier.Key(), Event: eventOfWhole(carrier, whole)}
		command := &pb.OutboxCommand{Command: &pb.OutboxCommand_WholeStop{WholeStop: ended}}
		entry := &pb.ShardEntry{Command: &pb.ShardEntry_Outbox{Outbox: command}}
		r.submit(entry, 1, adoptionDelay, func(result) { delete(r.following, carrier) })
		return
	}
	look := &pb.StopCarrier{Root: roots[0], Carrier: carrier.Key(), Order: &pb.StopOrder{}, DryRun: true}
	shard := r.leader.Map().Shard(viewRoot(roots[0]).Slot())
	replica.Call(r.leader, shard.ID, look, replica.CallOptions{Timeout: callTimeout},
		func(state *pb.StopState, err error) {
			switch {
			case errors.Is(err, reason.NotFound): // A restore has lost the root.
				whole.MayLand = true
			case err != nil || !revocation.HasEnded(state.Revocation):
				r.after(wholeStopPause, func() { r.gather(carrier, roots, whole) })
				return
			default:
				whole.Cuts, whole.MayLand = append(whole.Cuts, state.Revocation), whole.MayLand || state.Abandoned
			}
			r.gather(carrier, roots[1:], whole)
		})
}

// eventOfWhole goes by the id of the carrier's first part, so that nobody takes it for the revoke of a root.
// It returns nil if the carrier has no part of its own.
func eventOfWhole(carrier ident.Carrier, whole revocation.WholeStop) *pb.Event {
	at := slices.IndexFunc(whole.Cuts, func(cut *apiv1.Revocation) bool {
		return cut.Stop.GetCarrier() == carrier.String()
	})
	if at < 0 {
		return nil
	}
	first := whole.Cuts[at]
	sum := &apiv1.Revocation{
		Root: first.Root, Epoch: first.Epoch, Stop: first.Stop, State: whole.State(),
		RevokedBy: first.RevokedBy, Reason: first.Reason, RevokedAt: first.RevokedAt,
	}
	event := &pb.Event{Type: eventWhole, Revocation: sum}
	for _, cut := range whole.Cuts {
		sum.Carriers += cut.Carriers
		sum.Rebound += cut.Rebound
		sum.Indeterminate += cut.Indeterminate
		sum.Observed = append(sum.Observed, cut.Observed...)
		event.Parts = append(event.Parts, &apiv1.RootEpoch{Root: cut.Root, Epoch: cut.Epoch})
	}
	slices.Sort(sum.Observed)
	sum.Observed = slices.Compact(sum.Observed)
	return event
}
