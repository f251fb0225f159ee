package traffic

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
)

func note(r *Recorder, service, root, refusal string, times int) {
	m, epoch := r.Meter(service), ident.NewRoot(root, 1)
	for range times {
		m.Note(r.Now(), func() Call { return Call{epoch, ident.Carrier{Birth: epoch, Ordinal: 1}, refusal} })
	}
}

func top(request *apiv1.GetTopRequest, nodes ...*Recorder) *apiv1.Top {
	parts := map[string]*apiv1.Top{}
	for i, r := range nodes {
		parts[fmt.Sprint(i)] = r.Summarize(request)
	}
	return Merge(request, parts)
}

func expect(t *testing.T, rows []*apiv1.Traffic, want ...string) {
	t.Helper()
	var got []string
	for _, row := range rows {
		got = append(got, fmt.Sprintf("%s %v %v %v", keyOfRow(row).name, row.Services, row.Effects, row.Reasons))
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestLightTrafficIsCountedExactlyOverAllNodes(t *testing.T) {
	one, two := NewRecorder(), NewRecorder()
	note(one, "pay", "a", "", 3)
	note(two, "mail", "a", "", 4)
	note(one, "pay", "b", "", 5)
	note(two, "pay", "b", "REVOKED", 2)
	all := top(&apiv1.GetTopRequest{}, one, two)
	expect(t, all.Services, "pay [pay] 8 map[REVOKED:2]", "mail [mail] 4 map[]")
	expect(t, all.Roots, "a [mail pay] 7 map[]", "b [pay] 5 map[REVOKED:2]")
	expect(t, top(&apiv1.GetTopRequest{By: ByRefusals, Limit: 1}, one, two).Carriers, "b/1/1 [pay] 5 map[REVOKED:2]")
	expect(t, top(&apiv1.GetTopRequest{Service: "pay", Root: "a"}, one, two).Roots, "a [pay] 3 map[]")
}

func TestCallsAgeThroughTheRatesAndLeaveAfterAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRecorder()
		for range 3 { // The ring goes round.
			time.Sleep(4 * time.Second)
			note(r, "pay", "a", "", 10)
			for at := periods - 1; at >= 0; at-- {
				row := top(&apiv1.GetTopRequest{}, r).Roots[0]
				if row.Effects != 10 || math.Round(row.EffectRates[at]) != 2 {
					t.Fatalf("got %v, want 10 effects, all in period %d", row, at)
				}
				time.Sleep(periodLength)
			}
			expect(t, top(&apiv1.GetTopRequest{}, r).Roots)
		}
	})
}

func TestARunawayStandsOutOfACrowdThatIsOnlySampled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRecorder()
		var crowd sync.WaitGroup
		for worker := range 4 {
			crowd.Go(func() {
				for i := range 20_000 {
					note(r, "chat", fmt.Sprint(worker, "-", i), "", 1)
				}
				r.Summarize(&apiv1.GetTopRequest{})
			})
		}
		crowd.Wait()
		note(r, "chat", "runaway", "", 20_000)
		note(r, "pay", "quiet", "", 3)
		// The estimate's standard deviation is 1,250.
		if first := top(&apiv1.GetTopRequest{}, r).Roots[0]; first.Root != "runaway" ||
			math.Abs(first.Effects-20_000) > 8_000 {
			t.Errorf("the busiest is %v, want the runaway with about 20,000", first)
		}
		expect(t, top(&apiv1.GetTopRequest{Service: "pay"}, r).Roots, "quiet [pay] 3 map[]")
		if kept := len(r.lastMinute(r.Now(), "chat", "")[0].samples); kept != mostSamples {
			t.Errorf("it keeps %d calls, want %d", kept, mostSamples)
		}
	})
}

// crowded returns a minute of 20,000 calls a second, by a million roots that are equally busy.
func crowded(services int) *Recorder {
	r := NewRecorder()
	for i := range services {
		r.Meter(fmt.Sprint(i))
	}
	const calls = 1_200_000
	for i := range calls {
		root := ident.NewRoot(fmt.Sprint("run-", i%1_000_000), 1)
		r.Meter(fmt.Sprint(i%services)).Note(time.Minute/calls*Time(i),
			func() Call { return Call{Root: root, Carrier: ident.Carrier{Birth: root, Ordinal: 1}} })
	}
	return r
}

func BenchmarkSummarize(b *testing.B) {
	for _, services := range []int{1, 12, 1000} {
		b.Run(fmt.Sprint(services), func(b *testing.B) {
			r := crowded(services)
			for b.Loop() {
				r.began = time.Now().Add(-time.Minute)
				r.Summarize(&apiv1.GetTopRequest{})
			}
		})
	}
}

// BenchmarkNote has 50,000 calls a second.
func BenchmarkNote(b *testing.B) {
	m, root, now := NewRecorder().Meter("pay"), ident.NewRoot("run-1", 1), Time(0)
	for b.Loop() {
		now += 20 * time.Microsecond
		m.Note(now, func() Call { return Call{Root: root, Carrier: ident.Carrier{Birth: root, Ordinal: 1}} })
	}
}
