package sink_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// inEachForm runs a test with permits that stay young, and with permits that a list has promoted.
func inEachForm(t *testing.T, test func(w *coretest.World, c ident.Carrier, age func())) {
	for _, form := range []string{"young", "promoted", "restarted"} {
		t.Run(form, func(t *testing.T) {
			w := coretest.NewWorld(t)
			c := w.Carrier(w.Root("r", 0, "mail"), "c", "mail")
			test(w, c, func() {
				switch form {
				case "promoted":
					listed(w, c)
				case "restarted":
					w.Restart()
				}
			})
		})
	}
}

func listed(w *coretest.World, c ident.Carrier) (keys []string) {
	for _, p := range w.Ask(w.Layout.Partition("mail", c.Home()), &pb.ListPermits{}).(*pb.PermitPage).Permits {
		keys = append(keys, p.Key)
	}
	return keys
}

// settled takes what World.Permit returns.
func settled(b []byte, settle sink.Op) []byte {
	return sink.AppendSettled(b, settle.Attempt, "holder of "+string(settle.Key), settle.Key, []byte("ref"))
}

func sendSettleEach(w *coretest.World, c ident.Carrier, payload []byte) *coretest.Pending {
	op := sink.Op{Kind: sink.SettleEach, Payload: payload}
	return w.Send(w.Layout.Partition("mail", c.Home()), &pb.Ops{Data: op.Append(nil)})
}

func settleEach(w *coretest.World, c ident.Carrier, payload []byte) (sequences []uint64, roots []ident.Root) {
	result := sendSettleEach(w, c, payload).Results()[0]
	for in := (codec.Reader{Rest: result.Row.Result}); len(in.Rest) > 0; {
		sequence, root := sink.ReadSettled(&in, c.Birth)
		sequences, roots = append(sequences, sequence), append(roots, root)
	}
	return sequences, roots
}

func TestSettleEachCommitsOnlyTheUsualOpenAttempts(t *testing.T) {
	inEachForm(t, func(w *coretest.World, c ident.Carrier, age func()) {
		usual, failed := w.Permit(c, "usual", ident.Committed), w.Permit(c, "failed", ident.Failed)
		stopped, anothers := w.Permit(c, "stopped", ident.Open), w.Permit(c, "another's", ident.Committed)
		w.Expect(failed, sink.Recorded)
		w.Expect(stopped, sink.Recorded)
		age()
		payload := sink.AppendSettled(nil, anothers.Attempt, "a holder from lost history", nil, nil)
		payload = settled(settled(settled(settled(payload, failed), usual), usual), stopped)
		got, _ := settleEach(w, c, sink.AppendSettled(payload, 99, "nobody", nil, nil))
		w.Check(slices.Equal(got, []uint64{0, 0, 2, 0, 0, 0}), "the sequences are %v", got)
		row := w.Expect(usual, sink.Replayed).Row
		w.Check(row.Sequence == 2 && row.Outcome == ident.Committed && string(row.Result) == "usual" &&
			string(row.ExternalRef) == "ref", "the row is %+v", row)
		w.Check(slices.Equal(listed(w, c), []string{"stopped", "another's"}), "%q are open", listed(w, c))
	})
}

func TestASettlementNeedsItsPermitsCarrierAndKey(t *testing.T) {
	inEachForm(t, func(w *coretest.World, c ident.Carrier, age func()) {
		settle := w.Permit(c, "k", ident.Committed)
		otherKey, otherCarrier := settle, settle
		otherKey.Key, otherCarrier.Carrier = []byte("l"), w.Child(c, "sibling", "mail")
		age()
		w.Want(w.Do(otherKey).Err(), reason.NotFound)
		w.Want(w.Do(otherCarrier).Err(), reason.NotFound)
		w.Expect(settle, sink.Recorded)
	})
}

func TestARevokeEndsWithTheSettleEachOfItsLastPermit(t *testing.T) {
	inEachForm(t, func(w *coretest.World, c ident.Carrier, age func()) {
		settle := w.Permit(c, "k", ident.Committed)
		age()
		w.Revoke(c.Birth)
		w.Run(coretest.Lease)
		w.Check(!w.Revoke(c.Birth).Acknowledged, "it is acknowledged with a permit open")
		settleEach(w, c, settled(nil, settle))
		w.Acknowledge(c.Birth)
		w.Certified(c.Birth, c, certificate.AcceptedBeforeCut, 1)
	})
}

func TestSettleEachNamesTheRootOfAReboundCarrier(t *testing.T) {
	w := coretest.NewWorld(t)
	c, other := w.Carrier(w.Root("r", 0, "mail"), "c", "mail"), w.Root("other", 0, "mail")
	w.Must(w.Rebind(c, other))
	_, roots := settleEach(w, c, settled(nil, w.Permit(c, "k", ident.Committed)))
	w.Check(slices.Equal(roots, []ident.Root{other}), "the roots are %q", roots)
}

func TestABadOrEarlySettleEachNeverReachesTheLog(t *testing.T) {
	w := coretest.NewWorld(t)
	c := w.Carrier(w.Root("r", 0, "mail"), "c", "mail")
	whole := settled(nil, w.Permit(c, "k", ident.Committed))
	refused := func(payload []byte) {
		_, err := sendSettleEach(w, c, payload).Wait()
		w.Want(err, reason.Invalid)
	}
	for cut := range whole {
		refused(whole[:cut])
	}
	refused(sink.AppendSettled(nil, 0, "holder", nil, nil))
	refused(slices.Repeat(whole, sink.MaxSettled+1))
	w.Layout.Proto.ClusterVersion = uint32(topology.SeventhVersion)
	refused(whole)
}

// More permits than the ring holds are promoted in another order than that of their attempts.
func TestOldPermitsAreFoundWhateverPromotedNewerOnes(t *testing.T) {
	w := coretest.NewWorld(t)
	c := w.Carrier(w.Root("r", 0, "mail"), "c", "mail")
	const old = 5000
	var admits []sink.Op
	for i := range old {
		admits = append(admits, coretest.Admit(c, fmt.Sprint(i), "holder"))
	}
	w.StartOps(admits...).Results()
	w.WallStep = sink.OverdueAfter
	newer := w.Permit(c, "newer", ident.Committed)
	w.Expect(sink.Op{Kind: sink.Check, Carrier: c, Key: newer.Key, Attempt: newer.Attempt}, sink.Permitted)
	g := w.Ask(w.Layout.Partition("mail", c.Home()), &pb.GetGauges{}).(*pb.Gauges)
	w.Check(g.OpenPermits == old+1 && g.OverduePermits == old, "the gauges are %v", g)
}

func TestAPermitWhoseViewLapsesInTheLogDoesNotProceed(t *testing.T) {
	w := coretest.NewWorld(t)
	c := w.Carrier(w.Root("r", 0, "mail"), "c", "mail")
	w.Check(w.Expect(coretest.Admit(c, "prompt", "holder"), sink.Permitted).Proceed, "a prompt permit may not proceed")
	w.Hold = func(_, _ *topology.Group, _ proto.Message) bool { return true }
	entries := w.Entries
	late := w.StartOps(coretest.Admit(c, "late", "holder"))
	w.Groups[w.Layout.Partition("mail", c.Home()).ID].Role.Step()
	w.Check(w.Entries > entries && !late.Done, "the admission is not in the log")
	w.Now += 2 * coretest.Lease
	result := late.Results()[0]
	w.Check(result.Status == sink.Permitted && !result.Proceed,
		"it is %v, and proceeds: %v", result.Status, result.Proceed)
}
