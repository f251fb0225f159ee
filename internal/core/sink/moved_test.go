package sink_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// stamped returns a UUIDv7 of the present.
func (w archivingWorld) stamped(n int) string {
	now := w.Groups[w.Layout.Shards[0].ID].WallTime().UnixMilli()
	return fmt.Sprintf("%08x-%04x-7000-8000-%012x", now>>16, now&0xffff, n)
}

// age stores the rows so far, and waits until they have moved.
func (w archivingWorld) age() {
	w.Restart()
	w.Run(4 * archiveAfter)
}

// export returns the keys of a root's receipts.
func (w archivingWorld) export(service string, c ident.Carrier) (keys []string) {
	g := w.partition(service, c)
	for after, more := uint64(0), true; more; more = after != 0 {
		page := w.Ask(g, &pb.ListAcceptances{Root: []byte(c.Birth), After: after, Rows: 30}).(*pb.AcceptancePage)
		receipts, err := sink.Names{Group: g}.Unpack(c.Birth, page)
		w.Must(err)
		for _, receipt := range receipts {
			keys = append(keys, receipt.Key)
		}
		after = page.Next
	}
	return keys
}

func TestMovedRowsAreReplayedAndExportedWhileTheirRootLivesAndAfter(t *testing.T) {
	w := newArchivingWorld(t)
	c := w.Carrier(w.Root("r", 0, "pay"), "c", "pay")
	var keys []string
	var sequences []uint64
	for round := range 3 {
		w.age()
		for i := range 300 {
			keys = append(keys, w.stamped(i), fmt.Sprint("invoice-", round, "-", i))
		}
		sequences = append(sequences, w.commitAll(c, keys[len(sequences):])...)
	}
	check := func(mostReads int) {
		for _, key := range keys[:2] {
			_, reads := w.cold(coretest.Commit(c, key))
			w.Check(0 < reads && reads <= mostReads, "the replay of %s took %d reads", key, reads)
		}
		for i, key := range keys {
			got := w.Expect(coretest.Commit(c, key), sink.Replayed).Row.Sequence
			w.Check(got == sequences[i], "%s got the receipt of row %d, and had %d", key, got, sequences[i])
		}
		exported := w.export("pay", c)
		for i, key := range keys {
			w.Check(len(exported) == len(keys) && exported[sequences[i]-1] == key,
				"%d rows lack %s", len(exported), key)
		}
	}
	check(3)
	w.archive("pay", c)
	w.Certified(c.Birth, c, certificate.AcceptedBeforeCut, uint64(len(keys)))
	check(3)
}

func TestOnlyAKeyThatMayHaveMovedWaitsForTheStore(t *testing.T) {
	for _, fault := range []string{"down", "damaged", "missing"} {
		w := newArchivingWorld(t)
		c := w.Carrier(w.Root("r", 0, "pay"), "c", "pay")
		const farFuture, farPast = "ffffffff-ffff-7000-8000-000000000000", "00000000-0001-7000-8000-000000000000"
		old, late := []string{w.stamped(1), "invoice", farFuture, farPast}, w.stamped(2)
		w.commitAll(c, old)
		w.age()

		good := map[string][]byte{}
		w.store.down = fault == "down"
		for name, data := range w.store.data {
			if strings.Contains(name, "/packs/") {
				good[name], w.store.data[name] = data, bytes.Repeat([]byte{0}, len(data))
			}
			if good[name] != nil && fault == "missing" {
				delete(w.store.data, name)
			}
		}
		for _, key := range append(old, late) {
			w.Want(w.Do(coretest.Commit(c, key)).Err(), reason.Unavailable)
		}
		fresh := []string{w.stamped(3), "another invoice", farFuture + "+", farPast + "+"}
		w.commitAll(c, fresh)
		w.Expect(coretest.Commit(c, fresh[0]), sink.Replayed)

		w.store.down = false
		for name, data := range good {
			w.store.data[name] = data
		}
		w.Expect(coretest.Commit(c, late), sink.Recorded)
		for _, key := range old {
			w.Expect(coretest.Commit(c, key), sink.Replayed)
		}
	}
}

func TestAMovedAttemptKeepsItsAnswerItsFailuresAndItsAmendment(t *testing.T) {
	const answer = "the upstream's secret"
	w := newArchivingWorld(t)
	c := w.Carrier(w.Root("r", 0, "mail"), "c", "mail")
	paid, failed, unknown, open := w.stamped(1), w.stamped(2), w.stamped(3), w.stamped(4)
	settle := w.Permit(c, paid, ident.Committed)
	settle.Payload = []byte(answer)
	w.Expect(settle, sink.Recorded)
	w.Expect(coretest.GiveUp(c, failed, "h1"), sink.Recorded)
	w.Expect(coretest.GiveUp(c, failed, "h2"), sink.Recorded)
	w.Expect(w.Permit(c, unknown, ident.Unknown), sink.Recorded)
	w.Expect(coretest.GiveUp(c, open, "h1"), sink.Recorded)
	closing := w.Permit(c, open, ident.Failed)
	w.age()

	w.store.down = true
	w.Want(w.Do(settle).Err(), reason.Unavailable)
	w.Expect(closing, sink.Recorded)
	w.store.down = false

	for _, op := range []sink.Op{settle, coretest.Admit(c, paid, "h"), coretest.GiveUp(c, paid, "h")} {
		got := w.Expect(op, sink.Replayed).Row.Result
		w.Check(string(got) == answer, "operation %d got the answer %q", op.Kind, got)
	}
	for name, data := range w.store.data {
		w.Check(!bytes.Contains(data, []byte(answer)), "%s has the answer in plain text", name)
	}
	for _, spent := range []string{"h1", "h2"} {
		w.Expect(coretest.Admit(c, failed, spent), sink.Replayed)
	}
	w.Expect(w.Permit(c, failed, ident.Committed), sink.Recorded)
	amend := sink.Op{Kind: sink.Amend, Carrier: c, Key: []byte(unknown), Outcome: ident.Failed, SettledBy: []byte("al")}
	w.Expect(amend, sink.Recorded)
	w.age()
	w.Expect(amend, sink.Replayed)

	w.archive("mail", c)
	got := w.Expect(coretest.Admit(c, paid, "h"), sink.Replayed).Row.Result
	w.Check(len(got) == 0, "a root that has left gave the answer %q", got)
}

func TestApplyDecidesNothingThatWasLookedUpBeforeAMove(t *testing.T) {
	w := newArchivingWorld(t)
	c := w.Carrier(w.Root("r", 0, "mail"), "c", "mail")
	w.Expect(w.Permit(c, "sent", ident.Committed), sink.Recorded)
	w.age()

	const entryOps, allSlots = 1, "\x00\x00\xff\xff"
	admit, g := coretest.Admit(c, "sent", "h"), w.partition("mail", c)
	entry := append(codec.AppendBytes([]byte{entryOps, 0}, allSlots), 1)
	w.Groups[g.ID].Propose(codec.AppendBytes(entry, admit.Append(nil)), func(any) {})
	w.Run(coretest.Tick)
	w.Check(w.Ask(g, &pb.GetGauges{}).(*pb.Gauges).OpenPermits == 0, "a key with a moved row got a permit")

	// The second is screened while the permit is open, so Apply hands it back.
	settle := w.Permit(c, "next", ident.Committed)
	got := w.StartOps(settle, settle).Results()
	w.Check(got[0].Status == sink.Recorded && got[1].Status == sink.Replayed, "got %v and %v", got[0], got[1])
}

func TestAReboundCarrierFindsItsMovedKeysUnderEachRoot(t *testing.T) {
	w := newArchivingWorld(t)
	c := w.Carrier(w.Root("first", 0, "pay"), "c", "pay")
	keys := []string{w.stamped(1), "a", "b"}
	w.commitAll(c, keys)
	w.Must(w.Rebind(c, w.Root("second", 1, "pay")))
	w.Acknowledge(c.Birth)
	keys = append(keys, w.stamped(2), "c", "d")
	w.commitAll(c, keys[3:])
	w.age()
	for _, key := range keys {
		result, reads := w.cold(coretest.Commit(c, key))
		w.Check(result.Status == sink.Replayed && reads > 0, "%s got %v after %d reads", key, result, reads)
	}
}

func TestARootsRevokeNeedsNoMovedRowThoughAStopsLeafDoes(t *testing.T) {
	w := newArchivingWorld(t)
	root := w.Root("r", 0, "pay")
	c, sibling := w.Carrier(root, "c", "pay"), w.Carrier(root, "sibling", "pay")
	w.commitAll(c, plainKeys(600))
	w.commitAll(sibling, plainKeys(10))
	request := &pb.StopCarrier{Root: []byte(root), Carrier: c.Key(), Order: &pb.StopOrder{Actor: "ann"}, WaitMs: 2000}
	w.age()
	w.Restart()
	w.Run(time.Second)
	w.commitAll(c, []string{"recent"})

	w.store.down = true
	stop := w.Ask(w.Shard(root), request).(*pb.StopState).Revocation
	id := ident.NewRoot(stop.Root, stop.Epoch)
	w.Acknowledge(root)
	w.Run(time.Second)
	w.Certified(root, c, certificate.AcceptedBeforeCut, 601)
	w.Check(stop.Acknowledged, "the stop is %v", stop)
	inspect := &pb.Inspect{Root: &apiv1.RootEpoch{Root: stop.Root, Epoch: stop.Epoch}, Manifest: true, Evidence: true}
	_, err := w.Send(w.Shard(id), inspect).Wait()
	w.Want(err, reason.Unavailable)

	w.store.down = false
	w.Run(5 * time.Second)
	w.Certified(id, c, certificate.AcceptedBeforeCut, 601)
}
