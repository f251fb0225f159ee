package authority

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// grantWait is how long a rebind waits for its partitions before it answers that it is undecided.
const grantWait = 2 * time.Second

// rebind is one request, for carriers whose home is here, on its way through the three steps.
type rebind struct {
	*pb.Rebind
	shard uint32
	// errs has each carrier's refusal so far.
	errs  []error
	reply replica.Reply
}

// remaining returns the positions of the carriers that no step has refused.
func (b *rebind) remaining() []int {
	var positions []int
	for i, err := range b.errs {
		if err == nil {
			positions = append(positions, i)
		}
	}
	return positions
}

func (b *rebind) finish() {
	if b.reply != nil {
		b.reply(carrierResults(b.errs), nil)
		b.reply = nil
	}
}

func (r *role) takeRebind(request *pb.Rebind, reply replica.Reply) {
	shard := r.leader.Map().Shard(ident.Root(request.To).Slot())
	b := &rebind{Rebind: request, shard: uint32(shard.ID), errs: make([]error, len(request.Carriers)), reply: reply}
	// Every refusal rests on a fact that never changes, except that a carrier is unknown: a newer leader may have it.
	if all(request.Carriers, func(key []byte) bool { return r.knows(ident.CarrierFromKey(key)) }) {
		r.askAdoption(b)
	} else {
		r.leader.Read(func() { r.askAdoption(b) })
	}
}

func (r *role) knows(carrier ident.Carrier) bool {
	birth := r.root(carrier.Birth)
	return birth != nil && carrier.Ordinal != 0 && int(carrier.Ordinal) <= r.manifests.get(carrier.Birth, birth).len()
}

func (r *role) askAdoption(b *rebind) {
	adopt := &pb.Adopt{Root: b.To, Actor: b.Actor, Rights: b.Rights}
	for i, key := range b.Carriers {
		var adoption *pb.Adoption
		adoption, b.errs[i] = r.adoption(ident.CarrierFromKey(key), b.Rebind)
		if adoption != nil {
			adopt.Carriers = append(adopt.Carriers, adoption)
		}
	}
	if len(adopt.Carriers) == 0 {
		b.finish()
		return
	}
	options := replica.CallOptions{Timeout: callTimeout, Urgent: true}
	r.leader.Call(topology.GroupID(b.shard), adopt, options, func(adopted proto.Message, err error) {
		for n, i := range b.remaining() {
			b.errs[i] = err
			if err == nil {
				b.errs[i] = reason.FromProto(adopted.(*pb.CarrierResults).Errors[n])
			}
		}
		r.proposeHold(b)
	})
}

// adoption describes a carrier to the root that is to adopt it. It refuses one
// that step 2 is sure to refuse, which would only clutter that root's manifest.
func (r *role) adoption(carrier ident.Carrier, request *pb.Rebind) (*pb.Adoption, error) {
	if !r.knows(carrier) {
		return nil, reason.NotFound.Errorf("there is no carrier %s; send an id that Spawn returned", carrier)
	}
	birth := r.root(carrier.Birth)
	if err := r.mayUse(request, carrier.Birth, birth); err != nil {
		return nil, err
	}
	if err := mayHold(carrier, birth, ident.Root(request.To)); err != nil {
		return nil, err
	}
	e := r.manifests.get(carrier.Birth, birth).at(carrier.Ordinal)
	return &pb.Adoption{
		Carrier: carrier.Key(),
		Parent:  e.parent(carrier.Birth).Key(),
		Spec:    e.spec(birth.Services),
	}, nil
}

func (r *role) takeAdopt(a *pb.Adopt, reply replica.Reply) {
	decide(r, func() (any, bool) { return r.planAdopt(a) }, func(result any) { answer(reply, result) }, func() {
		r.commit(&pb.ShardEntry{Command: &pb.ShardEntry_Adopt{Adopt: a}}, reply)
	})
}

func (r *role) proposeHold(b *rebind) {
	hold := &pb.Hold{Root: b.To, Shard: b.shard, Actor: b.Actor}
	positions := b.remaining()
	for _, i := range positions {
		hold.Carriers = append(hold.Carriers, b.Carriers[i])
	}
	if len(positions) == 0 {
		b.finish()
		return
	}
	done := func(errs []error) {
		for n, err := range errs {
			b.errs[positions[n]] = err
		}
		r.awaitGrants(b)
	}
	decide(r, func() ([]error, bool) { return r.planHold(hold) }, done, func() {
		r.propose(&pb.ShardEntry{Command: &pb.ShardEntry_Hold{Hold: hold}}, func(result any) { done(result.([]error)) })
	})
}

// awaitGrants answers once the carriers' partitions have applied their feeds as
// they stand now. That covers the grants of an earlier try too.
func (r *role) awaitGrants(b *rebind) {
	reached := map[int][]uint32{}
	var waiting []uint32
	for _, i := range b.remaining() {
		carrier := ident.CarrierFromKey(b.Carriers[i])
		reached[i] = r.bornPartitions(carrier, r.root(carrier.Birth))
		waiting = append(waiting, reached[i]...)
	}
	slices.Sort(waiting)
	waiting = slices.Compact(waiting)
	if len(waiting) == 0 {
		b.finish()
		return
	}
	for _, partition := range slices.Clone(waiting) {
		r.whenDelivered(partition, grantWait, func() {
			waiting = slices.DeleteFunc(waiting, func(p uint32) bool { return p == partition })
			if len(waiting) == 0 {
				b.finish()
			}
		})
	}
	r.after(grantWait, func() {
		for i, partitions := range reached {
			if at := slices.IndexFunc(partitions, func(p uint32) bool { return slices.Contains(waiting, p) }); at >= 0 {
				b.errs[i] = reason.InProgress.Errorf(
					"the rebind of carrier %s is decided, but partition %s has not confirmed its grant; "+
						"try again",
					ident.CarrierFromKey(b.Carriers[i]), r.groupOf(partitions[at]).Name)
			}
		}
		b.finish()
	})
}
