package measure

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

// warmUp is the start of timed traffic, which does not count as calm.
const warmUp = 5 * time.Second

// taker sums up one record.
type taker struct {
	*record.Record
	w *workload.Workload
	// slow has what the stand-in did with each effect of a slow service.
	slow                map[record.EffectID]slowEffect
	stormFrom, stormEnd record.Time
	// slots has each root's slot.
	slots []ident.Slot
	added addedPartitions
}

type slowEffect struct {
	took      time.Duration
	lostReply bool
}

// Take sums up a finished run.
func Take(r *record.Record, w *workload.Workload) *Samples {
	t := &taker{Record: r, w: w, slow: map[record.EffectID]slowEffect{}, added: findAdded(r)}
	for i := range r.Calls.Len() {
		if call := r.Calls.At(i); r.Services[r.Effects.At(call.Effect).Service()].Slow {
			before := t.slow[call.Effect]
			t.slow[call.Effect] = slowEffect{before.took + call.Ended - call.Began, before.lostReply || call.LostReply}
		}
	}
	for root := range r.Roots.Len() {
		t.slots = append(t.slots, ident.SlotOf(r.RootName(root)))
	}
	s := t.blank()
	t.excuseAdded(s)
	t.takeRevokes(s)
	t.takeEndings(s)
	t.takeCounts(s)
	t.takeRefusedAttempts(s)
	t.takeSendings(s)

	var mu sync.Mutex
	parts := []*Samples{s}
	r.Effects.InParallel(runtime.GOMAXPROCS(0), func(from, to record.EffectID) {
		part := t.takeEffects(from, to)
		mu.Lock()
		defer mu.Unlock()
		parts = append(parts, part)
	})
	return Merge(parts...)
}

func (t *taker) blank() *Samples {
	duration := (t.End - t.Start).Seconds()
	s := newSamples(max(int(math.Ceil(duration)), 1))
	s.extendStorms(len(t.w.Storms))
	s.DurationS, s.Overloads = duration, overloads(t.w)
	for i := range s.Seconds {
		from := t.Start + time.Duration(i)*time.Second
		s.Seconds[i].Disturbed = t.Disturbed(from, from+time.Second-1)
	}
	return s
}

// second returns where a request that was due at the given time is filed.
func (t *taker) second(s *Samples, due record.Time) *Second {
	return &s.Seconds[min(max(int((due-t.Start)/time.Second), 0), len(s.Seconds)-1)]
}

// since returns the wait from one time until another, which may not have happened.
func since(from, until record.Time) time.Duration {
	if until == 0 || until == record.Never {
		return record.Never
	}
	return max(until-from, 0)
}

func (t *taker) takeCounts(s *Samples) {
	s.Counts[allEffects], s.Counts[replays], s.Counts[faults] = int64(t.Effects.Len()), int64(t.Replays.Len()),
		int64(len(t.Faults))
	var setUp, spawns, rebound, probes int64
	for id := range t.Carriers.Len() {
		c := t.Carriers.At(id)
		t.takeRequest(s, c.Request, c.Answer, c.Excess)
		if c.Answer == record.Confirmed && c.Sent < t.Start {
			setUp++
		} else if c.Answer == record.Confirmed && c.Done <= t.End {
			spawns++
		}
	}
	for i := range t.Rebinds.Len() {
		if t.Rebinds.At(i).Answer == record.Confirmed {
			rebound++
		}
	}
	for _, r := range t.Reconnections {
		s.Peaks[reconnect] = max(s.Peaks[reconnect], millis(since(r.Sent, r.Done)))
	}
	for _, isolation := range t.Isolations {
		probes += int64(len(isolation.Probes))
	}
	s.Counts[setupCarriers], s.Counts[timedSpawns], s.Counts[rebinds], s.Counts[leaseProbes] = setUp, spawns, rebound,
		probes
}

func (t *taker) takeEffects(from, to record.EffectID) *Samples {
	s := t.blank()
	calmWaits, stormyWaits := s.Waits[calm], s.Waits[stormy]
	calmEnd := t.Start + t.w.FirstEvent()
	confirmations := make([][]activity, len(t.Services))
	for n := range t.Services {
		confirmations[n] = make([]activity, limits.PartitionsPerService)
	}
	var timed, offered, confirmed, overtaken, lost, failed int64
	failures := map[record.Cause]int64{}
	for id := from; id < to; id++ {
		e := t.Effects.At(id)
		t.takeRequest(s, e.Request, e.Answer, e.Class() == record.Excess)
		if e.Class() != record.History && e.Answer == record.Confirmed && e.Done <= t.End {
			if timed++; e.Done >= t.Start && e.Done < t.End {
				t.second(s, e.Done).Effects++
			}
		}
		if e.Class() != record.Live {
			continue
		}
		offered++
		t.noteConfirmation(&confirmations[e.Service()][t.partitionOf(e)], e)
		t.second(s, e.Due).Late.Add(t.began(e) - e.Due)
		wait, standIn := record.Never, t.slow[id]
		switch {
		case standIn.lostReply:
			lost++
			continue
		case e.Answer == record.Confirmed:
			confirmed++
			wait = e.Done - e.Due - standIn.took
		case t.wasOvertaken(e):
			overtaken++
			continue
		default:
			failed++
			failures[e.Cause]++
		}
		t.second(s, e.Due).Live.Add(wait)
		if e.Due >= t.Start+warmUp && e.Due < calmEnd {
			calmWaits.Add(wait)
		}
		if e.Due >= t.stormFrom && e.Due <= t.stormEnd {
			stormyWaits.Add(wait)
		}
		if t.inFlood(e.Due) {
			s.Waits[flooded].Add(wait)
		}
	}
	s.Counts = map[string]int64{
		timedEffects: timed, liveOffered: offered, liveConfirmed: confirmed, liveOvertaken: overtaken, liveLost: lost,
		liveFailed: failed,
	}
	t.takeFailures(s, failures)
	for service, partitions := range confirmations {
		for partition, p := range partitions {
			if p != nil {
				s.addActivity(t.Services[service].Name, partition, p)
			}
		}
	}
	return s
}

// wasOvertaken reports that the effect's root was being revoked, or its carrier stopped, when it ended.
func (t *taker) wasOvertaken(e *record.Effect) bool {
	stopped, _ := t.Stopped(e.Carrier)
	return min(t.RevokeSent(e.Root), stopped) <= e.Done
}

func (t *taker) takeEndings(s *Samples) {
	s.Counts[stops], s.Counts[finishedCarriers] = int64(len(t.Stops)), int64(t.Finishes.Len())
	for _, stop := range t.Stops {
		s.Waits[operatorLate].Add(since(stop.Due, stop.Sent))
		s.Waits[stopAck].Add(since(stop.Due, stop.Acked))
		if stop.ID != "" || stop.Acked == 0 {
			s.Waits[stopCertificate].Add(since(stop.Due, stop.Certified))
		}
	}
}

// began returns when the generator first acted on an effect: for a one-shot, that is its spawn.
func (t *taker) began(e *record.Effect) record.Time {
	if spawned := t.Carriers.At(e.Carrier).Sent; spawned >= e.Due {
		return spawned
	}
	return e.Sent
}

// home returns the slot that decides which partition takes the effect.
func (t *taker) home(e *record.Effect) ident.Slot { return t.slots[t.Carriers.At(e.Carrier).Root] }

func (t *taker) partitionOf(e *record.Effect) int {
	if added := t.addedPartitionOf(e); added != 0 {
		return added
	}
	splits, home := t.Services[e.Service()].Splits, t.home(e)
	return sort.Search(len(splits), func(i int) bool { return splits[i] > home })
}

func (t *taker) noteConfirmation(bits *activity, e *record.Effect) {
	if *bits == nil {
		*bits = make(activity, (t.End-t.Start).Milliseconds()/8+1)
	}
	if e.Answer == record.Confirmed && e.Done >= t.Start && e.Done < t.End {
		ms := (e.Done - t.Start).Milliseconds()
		(*bits)[ms/8] |= 1 << (ms % 8)
	}
}

func (t *taker) takeRevokes(s *Samples) {
	obstacles := t.obstacles()
	type span struct{ lastDue, certified record.Time }
	storms := make([]span, len(t.w.Storms))
	var all []*record.Revoke
	for id := range t.Roots.Len() {
		v := t.Roots.At(id).Revoke
		if v == nil {
			continue
		}
		s.Peaks[certificateBytes] = max(s.Peaks[certificateBytes], Value(len(v.Final)))
		if v.Storm == record.NoStorm {
			s.Counts[finishes]++
			s.Waits[finish].Add(since(v.Due, v.Acked))
			continue
		}
		all = append(all, v)
		s.Counts[revokes]++
		s.addTimed(v)
		t.second(s, v.Due).Ack.Add(since(v.Due, v.Acked))
		t.second(s, v.Due).Certificate.Add(since(v.Due, v.Certified))
		s.Waits[operatorLate].Add(since(v.Due, v.Sent))
		unobstructed := max(v.Due, obstacles[id])
		if unobstructed > v.Due {
			s.Counts[obstructed]++
		}
		s.Storms[v.Storm].add(v, unobstructed)
		if t.w.Storms[v.Storm].Over > 0 {
			s.Waits[pacedNet].Add(since(unobstructed, v.Certified))
		}
		if t.w.Storms[v.Storm].Pick == workload.Surging {
			s.Peaks[flooderAck] = max(s.Peaks[flooderAck], millis(since(unobstructed, v.Acked)))
		}
		storm := &storms[v.Storm]
		*storm = span{max(storm.lastDue, v.Due), max(storm.certified, record.OrNever(v.Certified))}
	}
	t.stormFrom = record.Never
	for i, storm := range storms {
		if storm.lastDue != 0 {
			s.Peaks[stormDrain] = max(s.Peaks[stormDrain], millis(since(storm.lastDue, storm.certified)))
			t.stormFrom, t.stormEnd = min(t.stormFrom, t.Start+t.w.Storms[i].At.Duration()), max(t.stormEnd,
				storm.certified)
		}
	}
	for _, end := range t.faultEnds() {
		for _, v := range all {
			if v.Due < end {
				s.Peaks[recovery] = max(s.Peaks[recovery], millis(since(end, v.Certified)))
			}
		}
	}
}

// faultEnds returns the end of each run of overlapping faults.
func (t *taker) faultEnds() (ends []record.Time) {
	byStart := slices.SortedFunc(slices.Values(t.Faults), func(a, b record.Fault) int {
		return cmp.Compare(a.Start, b.Start)
	})
	for _, f := range byStart {
		if last := len(ends) - 1; last >= 0 && f.Start <= ends[last] {
			ends[last] = max(ends[last], f.End)
		} else {
			ends = append(ends, f.End)
		}
	}
	return ends
}

// obstacles returns, for each revoked root, when the last thing ended that its revoke could not but wait for.
func (t *taker) obstacles() []record.Time {
	var mu sync.Mutex
	ends := make([]record.Time, t.Roots.Len())
	revokeOf := func(root record.RootID) *record.Revoke {
		if root == record.NoRoot {
			return nil
		}
		return t.Roots.At(root).Revoke
	}
	// A fault that began after the certificate was in hand held nothing up.
	noteFault := func(root record.RootID, f *record.Fault) {
		if v := revokeOf(root); v != nil && f.Start < record.OrNever(v.Certified) {
			mu.Lock()
			defer mu.Unlock()
			ends[root] = max(ends[root], f.End)
		}
	}
	for i := range t.Calls.Len() {
		call := t.Calls.At(i)
		e := t.Effects.At(call.Effect)
		// Of a call that began after the due time, only its own length counts: the wait until it began is the
		// product's. One that began after the acknowledgement held nothing up.
		if v := revokeOf(e.Root); v != nil && t.Services[e.Service()].Slow && call.Began < record.OrNever(v.Acked) {
			ends[e.Root] = max(ends[e.Root], call.Ended-max(call.Began-v.Due, 0))
		}
	}
	for i := range t.Faults {
		if f := &t.Faults[i]; f.Product {
			for root := range t.Roots.Len() {
				noteFault(root, f)
			}
		}
	}
	t.Effects.InParallel(runtime.GOMAXPROCS(0), func(from, to record.EffectID) {
		for id := from; id < to && len(t.Faults) > 0; id++ {
			e := t.Effects.At(id)
			for i := range t.Faults {
				if f := &t.Faults[i]; e.Sent != 0 && e.Sent <= f.Start && f.Start < e.Done && t.heldBy(f, e) {
					noteFault(e.Root, f)
				}
			}
		}
	})
	return ends
}

// heldBy reports whether the effect went to a partition that one of the fault's victims led.
func (t *taker) heldBy(f *record.Fault, e *record.Effect) bool {
	home := t.home(e)
	return slices.ContainsFunc(f.Sinks, func(r record.SlotRange) bool {
		return r.Service == e.Service() && r.Added == t.addedPartitionOf(e) && r.First <= home && home <= r.Last
	})
}
