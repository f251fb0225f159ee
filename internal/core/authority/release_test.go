package authority_test

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

func TestNoCertificateSaysReboundToARootThatWasCut(t *testing.T) {
	for name, test := range map[string]struct {
		secondShard int
		underBirth  bool
	}{
		"a permit under the birth root, in one shard":  {0, true},
		"a permit under the birth root, in two shards": {1, true},
		"a permit under the new root, in one shard":    {0, false},
		"a permit under the new root, in two shards":   {1, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := coretest.NewWorld(t)
			busy, idle := w.Root("r", 0, coretest.Both...), w.Root("q", test.secondShard, coretest.Both...)
			c := w.Carrier(busy, "c", coretest.Both...)
			var settle sink.Op
			if test.underBirth {
				settle = w.Permit(c, "k", ident.Committed)
				w.Must(w.Rebind(c, idle))
			} else {
				w.Must(w.Rebind(c, idle))
				settle = w.Permit(c, "k", ident.Committed)
				busy, idle = idle, busy
			}
			w.Revoke(busy)
			waits := w.Revoke(idle).WaitingOn
			w.Check(len(waits) == 1 && waits[0].Step == "release" && waits[0].Carrier == c.String(), "got %v", waits)
			w.Certified(idle, c, certificate.Indeterminate, 0)
			w.Restart()
			w.Run(2 * time.Second)
			before := w.Entries
			w.Run(10 * time.Second)
			w.Check(w.Entries == before, "waiting wrote %d entries", w.Entries-before)

			w.Expect(settle, sink.Recorded)
			w.Acknowledge(busy)
			w.Acknowledge(idle)
			w.Certified(busy, c, certificate.AcceptedBeforeCut, 1)
			w.Certified(idle, c, certificate.Rejected, 0)
			w.Want(w.Do(coretest.Commit(c, "late")).Err(), reason.Revoked)
		})
	}
}

func TestALiveHolderIsNamedThoughANewerOneIsCut(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	third := w.Root("third", 1, coretest.Both...)
	w.Must(w.Rebind(c, q))
	w.Must(w.Rebind(c, third))
	w.Permit(c, "k", ident.Committed)
	w.Check(!w.Revoke(third).Acknowledged, "acknowledged with an open permit")
	w.Acknowledge(r)
	got := w.Certified(r, c, certificate.Rebound, 0).Carriers[0].ReboundTo
	w.Check(got == q.Name(), "rebound to %s", got)
}

func TestAHolderIsNotNamedUntilItsShardSaysThatItIsLive(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.Must(w.Rebind(c, q))
	coretest.HoldAll[*pb.GetEnded](w, "")
	w.Check(!w.Revoke(r).Acknowledged, "acknowledged without word of the holder")
	w.Hold = nil
	w.Acknowledge(r)
	w.Certified(r, c, certificate.Rebound, 0)
}

// Each root lists a carrier of the other, and never got it.
func TestTwoRevokesNeverWaitForEachOther(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	d := w.Carrier(q, "d", coretest.Both...)
	coretest.HoldAll[*pb.Adopts](w, "")
	w.Want(w.Rebind(c, q), reason.OutcomeUnknown)
	w.Want(w.Rebind(d, r), reason.OutcomeUnknown)
	coretest.HoldAll[*pb.Releases](w, "")
	w.Run(coretest.Tick)
	w.Revoke(r)
	w.Revoke(q)
	w.Hold = nil
	for _, root := range []ident.Root{r, q} {
		w.Acknowledge(root)
		w.Certified(root, c, certificate.Rejected, 0)
		w.Certified(root, d, certificate.Rejected, 0)
	}
}
