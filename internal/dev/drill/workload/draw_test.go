package workload

import (
	"encoding/json"
	"math"
	"reflect"
	"testing"
)

func TestADrawCanBeSavedAndRunAgain(t *testing.T) {
	for seed := range int64(400) {
		draw := []func(int64) *Workload{Draw, DrawWide}[seed%2]
		text, err := json.Marshal(draw(seed))
		if err != nil {
			t.Fatal(err)
		}
		saved, err := Parse(text)
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		if !reflect.DeepEqual(saved, draw(seed)) {
			t.Errorf("%s was read as %+v", text, saved)
		}
	}
}

func TestDrawsFillTheirRanges(t *testing.T) {
	const draws = 4000
	var all []*Workload
	for seed := range int64(draws) {
		all = append(all, Draw(seed))
	}
	for name, test := range map[string]struct {
		of        func(*Workload) float64
		low, high float64
	}{
		"root skew":    {func(w *Workload) float64 { return w.RootSkew }, 0.4, 1.2},
		"carrier skew": {func(w *Workload) float64 { return w.CarrierSkew }, 0.5, 1.3},
		"service skew": {func(w *Workload) float64 { return w.ServiceSkew }, 0.8, 1.5},
		"carriers":     {func(w *Workload) float64 { return float64(w.Roots * w.StartCarriers.High) }, 80e3, 12e6},
		"depth":        {func(w *Workload) float64 { return float64(w.DelegationDepth) }, 1, 16},
		"payload":      {func(w *Workload) float64 { return float64(w.PayloadBytes.Low) }, 64, 512},
		"payload rate": {(*Workload).payloadRate, 11e6, 150e6},
		"external":     {func(w *Workload) float64 { return float64(len(w.ExternalServices)) }, 0, 12},
		"slow":         {func(w *Workload) float64 { return float64(len(w.SlowServices)) }, 0, 3},
		"lost replies": {func(w *Workload) float64 { return w.LostReplyFraction }, 0, 0.005},
		"one-shots":    {func(w *Workload) float64 { return w.OneShotFraction }, 0, 0.8},
		"replays":      {func(w *Workload) float64 { return w.ReplayFraction }, 0, 0.05},
		"races":        {func(w *Workload) float64 { return w.RaceFraction }, 0, 0.2},
		"rebinds":      {func(w *Workload) float64 { return w.RebindFraction }, 0, 0.15},
		"zombies":      {func(w *Workload) float64 { return w.ZombieFraction }, 0, 0.05},
		"busiest":      {func(w *Workload) float64 { return float64(w.Storms[1].Roots) }, 0, 200},
	} {
		low, high := math.Inf(1), math.Inf(-1)
		for _, w := range all {
			low, high = min(low, test.of(w)), max(high, test.of(w))
		}
		margin := (test.high - test.low) / 20
		if low < test.low || high > test.high || low > test.low+margin || high < test.high-margin {
			t.Errorf("%s runs from %v to %v, want %v to %v", name, low, high, test.low, test.high)
		}
	}
	for name, test := range map[string]struct {
		has   func(*Workload) bool
		share float64
	}{
		"another shape": {func(w *Workload) bool { return w.Roots != drawnRoots }, 0.25},
		"one-shots":     {func(w *Workload) bool { return w.OneShotFraction > 0 }, 0.5},
		"a surge":       {func(w *Workload) bool { return len(w.Surges) > 0 }, 1.0 / 3},
	} {
		n := 0.0
		for _, w := range all {
			if test.has(w) {
				n++
			}
		}
		if math.Abs(n/draws-test.share) > 0.03 {
			t.Errorf("%v of %d draws have %s", n, draws, name)
		}
	}
}

func TestWideDrawsFillTheirRanges(t *testing.T) {
	const draws = 4000
	services, revokes := map[int]bool{}, map[int]bool{}
	var atOnce, peaks, history, fewClients, mostClients, mostSlow, slowest float64
	for seed := range int64(draws) {
		w := DrawWide(seed)
		rate := w.Storms[0].Roots / int(w.Storms[0].Over)
		services[w.Services], revokes[rate] = true, true
		if w.Services < 6 || w.Services > 18 || rate < 80 || rate > 400 || w.payloadRate() > maxDrawnPayloadRate ||
			w.DeadRoots > 1e6 || w.HistoryEffects > 50e6 || len(w.Peaks) == 1 {
			t.Fatalf("out of range: %+v", w)
		}
		if len(w.Storms) > 2 && w.Storms[2].Roots <= 10_000 {
			atOnce++
		}
		if len(w.Peaks) > 0 && w.Peaks[0].EffectsPerSecond <= 0.6*w.EffectsPerSecond {
			peaks++
		}
		if w.DeadRoots+w.HistoryEffects > 0 {
			history++
		}
		if w.Clients < 45 { // the square root of 2,000
			fewClients++
		}
		mostClients, mostSlow = max(mostClients, float64(w.Clients)), max(mostSlow, float64(len(w.SlowServices)))
		slowest = max(slowest, float64(w.SlowEffect.Low))
	}
	if math.Abs(fewClients/draws-0.5) > 0.03 || math.Abs(mostClients-1950) > 50 || mostSlow < 16 || slowest != 300 {
		t.Errorf("%v draws have few clients, and the most is %v; up to %v services are slow, by up to %v ms",
			fewClients, mostClients, mostSlow, slowest)
	}
	near := func(n, share float64) bool { return math.Abs(n/draws-share) < 0.03 }
	if len(services) != 13 || len(revokes) != 321 ||
		!near(atOnce, 0.25) || !near(peaks, 1.0/3) || !near(history, 0.25) {
		t.Errorf("%d numbers of services and %d rates; %v revoke at once, %v have peaks and %v a history",
			len(services), len(revokes), atOnce, peaks, history)
	}
}
