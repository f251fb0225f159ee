package sink_test

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

const movedMails = 5

// mailer returns a carrier whose rows have moved.
func (w archivingWorld) mailer() ident.Carrier {
	c := w.Carrier(w.Root("r", 0, "mail"), "c", "mail")
	for _, key := range plainKeys(movedMails) {
		w.Expect(w.Permit(c, key, ident.Committed), sink.Recorded)
	}
	w.age()
	return c
}

func (w archivingWorld) stop(c ident.Carrier, waitMs uint32) *apiv1.Revocation {
	request := &pb.StopCarrier{Root: []byte(c.Birth), Carrier: c.Key(), Order: &pb.StopOrder{Actor: "ann"}}
	request.WaitMs = waitMs
	return w.Ask(w.Shard(c.Birth), request).(*pb.StopState).Revocation
}

func (w archivingWorld) hasNoCertificate(stop *apiv1.Revocation) {
	inspect := &pb.Inspect{Root: &apiv1.RootEpoch{Root: stop.Root, Epoch: stop.Epoch}, Manifest: true, Evidence: true}
	_, err := w.Send(w.Shard(ident.NewRoot(stop.Root, stop.Epoch)), inspect).Wait()
	w.Want(err, reason.Unavailable)
}

func TestAStopsAcknowledgementNeedsNoMovedRow(t *testing.T) {
	for name, test := range map[string]struct {
		outcome ident.Outcome
		// The permit stays open for openFor, and through the restart.
		openFor       time.Duration
		restarts      bool
		indeterminate uint32
	}{
		"a quick permit":     {outcome: ident.Committed},
		"a slow permit":      {outcome: ident.Committed, openFor: 2 * time.Second},
		"an unknown outcome": {outcome: ident.Unknown, indeterminate: 1},
		"an early restart":   {outcome: ident.Committed, restarts: true},
		"a late restart":     {outcome: ident.Committed, openFor: 2 * time.Second, restarts: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newArchivingWorld(t)
			c := w.mailer()
			settle := w.Permit(c, "last", test.outcome)
			w.store.packsDown = true
			w.stop(c, 0)
			w.Run(test.openFor + 20*time.Millisecond)
			w.Check(!w.stop(c, 0).Acknowledged, "it was acknowledged with an open permit")
			if test.restarts {
				w.Restart()
			}
			w.Expect(settle, sink.Recorded)
			w.Run(time.Second)
			stop := w.stop(c, 0)
			w.Check(stop.Acknowledged && stop.Indeterminate == test.indeterminate, "the stop is %v", stop)
			w.hasNoCertificate(stop)

			w.Restart()
			w.Run(time.Second)
			w.store.packsDown = false
			w.Run(3 * time.Second)
			if id := ident.NewRoot(stop.Root, stop.Epoch); test.indeterminate == 0 {
				w.Certified(id, c, certificate.AcceptedBeforeCut, movedMails+1)
			} else {
				w.Certified(id, c, certificate.Indeterminate, movedMails)
			}
		})
	}
}

func TestALeaderInDoubtAboutAStopNeedsNoMovedRow(t *testing.T) {
	w := newArchivingWorld(t)
	c := w.mailer()
	w.store.packsDown = true
	w.Check(w.stop(c, 100).Acknowledged, "the stop is not acknowledged")
	w.Restart()
	w.Run(time.Second)
	stop := w.stop(c, 0)
	w.Check(stop.Acknowledged, "after a restart, the stop is %v", stop)
	w.store.packsDown = false
	w.Run(3 * time.Second)
	w.Certified(ident.NewRoot(stop.Root, stop.Epoch), c, certificate.AcceptedBeforeCut, movedMails)
}

func TestARevokeDoesNotWaitForTheStoreBehindAnotherRootsStop(t *testing.T) {
	w := newArchivingWorld(t)
	c, second := w.mailer(), w.Root("second", 1, "mail")
	w.Expect(w.Permit(c, "last", ident.Unknown), sink.Recorded)
	w.Must(w.Rebind(c, second))
	w.store.packsDown = true
	w.stop(c, 0)
	w.Acknowledge(second)
}

func TestNoProvisionalCertificateLacksALeafThatAnEarlierOneHad(t *testing.T) {
	w := newArchivingWorld(t)
	c := w.mailer()
	first := w.Permit(c, "first", ident.Committed)
	w.Permit(c, "second", ident.Committed)
	stop := w.stop(c, 2000)
	id := ident.NewRoot(stop.Root, stop.Epoch)
	w.Check(w.RootDetail(id).Evidence.Leaves[0].Signed != nil, "the leaf is not signed")

	w.store.packsDown = true
	w.Restart()
	w.Expect(first, sink.Recorded)
	w.Run(time.Second)
	w.hasNoCertificate(stop)
}

func TestManyStopsReadTheirMovedRowsWithoutPauses(t *testing.T) {
	w := newArchivingWorld(t)
	root := w.Root("r", 0, "pay")
	var carriers []ident.Carrier
	for _, name := range plainKeys(12) {
		carriers = append(carriers, w.Carrier(root, name, "pay"))
		w.commitAll(carriers[len(carriers)-1], plainKeys(2))
	}
	w.age()
	var stopping []*coretest.Pending
	for _, c := range carriers {
		request := &pb.StopCarrier{Root: []byte(root), Carrier: c.Key(), Order: &pb.StopOrder{Actor: "ann"}}
		stopping = append(stopping, w.Send(w.Shard(root), request))
	}
	w.Run(time.Second)
	w.store.packsDown = true
	for i, c := range carriers {
		stop := must.Get(stopping[i].Wait()).(*pb.StopState).Revocation
		w.Certified(ident.NewRoot(stop.Root, stop.Epoch), c, certificate.AcceptedBeforeCut, 2)
	}
}
