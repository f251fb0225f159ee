package check

import (
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// This file judges the stops and finishes of single carriers, and the seals that follow them.

// endings is the part of a judge's index that is about those.
type endings struct {
	finishes map[record.CarrierID]*record.Finish
	// stops has each root's stops that should have a certificate, and families the confirmed carriers that each takes.
	stops    map[record.RootID][]*record.Stop
	families map[*record.Stop][]record.CarrierID
}

func (j *judge) indexEndings() {
	j.endings = endings{
		map[record.CarrierID]*record.Finish{}, map[record.RootID][]*record.Stop{},
		map[*record.Stop][]record.CarrierID{},
	}
	for i := range j.Finishes.Len() {
		j.finishes[j.Finishes.At(i).Carrier] = j.Finishes.At(i)
	}
	for id := range j.Carriers.Len() {
		c := j.Carriers.At(id)
		for stop := range j.StopsOf(id) {
			if c.Answer == record.Confirmed {
				j.families[stop] = append(j.families[stop], id)
			}
			if stop.Carrier == id && (stop.ID != "" || j.RevokeSent(c.Root) > stop.Acked) {
				j.stops[c.Root] = append(j.stops[c.Root], stop)
			}
		}
	}
}

// sealClaims says which of a root's carriers are in the certificates of seals, and not in its own.
type sealClaims struct {
	Through uint32   `json:"through"`
	Listed  []uint32 `json:"listed"`
}

func (s *sealClaims) has(ordinal uint32) bool {
	_, listed := slices.BinarySearch(s.Listed, ordinal)
	return ordinal <= s.Through && !listed
}

// isSealed reports that a root's certificate calls the carrier sealed. It judges whether the carrier could be.
func (j *judge) isSealed(c *claims, root record.RootID, id record.CarrierID, t tally) bool {
	carrier := j.Carriers.At(id)
	if c.Seals == nil || carrier.Root != root || !c.Seals.has(carrier.Ordinal) {
		return false
	}
	if stopped, _ := j.Stopped(id); j.finishes[id] == nil && stopped == record.Never || t.unsettled > 0 {
		j.breach(record.BucketsTrue, "a carrier is called sealed, and had not ended or is not settled",
			"%s has %+v", j.Address(id), t)
	}
	return true
}

// judgeEnding judges how a certificate says that a carrier had ended, before a cut that was asked for at that time.
func (j *judge) judgeEnding(e *entry, id record.CarrierID, cutSent record.Time) {
	finish := j.finishes[id]
	stopSent, stopAcked := j.Stopped(id)
	hadFinished := finish != nil && finish.Answer == record.Confirmed && finish.Done < min(cutSent, stopSent)
	if e.Ended == "finished" && finish == nil || e.Ended != "finished" && hadFinished ||
		e.Ended == "stopped" && stopSent == record.Never || e.Ended == "" && stopAcked < cutSent {
		j.breach(record.BucketsTrue, "a certificate is wrong about how a carrier had ended", "%+v", *e)
	}
}

// openStop is a stop's certificate while its root's rows stream past.
type openStop struct {
	*record.Stop
	*claims
	entries  map[string]*entry
	export   Export
	mismatch error
}

func (j *judge) openStops(root record.RootID) (stops []*openStop) {
	for _, stop := range j.stops[root] {
		s := &openStop{Stop: stop, entries: map[string]*entry{}}
		if s.claims, s.export = j.open(stop.ID, stop.Sent, stop.Final); s.claims == nil {
			continue
		}
		for i := range s.Carriers {
			s.entries[s.Carriers[i].ID] = &s.Carriers[i]
		}
		stops = append(stops, s)
	}
	return stops
}

func (s *openStop) add(row *apiv1.Receipt) {
	if s.export != nil && s.mismatch == nil && s.entries[row.Carrier] != nil {
		s.mismatch = s.export.Add(row)
	}
}

// judgeStop holds a stop's certificate against the record, and against all the rows of its root.
func (j *judge) judgeStop(root record.RootID, s *openStop, tallies map[string]tally) {
	var named *record.Stop
	for stop := range j.StopsOf(s.Carrier) { // The stop of an ancestor may have come first.
		if j.HasAddress(stop.Carrier, s.Of.Carrier) {
			named = stop
		}
	}
	if named == nil || s.Of.Root != j.RootName(root) || !s.claims.Final {
		j.breach(record.CertificateComplete, "a stop's certificate is provisional, or another carrier's",
			"%s, for %s, is of %+v", s.ID, j.Address(s.Carrier), s.Of)
		return
	}
	j.judgeWholeStop(root, s, named)
	if s.export != nil && s.mismatch == nil {
		s.mismatch = s.export.Finish()
	}
	if s.mismatch != nil {
		j.breach(record.BucketsTrue, "the ledger does not match the certificate's digests", "%s: %v", s.ID, s.mismatch)
	}
	for i := range s.Carriers {
		e := &s.Carriers[i]
		id := j.CarrierNamed(e.Name)
		if !slices.Contains(slices.Collect(j.StopsOf(id)), named) {
			j.breach(record.LiveUndisturbed, "a stop took a carrier that is no descendant", "%s has %+v", s.ID, *e)
			continue
		}
		j.judgeEntry(root, e, tallies[e.ID])
		j.judgeEnding(e, id, min(named.Sent, j.RevokeSent(root)))
	}
	for _, id := range j.families[named] {
		mayBeSealed := s.Seals != nil && (j.finishes[id] != nil || len(slices.Collect(j.StopsOf(id))) > 1)
		if s.entries[j.Address(id)] == nil && !mayBeSealed {
			j.breach(record.CertificateComplete, "a stop's certificate leaves out a descendant",
				"%s lacks %s", s.ID, j.Address(id))
		}
	}
}

// judgeWholeStop requires that a certificate says so if, and only if, its carrier has had another root.
func (j *judge) judgeWholeStop(root record.RootID, s *openStop, named *record.Stop) {
	var isPart, mayBePart bool
	for _, rebind := range j.rebinds[named.Carrier] {
		isPart = isPart || rebind.To != root && rebind.Answer == record.Confirmed
		mayBePart = mayBePart || isPart || rebind.To != root && rebind.Answer == record.Uncertain
	}
	verdict := "quiescent"
	if slices.ContainsFunc(s.Carriers, func(e entry) bool { return e.Bucket == indeterminate }) {
		verdict = indeterminate
	} else if s.Of.Part {
		verdict = "part"
	}
	if isPart && !s.Of.Part || s.Of.Part && !mayBePart || s.Verdict != verdict {
		j.breach(record.BucketsTrue, "a stop's certificate has the wrong verdict, or is wrong about being a part",
			"%s is %q, and of %+v", s.ID, s.Verdict, s.Of)
	}
}

func (j *judge) judgeRespawn(i uint32) {
	if again := j.Respawns.At(i); !j.HasAddress(again.Of, again.Address) {
		j.breach(record.ExactlyOnce, "a job that was delivered again got a new carrier",
			"%s, and then %s", j.Address(again.Of), again.Address)
	}
}

// ackedFor returns when the first acknowledgement came that ends the root's authority for the carrier, or Never.
func (j *judge) ackedFor(root record.RootID, id record.CarrierID) record.Time {
	_, stopped := j.Stopped(id)
	return min(j.Acked(root), stopped)
}
