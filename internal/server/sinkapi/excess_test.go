package sinkapi

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

func TestOnlyWhatAPartitionHadNoRoomForIsRefusedAndOnlyForAMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var e excess
		flooder, other := ident.NewRoot("flooder", 1), ident.NewRoot("other", 1)
		full, calm := &topology.Group{}, &topology.Group{}
		refused := func(root ident.Root, partition *topology.Group) bool {
			return errors.Is(e.refusal(root, func() *topology.Group { return partition }), reason.Overloaded)
		}
		e.note(sink.Recorded, other, calm)
		e.note(sink.RootFull, flooder, calm)
		e.note(sink.PartitionFull, other, full)
		if !refused(flooder, calm) || !refused(other, full) || refused(other, calm) {
			t.Error("the wrong effects are refused")
		}
		time.Sleep(partitionPause)
		e.note(sink.RootFull, flooder, calm)
		if refused(other, full) || !refused(flooder, calm) {
			t.Error("the partition's pause has not ended, or the root's has")
		}
		time.Sleep(rootPause - partitionPause)
		if refused(flooder, calm) || e.roots.current.Load() != nil {
			t.Error("the root's pause has not ended")
		}
	})
}

func TestANodeThatDoesNotHostAServicePassesOnItsOverload(t *testing.T) {
	authority := &Server{services: &services{}}
	authority.services.current.Store(&serviceList{})
	for _, result := range []sink.Result{{Status: sink.RootFull}, {Status: sink.PartitionFull}} {
		r := authority.newRequest(&topology.Group{Service: "crm"}, classOf(sink.Settle), keptRoom())
		r.add(0, &sink.Op{Kind: sink.Settle, Carrier: ident.Carrier{Birth: ident.NewRoot("run", 1)}}, true)
		r.finishDraft()
		if answer := r.answer(0, &result, nil); answer.Error.GetReason() != string(reason.Overloaded) {
			t.Errorf("got %v", answer)
		}
	}
}
