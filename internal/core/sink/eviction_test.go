package sink_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/reason"
)

// hoard opens as many permits as a new root is given.
func hoard(w *coretest.World, name string) (root ident.Root, opened int) {
	root = w.Root(name, 0, "mail")
	carrier := w.Carrier(root, "c", "mail")
	for {
		var ops []sink.Op
		for i := range 256 {
			op := coretest.Admit(carrier, fmt.Sprint(strings.Repeat("k", 200), opened+i), "holder")
			op.Operation = []byte(strings.Repeat("o", 256))
			ops = append(ops, op)
		}
		for _, result := range w.StartOps(ops...).Results() {
			if result.Status != sink.Permitted {
				return root, opened
			}
			opened++
		}
	}
}

func TestRootsThatAreCutWithOpenPermitsLeaveRoomForOthers(t *testing.T) {
	w := coretest.NewWorld(t)
	for i := range 24 {
		root, opened := hoard(w, fmt.Sprint("hoarder-", i))
		w.Check(opened >= 25 && (i > 3 || opened == 8192), "root %d got %d permits", i, opened)
		w.Revoke(root)
		if i == 2 {
			w.Restart()
		}
	}
}

func TestRootsWhoseOpenPermitsKeepAnswersLeaveRoomForOthers(t *testing.T) {
	w := coretest.NewWorld(t)
	for i := range 18 {
		carrier := w.Carrier(w.Root(fmt.Sprint("root-", i), 0, "mail"), "c", "mail")
		for key := range 64 {
			started := w.Permit(carrier, fmt.Sprint(key), ident.Open)
			started.Payload = make([]byte, 32<<10)
			kept := w.Expect(started, sink.Recorded).Row.Result
			w.Check(len(kept) > 0 || key > 0, "root %d has no room for its first answer", i)
		}
	}
}

func TestTwinsAreNeverUnansweredTogether(t *testing.T) {
	w := coretest.NewWorld(t)
	root := w.Root("r", 0, "mail")
	exclusive := func(carrier ident.Carrier, key string) sink.Op {
		op := coretest.Admit(carrier, key, "holder")
		op.Exclusive = true
		return op
	}
	settle := func(admit sink.Op, permit *sink.Result, outcome ident.Outcome, answer string) {
		w.Expect(sink.Op{
			Kind: sink.Settle, Carrier: admit.Carrier, Key: admit.Key, Attempt: permit.Row.Attempt,
			Outcome: outcome, Payload: []byte(answer),
		}, sink.Recorded)
	}
	a, b, c := exclusive(w.Carrier(root, "a", "mail"), "k"), exclusive(w.Carrier(root, "b", "mail"), "k"),
		exclusive(w.Carrier(root, "c", "mail"), "k")
	first := w.Expect(a, sink.Permitted)
	w.Want(w.Do(b).Err(), reason.InProgress)
	w.Expect(exclusive(b.Carrier, "other"), sink.Permitted)
	w.Expect(exclusive(w.Carrier(w.Root("stranger", 0, "mail"), "a", "mail"), "k"), sink.Permitted)
	w.Expect(coretest.Admit(w.Carrier(root, "not exclusive", "mail"), "k", "holder"), sink.Permitted)

	settle(a, first, ident.Open, "202")
	second := w.Expect(b, sink.Permitted)
	settle(b, second, ident.Open, "")
	w.Restart()
	settle(a, first, ident.Committed, "")
	w.Want(w.Do(c).Err(), reason.InProgress)
	settle(b, second, ident.Committed, "")
	w.Expect(c, sink.Permitted)
}
