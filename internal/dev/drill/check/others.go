package check

import (
	"cmp"
	"runtime"
	"sync"

	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

func (j *judge) judgeSpawn(id record.CarrierID) {
	c := j.Carriers.At(id)
	switch {
	case c.Answer == record.Revoked && c.Parent != record.NoCarrier:
		j.judgeRefusal(c.Parent, c.Done, "a spawn by "+j.Address(c.Parent))
	case c.Answer == record.Revoked && j.RevokeSent(c.Root) > c.Done:
		j.breach(record.LiveUndisturbed,
			"a live root was told REVOKED", "a spawn by %s at %v", j.RootName(c.Root), c.Done)
	case c.Answer != record.Confirmed:
	case c.Sent > j.ackedFor(c.Root, id):
		j.breach(record.NothingAfterAck, "a carrier was created after the acknowledgement",
			"%s was asked for at %v; acknowledged at %v", j.Address(id), c.Sent, j.ackedFor(c.Root, id))
	case c.Parent != record.NoCarrier && !j.mayHold(c.Root, c.Parent):
		j.breach(record.BucketsTrue, "a carrier was created under a root that does not hold its parent",
			"%s, child of %s", j.Address(id), j.Address(c.Parent))
	}
}

func (j *judge) judgeRebind(i uint32) {
	rebind := j.Rebinds.At(i)
	if rebind.Answer == record.Revoked && j.RevokeSent(rebind.To) > rebind.Done {
		j.judgeRefusal(rebind.Carrier, rebind.Done,
			"the rebind of "+j.Address(rebind.Carrier)+" to "+j.RootName(rebind.To))
	}
	if rebind.Answer != record.Confirmed {
		return
	}
	settled := record.Time(j.settled[rebind.Carrier].Load())
	if settled != 0 && rebind.Sent > settled || rebind.Sent > j.Acked(rebind.To) {
		j.breach(record.BucketsTrue,
			"a carrier was rebound after a certificate had closed the matter", "%s to %s, asked for at %v",
			j.Address(rebind.Carrier), j.RootName(rebind.To), rebind.Sent)
	}
}

// judgeIsolations looks for an effect that was both sent and accepted while its sink had no current view.
func (j *judge) judgeIsolations() {
	judge := func(id record.EffectID, cut *record.Isolation) {
		e := j.Effects.At(id)
		if e.Answer == record.Confirmed && e.Done < cut.Until && e.Sent > cut.From && j.firstSent(id) > cut.From {
			j.breach(record.LeaseRespected, "a sink that had been cut off for more than a lease accepted an effect",
				"%v; %s had no lease from %v to %v",
				j.story(id), cmp.Or(cut.Node, "the whole service"), cut.From, cut.Until)
		}
	}
	whole := make([][]*record.Isolation, len(j.Services))
	for i := range j.Isolations {
		cut := &j.Isolations[i]
		if cut.Node == "" {
			whole[cut.Service] = append(whole[cut.Service], cut)
		}
		for _, id := range cut.Probes {
			judge(id, cut)
		}
	}
	j.Effects.InParallel(runtime.GOMAXPROCS(0), each(func(id record.EffectID) {
		for _, cut := range whole[j.Effects.At(id).Service()] {
			judge(id, cut)
		}
	}))
}

// A service must confirm one in minimumShare of the effects that it was offered
// outside faults. That is far below what any limit would allow, because an
// overloaded run is slow rather than wrong. Fewer than minimumSample prove nothing.
const (
	minimumShare  = 10
	minimumSample = 20
)

// judgeProgress fails a product that keeps the promises by refusing everything.
func (j *judge) judgeProgress() {
	var mu sync.Mutex
	offered, confirmed := make([]int, len(j.Services)), make([]int, len(j.Services))
	j.Effects.InParallel(runtime.GOMAXPROCS(0), func(from, to record.EffectID) {
		asked, got := make([]int, len(j.Services)), make([]int, len(j.Services))
		for id := from; id < to; id++ {
			e := j.Effects.At(id)
			if e.Class() > record.History || e.Answer == record.Revoked || j.calls[id]&lostReply != 0 ||
				j.Disturbed(e.Due, e.Due) {
				continue
			}
			asked[e.Service()]++
			if e.Answer == record.Confirmed && e.Outcome.Accepted() {
				got[e.Service()]++
			}
		}
		mu.Lock()
		defer mu.Unlock()
		for service := range asked {
			offered[service] += asked[service]
			confirmed[service] += got[service]
		}
	})
	for service, n := range offered {
		if n >= minimumSample && confirmed[service]*minimumShare < n {
			j.breach(record.Progress, "a service accepted too little for the run to prove anything",
				"%s accepted %d of the %d effects offered outside faults",
				j.Services[service].Name, confirmed[service], n)
		}
	}
}
