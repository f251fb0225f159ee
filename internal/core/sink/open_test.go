package sink_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

func TestOnlyAFenceThatMeetsAVoidablePermitEndsAResolversWait(t *testing.T) {
	w := coretest.NewWorld(t)
	plain, voidable := w.Root("plain", 0, "mail"), w.Root("voidable", 0, "mail")
	w.Permit(w.Carrier(plain, "c", "mail"), "k", ident.Committed)
	open := coretest.Admit(w.Carrier(voidable, "c", "mail"), "k", "holder")
	open.Voidable = true
	w.Expect(open, sink.Permitted)
	partition := w.Layout.Partition("mail", voidable.Slot())
	await := func() *coretest.Pending { return w.Send(partition, &pb.AwaitFence{WaitMs: 60_000}) }

	waiting := await()
	w.Revoke(plain)
	w.Run(time.Second)
	w.Check(!waiting.Done, "a fence woke the resolver for a permit that it must not take")
	w.Revoke(voidable)
	w.Run(100 * time.Millisecond)
	w.Check(waiting.Done, "the fence did not wake the resolver")

	// A resolver that was between two polls must not miss the fence.
	late := await()
	w.Run(coretest.Tick)
	w.Check(late.Done, "a later poll waits, although no resolver has listed the permit")
	due := w.Ask(partition, &pb.ListPermits{DueOnly: true, VoidableOnly: true}).(*pb.PermitPage).Permits
	w.Check(len(due) == 1 && due[0].Root == voidable.Name(), "the resolver got %v", due)
	next := await()
	w.Run(time.Second)
	w.Check(!next.Done, "a permit that was listed woke the resolver again")
}

func TestOpenPermitsKeepAnswersThroughARestartAndWithinEachRootsShare(t *testing.T) {
	w := coretest.NewWorld(t)
	answer := bytes.Repeat([]byte{'a'}, limits.Result)
	keep := func(c ident.Carrier, key string) sink.Op {
		report := w.Permit(c, key, ident.Open)
		report.Payload = answer
		w.Expect(report, sink.Recorded)
		return report
	}
	replayed := func(c ident.Carrier, key string) {
		t.Helper()
		row := w.Expect(coretest.Admit(c, key, "another"), sink.Replayed).Row
		w.Check(row.Outcome == ident.Open && bytes.Equal(row.Result, answer), "%s got %s", key, row.Outcome)
	}
	greedy := w.Carrier(w.Root("greedy", 0, "mail"), "c", "mail")
	modest := w.Carrier(w.Root("m", 0, "mail"), "c", "mail")
	first := keep(greedy, "first")
	const beyondItsShare = 40
	for i := range beyondItsShare {
		keep(greedy, fmt.Sprint(i))
	}
	w.Restart()
	w.Run(time.Second)
	replayed(greedy, "first")
	w.Want(w.Do(coretest.Admit(greedy, fmt.Sprint(beyondItsShare-1), "another")).Err(), reason.InProgress)
	keep(modest, "k")
	replayed(modest, "k")

	// A settlement without an answer takes over the kept one, and makes room for another.
	first.Outcome, first.Payload = ident.Committed, nil
	w.Check(bytes.Equal(w.Expect(first, sink.Recorded).Row.Result, answer), "the settlement lost the kept answer")
	keep(greedy, "last")
	replayed(greedy, "last")
}

func TestADeadHolderFallsSilentWhateverTheWallClockSaid(t *testing.T) {
	w := coretest.NewWorld(t)
	c := w.Carrier(w.Root("r", 0, "mail"), "c", "mail")
	w.WallStep = time.Hour
	w.Permit(c, "k", ident.Committed)
	w.WallStep = 0
	w.Restart()
	var due []*apiv1.Permit
	for range 2 {
		w.Run(sink.OverdueAfter + time.Second)
		due = w.Ask(w.Layout.Partition("mail", c.Home()), &pb.ListPermits{DueOnly: true}).(*pb.PermitPage).Permits
	}
	w.Check(len(due) == 1 && due[0].Overdue && due[0].HolderState == ident.HolderSilent, "the due permits are %v", due)
}
