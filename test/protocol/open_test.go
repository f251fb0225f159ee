package protocol

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

func TestOnlyAFenceThatMeetsAVoidablePermitEndsAResolversWait(t *testing.T) {
	w := newWorld(t)
	plain, voidable := w.root("plain", 0, "mail"), w.root("voidable", 0, "mail")
	w.permit(w.carrier(plain, "c", "mail"), "k", ident.Committed)
	open := admit(w.carrier(voidable, "c", "mail"), "k", "holder")
	open.Voidable = true
	w.expect(open, sink.Permitted)
	partition := w.layout.Partition("mail", voidable.Slot())
	await := func() *pending { return w.send(partition, &pb.AwaitFence{WaitMs: 60_000}) }

	waiting := await()
	w.revoke(plain)
	w.run(time.Second)
	w.check(!waiting.done, "a fence woke the resolver for a permit that it must not take")
	w.revoke(voidable)
	w.run(100 * time.Millisecond)
	w.check(waiting.done, "the fence did not wake the resolver")

	// A resolver that was between two polls must not miss the fence.
	late := await()
	w.run(tick)
	w.check(late.done, "a later poll waits, although no resolver has listed the permit")
	due := w.ask(partition, &pb.ListPermits{DueOnly: true, VoidableOnly: true}).(*pb.PermitPage).Permits
	w.check(len(due) == 1 && due[0].Root == voidable.Name(), "the resolver got %v", due)
	next := await()
	w.run(time.Second)
	w.check(!next.done, "a permit that was listed woke the resolver again")
}

func TestOpenPermitsKeepAnswersThroughARestartAndWithinEachRootsShare(t *testing.T) {
	w := newWorld(t)
	answer := bytes.Repeat([]byte{'a'}, limits.Result)
	keep := func(c ident.Carrier, key string) sink.Op {
		report := w.permit(c, key, ident.Open)
		report.Payload = answer
		w.expect(report, sink.Recorded)
		return report
	}
	replayed := func(c ident.Carrier, key string) {
		t.Helper()
		row := w.expect(admit(c, key, "another"), sink.Replayed).Row
		w.check(row.Outcome == ident.Open && bytes.Equal(row.Result, answer), "%s got %s", key, row.Outcome)
	}
	greedy, modest := w.carrier(w.root("greedy", 0, "mail"), "c", "mail"), w.carrier(w.root("m", 0, "mail"), "c", "mail")
	first := keep(greedy, "first")
	const beyondItsShare = 40
	for i := range beyondItsShare {
		keep(greedy, fmt.Sprint(i))
	}
	w.restart()
	w.run(time.Second)
	replayed(greedy, "first")
	w.want(w.do(admit(greedy, fmt.Sprint(beyondItsShare-1), "another")).Err(), reason.InProgress)
	keep(modest, "k")
	replayed(modest, "k")

	// A settlement without an answer takes over the kept one, and makes room for another.
	first.Outcome, first.Payload = ident.Committed, nil
	w.check(bytes.Equal(w.expect(first, sink.Recorded).Row.Result, answer), "the settlement lost the kept answer")
	keep(greedy, "last")
	replayed(greedy, "last")
}
