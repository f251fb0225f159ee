package measure

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/base/timing"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

// throughReport returns the samples as `drill merge` reads them.
func throughReport(t *testing.T, s *Samples) (read *Samples) {
	t.Helper()
	text, err := json.Marshal(s)
	if err == nil {
		err = json.Unmarshal(text, &read)
	}
	if err != nil {
		t.Fatal(err)
	}
	return read
}

func TestTheSlowestRevokesOfAllGeneratorsMakeTheTail(t *testing.T) {
	const milli = time.Millisecond
	parts := []*Samples{newSamples(1), newSamples(1)}
	for i := range 200 {
		took := &record.RevokeTiming{Node: fmt.Sprint("sink-", i%2)}
		took.Finished = [3]time.Duration{milli, 2 * milli, 3 * milli}
		if took.Steps[timing.Cut] = 4 * milli; i >= 198 {
			took.Steps[timing.Permits], took.Node = time.Duration(i-197)*100*milli, "sink-2"
		}
		v := &record.Revoke{Due: milli, Sent: 2 * milli, Certified: 8*milli + took.Steps[timing.Permits], Timing: took}
		parts[i/100].addTimed(v)
	}
	got := Merge(throughReport(t, parts[0]), throughReport(t, parts[1])).RevokeSteps()
	for _, want := range []RevokeStep{
		{"the operator is late", 1, 1, 1, 1, 1},
		{"to the shard and back", 2, 2, 2, 2, 2},
		{"open permits settle", 0, 0, 0, 200, 150},
		{"all", 7, 7, 7, 207, 157},
	} {
		if !slices.Contains(got.Steps, want) {
			t.Errorf("%v lacks %v", got.Steps, want)
		}
	}
	for _, want := range []Finishing{{"partitions, typically: leaves", 1, 2, 3}, {"nodes, by their p99", 7, 207, 207}} {
		if !slices.Contains(got.Finishes, want) {
			t.Errorf("%v lacks %v", got.Finishes, want)
		}
	}
	if got.Revokes != 200 || len(got.Tail) != 1 || got.Tail["sink-2"] != 2 {
		t.Errorf("%d revokes have the tail %v", got.Revokes, got.Tail)
	}
}

func TestEachKindOfCallerHasItsOwnWaits(t *testing.T) {
	const due, milli = 2 * time.Second, time.Millisecond
	rec := &record.Record{Start: time.Second, End: 3 * time.Second, Services: []record.Service{{Name: "s"}}}
	rec.Carriers.Add()
	rec.Roots.Add()
	for i := range 64 {
		id, e := rec.Effects.Add()
		sending := record.Sending{Effect: id, Kind: record.Frames}
		if i >= 32 {
			sending.Kind, sending.Queued = record.JSON, 20*milli
		}
		e.Due, e.Sent, e.Done, e.Answer = due, due+milli, due+5*milli+sending.Queued, record.Confirmed
		rec.NoteSending(sending)
	}
	medians := map[string]Value{}
	for _, spread := range Merge(throughReport(t, Take(rec, &workload.Workload{}))).ByCaller() {
		medians[spread.Name] = spread.P50
	}
	const want = "map[frames:5 frames call:4 frames connection:0 json:25 json call:24 json connection:20]"
	if fmt.Sprint(medians) != want {
		t.Errorf("got %v, want %v", medians, want)
	}
}
