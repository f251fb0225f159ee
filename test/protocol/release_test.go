package protocol

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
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
			w := newWorld(t)
			busy, idle := w.root("r", 0, both...), w.root("q", test.secondShard, both...)
			c := w.carrier(busy, "c", both...)
			var settle sink.Op
			if test.underBirth {
				settle = w.permit(c, "k", ident.Committed)
				w.must(w.rebind(c, idle))
			} else {
				w.must(w.rebind(c, idle))
				settle = w.permit(c, "k", ident.Committed)
				busy, idle = idle, busy
			}
			w.revoke(busy)
			waits := w.revoke(idle).WaitingOn
			w.check(len(waits) == 1 && waits[0].Step == "release" && waits[0].Carrier == c.String(), "got %v", waits)
			w.certified(idle, c, certificate.Indeterminate, 0)
			w.restart()
			w.run(2 * time.Second)
			before := w.entries
			w.run(10 * time.Second)
			w.check(w.entries == before, "waiting wrote %d entries", w.entries-before)

			w.expect(settle, sink.Recorded)
			w.acknowledge(busy)
			w.acknowledge(idle)
			w.certified(busy, c, certificate.AcceptedBeforeCut, 1)
			w.certified(idle, c, certificate.Rejected, 0)
			w.want(w.do(commit(c, "late")).Err(), reason.Revoked)
		})
	}
}

func TestALiveHolderIsNamedThoughANewerOneIsCut(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	third := w.root("third", 1, both...)
	w.must(w.rebind(c, q))
	w.must(w.rebind(c, third))
	w.permit(c, "k", ident.Committed)
	w.check(!w.revoke(third).Acknowledged, "acknowledged with an open permit")
	w.acknowledge(r)
	got := w.certified(r, c, certificate.Rebound, 0).Carriers[0].ReboundTo
	w.check(got == q.Name(), "rebound to %s", got)
}

func TestAHolderIsNotNamedUntilItsShardSaysThatItIsLive(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	w.must(w.rebind(c, q))
	holdAll[*pb.GetEnded](w, "")
	w.check(!w.revoke(r).Acknowledged, "acknowledged without word of the holder")
	w.hold = nil
	w.acknowledge(r)
	w.certified(r, c, certificate.Rebound, 0)
}

// Each root lists a carrier of the other, and never got it.
func TestTwoRevokesNeverWaitForEachOther(t *testing.T) {
	w, r, q, c := rebindWorld(t)
	d := w.carrier(q, "d", both...)
	holdAll[*pb.Adopt](w, "")
	w.want(w.rebind(c, q), reason.OutcomeUnknown)
	w.want(w.rebind(d, r), reason.OutcomeUnknown)
	holdAll[*pb.Releases](w, "")
	w.run(tick)
	w.revoke(r)
	w.revoke(q)
	w.hold = nil
	for _, root := range []ident.Root{r, q} {
		w.acknowledge(root)
		w.certified(root, c, certificate.Rejected, 0)
		w.certified(root, d, certificate.Rejected, 0)
	}
}
