package measure

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

// excess sends an effect of root 1 every 10 ms, on top of live traffic.
func (r run) excess(from, until, wait time.Duration, answer record.Answer) {
	for due := from; due < until; due += 10 * ms {
		r.Effects.At(r.effect(1, quick, due, wait, answer)).Describe(record.Excess, quick, 0)
	}
}

func requireMeasures(t *testing.T, r run, want map[string]Value) {
	t.Helper()
	got := Merge(Take(r.Record, r.w)).Measures()
	for name, value := range want {
		if got[name] != value {
			t.Errorf("%s is %v, want %v", name, got[name], value)
		}
	}
}

func TestAnOverloadIsHeldAgainstTheBestRate(t *testing.T) {
	r := newRun()
	r.w.Overloads = []workload.Overload{{At: 10, Ramp: 4, For: 6}}
	r.steady(0, 20*sec, 5*ms)
	r.steady(20*sec, 22*sec, 21*ms)
	r.steady(22*sec, 30*sec, 5*ms)
	r.excess(10*sec, 14*sec, ms, record.Confirmed)
	r.excess(14*sec, 20*sec, 7*ms, record.Refused)
	r.excess(14*sec, 15*sec, sec, record.Uncertain)
	r.excess(15*sec, 20*sec, 2*sec, record.Revoked)
	requireMeasures(t, r, map[string]Value{
		"best_confirmed_per_second": 200, "overload_sent_per_second": 300, "overload_confirmed_per_second": 100,
		"overload_loss_fraction": 0.5, "refusal_p50_ms": 7, "refusal_p99_ms": 1000, "back_to_normal_ms": 2000,
		"live_failed_fraction": 0,
	})

	r.steady(22*sec, 28*sec, 21*ms)
	requireMeasures(t, r, map[string]Value{"back_to_normal_ms": Infinite})
}

func TestExcessThatNoStreamTookIsNotCountedAsSent(t *testing.T) {
	r := newRun()
	r.w.Overloads = []workload.Overload{{At: 10, For: 10}}
	r.excess(10*sec, 20*sec, ms, record.Refused)
	r.excess(10*sec, 20*sec, ms, record.Unsent)
	requireMeasures(t, r, map[string]Value{
		"overload_sent_per_second": 100, "excess_held_back_fraction": 0.5, "refusal_p99_ms": 1000,
	})
}

func TestAFloodIsHeldAgainstCalm(t *testing.T) {
	r := newRun()
	r.w.Floods = []workload.Flood{{At: 10, For: 10}}
	r.w.Storms = append(r.w.Storms, workload.Storm{At: 15, Pick: workload.Surging})
	r.steady(0, 10*sec, 20*ms)
	r.steady(10*sec, 20*sec, 50*ms)
	r.steady(20*sec, 30*sec, 90*ms)
	r.revoke(1, 15*sec, 30*ms, 40*ms).Storm = 1
	r.revoke(2, 15*sec, 70*ms, 80*ms)
	requireMeasures(t, r, map[string]Value{
		"live_flood_p99_ms": 50, "flood_p99_ratio": 2.5, "flooder_ack_max_ms": 30, "overload_loss_fraction": 0,
	})
}
