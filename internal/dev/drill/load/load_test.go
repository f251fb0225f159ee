package load

import (
	"context"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
	"github.com/rootfence/rootfence/reason"
)

func near(got, want float64) bool { return math.Abs(got-want) <= 0.05*want }

// idle returns a generator with no cluster, for which the first hour is already past.
func idle(t *testing.T, seed int64) *Generator {
	return &Generator{
		ctx: t.Context(), w: &workload.Workload{Seed: seed}, rec: &record.Record{Origin: time.Now().Add(-time.Hour)},
	}
}

func TestDueTimesFollowFromTheSeedAlone(t *testing.T) {
	dueTimes := func(seed int64, draws int) (due []record.Time) {
		var mu sync.Mutex
		g := idle(t, seed)
		g.poisson(streamLive, 0, 3*ratePerSender, time.Second, 2*time.Second, func(ahead *lookahead, at record.Time) {
			for range draws {
				ahead.rng.Uint64()
			}
			mu.Lock()
			defer mu.Unlock()
			due = append(due, at)
		})
		g.busy.Wait()
		slices.Sort(due)
		return due
	}
	due := dueTimes(1, 0)
	if !slices.Equal(due, dueTimes(1, 3)) || slices.Equal(due, dueTimes(2, 0)) {
		t.Error("due times depend on something other than the seed")
	}
	longGaps := 0
	for i := range due[1:] {
		if due[i+1]-due[i] > time.Second/(3*ratePerSender) {
			longGaps++
		}
	}
	if !near(float64(len(due)), 3*ratePerSender) || !near(float64(longGaps), float64(len(due))/math.E) {
		t.Errorf("%d arrivals with %d gaps above the mean are not Poisson", len(due), longGaps)
	}
}

func TestAVacantRanksShareIsSpreadByWeight(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, live := range [][2]int{{0, 1}, {1, 3}, {499, 999}} {
		var r ranks
		r.init(1000, 1)
		if r.draw(rng) != nil {
			t.Fatal("drew a root from empty holders")
		}
		for _, rank := range live {
			r.swap(rank, nil, &root{rank: rank})
		}
		drawn := map[int]float64{}
		for range 30_000 {
			drawn[r.draw(rng).rank]++
		}
		if got := drawn[live[0]] / drawn[live[1]]; !near(got, 2) {
			t.Errorf("ranks %v are drawn in the ratio %v, want 2", live, got)
		}
	}
}

func TestPayloadSizes(t *testing.T) {
	rng, sizes := rand.New(rand.NewPCG(1, 1)), make([]int, 200_000)
	for i := range sizes {
		sizes[i] = payloadSize(rng, 128, 1024)
	}
	slices.Sort(sizes)
	median, p99, most := sizes[len(sizes)/2], sizes[len(sizes)*99/100], slices.Max(sizes)
	if !near(float64(median), 128) || !near(float64(p99), 1024) || most != 4096 {
		t.Errorf("median %d, p99 %d, largest %d", median, p99, most)
	}
}

func TestAWorkersRetries(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		errors []error
		pauses []time.Duration
		end    record.Answer
	}{
		{
			slices.Repeat([]error{reason.StaleView}, 5), []time.Duration{100 * ms, 200 * ms, 400 * ms, 800 * ms},
			record.Refused,
		},
		{
			append([]error{reason.OutcomeUnknown}, slices.Repeat([]error{reason.Overloaded}, 4)...),
			[]time.Duration{100 * ms, 200 * ms, 400 * ms, 800 * ms}, record.Uncertain,
		},
		{[]error{reason.InProgress, reason.Revoked}, []time.Duration{100 * ms}, record.Revoked},
		{[]error{reason.Invalid}, nil, record.Refused},
	} {
		g, state, end := idle(t, 0), retries{limit: liveAttempts}, record.Unsent
		var pauses []time.Duration
		for _, err := range test.errors {
			var pause time.Duration
			pause, end = state.failed(g, 0, err)
			if end == record.Unsent {
				pauses = append(pauses, pause)
			}
		}
		if !slices.Equal(pauses, test.pauses) || end != test.end {
			t.Errorf("%v: paused %v and ended as %d", test.errors, pauses, end)
		}
	}
}

func TestAgendaRunsNothingEarlyAndEverythingOnceStopped(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	clock := &record.Record{Origin: time.Now()}
	a, ran := newTimers(ctx, clock), make(chan record.Time, 3)
	note := func() { ran <- clock.Now() }
	a.add(time.Hour, note)
	a.add(30*time.Millisecond, note)
	if at := <-ran; at < 30*time.Millisecond {
		t.Errorf("a task for 30 ms ran at %v", at)
	}
	stop()
	a.wait()
	a.add(time.Hour, note)
	if len(ran) != 2 {
		t.Errorf("%d of 2 tasks ran after the stop", len(ran))
	}
}

func TestWalletKeepsTokensAcrossChunks(t *testing.T) {
	w, rec := new(tokenStore), new(record.Record)
	token := func(id record.CarrierID) string { return strings.Repeat(record.CarrierName(id), 100+int(id%90)) }
	first := w.addCarriers(rec, 20_000)
	for id := first; id < rec.Carriers.Len(); id++ {
		w.put(id, token(id))
	}
	for id := first; id < rec.Carriers.Len(); id++ {
		if w.token(id) != token(id) {
			t.Fatalf("carrier %d has the token %q", id, w.token(id))
		}
	}
}

// BenchmarkCollect times one garbage collection beside a million carriers' tokens.
func BenchmarkCollect(b *testing.B) {
	const carriers = 1_000_000
	token := strings.Repeat("t", 450)
	for name, keep := range map[string]func() any{
		"strings": func() any {
			tokens := make([]string, carriers)
			for i := range tokens {
				tokens[i] = strings.Clone(token)
			}
			return tokens
		},
		"tokenStore": func() any {
			w := new(tokenStore)
			for id := w.addCarriers(new(record.Record), carriers); id < carriers; id++ {
				w.put(id, token)
			}
			return w
		},
	} {
		b.Run(name, func(b *testing.B) {
			tokens := keep()
			for b.Loop() {
				runtime.GC()
			}
			runtime.KeepAlive(tokens)
		})
	}
}

func TestRootsDrawTheirServicesBySkew(t *testing.T) {
	for _, skew := range []float64{1, 20} {
		g := idle(t, 1)
		g.w.ServiceSkew, g.w.ServicesPerRoot = skew, &workload.Pair[int]{Low: 5, High: 50}
		g.services, g.serviceRanks = make([]service, 1000), NewZipf(1000, skew)
		rng, roots, sizes := rand.New(rand.NewPCG(1, 1)), make([]int, 1000), map[int]bool{}
		for range 1000 {
			r := g.drawReach(rng)
			if len(slices.Compact(slices.Clone(r.services))) != len(r.services) ||
				!slices.Contains(r.services, r.draw(rng)) {
				t.Fatalf("a root has the services %v", r.services)
			}
			sizes[len(r.services)] = true
			for _, service := range r.services {
				roots[service]++
			}
		}
		if len(sizes) != 46 || !sizes[5] || !sizes[50] || roots[0] < 10*roots[999] {
			t.Errorf("skew %v: %d sizes; the first service has %d roots, and the last %d",
				skew, len(sizes), roots[0], roots[999])
		}
	}
}

func TestThinCallersCarryNineTenths(t *testing.T) {
	// Faults of the workers go by an id's remainder, so every remainder must get its share.
	for remainder := range record.EffectID(100) {
		thin := 0.0
		for n := range record.EffectID(10_000) {
			if byThinCaller(100*n + remainder) {
				thin++
			}
		}
		if !near(thin, 9000) {
			t.Fatalf("they carry %v of 10,000 with the remainder %d", thin, remainder)
		}
	}
}

// When the drill stops waiting, every late effect ends at once, and with it the runs that were full.
func TestAFinishThatIsNeverSentIsNotRecorded(t *testing.T) {
	g := idle(t, 1)
	ctx, stop := context.WithCancel(t.Context())
	stop()
	g.ctx = ctx
	id, _ := g.rec.Roots.Add()
	g.finish(&root{id: id})
	if g.busy.Wait(); g.rec.RevokeSent(id) != record.Never {
		t.Error("the checker will ask for the certificate of a live root")
	}
}
