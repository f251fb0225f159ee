package measure

import (
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

const (
	ms    = time.Millisecond
	sec   = time.Second
	start = 100 * sec
)

// The services of a run.
const (
	quick = iota
	slow
)

// run is a record of 30 s with one storm at 10 s. Each root has one carrier, with the root's number.
type run struct {
	*record.Record
	w *workload.Workload
}

func newRun() run {
	r := run{
		&record.Record{Start: start, End: start +
			30*sec, Services: []record.Service{{Name: "quick"}, {Name: "slow", External: true, Slow: true}}},
		&workload.Workload{Duration: 30, Storms: []workload.Storm{{At: 10}}},
	}
	for range 4 {
		root, _ := r.Roots.Add()
		_, c := r.Carriers.Add()
		c.Root = root
	}
	return r
}

func (r run) effect(root record.RootID, service int, due, wait time.Duration, answer record.Answer) record.EffectID {
	id, e := r.Effects.Add()
	e.Describe(record.Live, service, 0)
	e.Carrier, e.Root, e.Due, e.Sent, e.Done, e.Answer = record.CarrierID(root), root, start+
		due, start+due, start+due+wait, answer
	return id
}

// steady confirms an effect of root 0 every 10 ms.
func (r run) steady(from, until, wait time.Duration) {
	for due := from; due < until; due += 10 * ms {
		r.effect(0, quick, due, wait, record.Confirmed)
	}
}

func (r run) call(id record.EffectID, took time.Duration, lost bool) {
	_, call := r.Calls.Add()
	began := r.Effects.At(id).Sent + ms
	*call = record.UpstreamCall{Effect: id, Began: began, Ended: began + took, LostReply: lost}
}

func (r run) revoke(root record.RootID, due, ack, certificate time.Duration) *record.Revoke {
	at := start + due
	r.Roots.At(root).Revoke = &record.Revoke{
		Due: at, Sent: at, Acked: at + ack, Certified: at + certificate, Reported: at + certificate, Final: "12345",
	}
	return r.Roots.At(root).Revoke
}

func (r run) fault(from, until time.Duration) *record.Fault {
	r.Faults = append(r.Faults, record.Fault{Start: start + from, End: start + until})
	return &r.Faults[len(r.Faults)-1]
}

func TestMeasures(t *testing.T) {
	for _, test := range []struct {
		name  string
		build func(run)
		want  map[string]Value
	}{
		{"the worst window, and the storm over calm", func(r run) {
			r.steady(0, 5*sec, 30*ms)
			r.steady(5*sec, 10*sec, 20*ms)
			r.steady(10*sec, 15*sec, 50*ms)
			r.steady(15*sec, 30*sec, 2*ms)
			r.revoke(1, 12*sec, 7*ms, 9*ms)
		}, map[string]Value{
			"live_p99_ms": 50, "live_p99_ratio": 2.5, "live_p50_ms": 2, "effects_per_second": 100,
			"ack_p99_ms": 7, "certificate_max_ms": 9, "first_report_p99_ms": 9, "storm_drain_ms": 9,
			"certificate_bytes": 5,
		}},
		{"calm counts as 10 ms", func(r run) {
			r.steady(0, 30*sec, 2*ms)
			r.revoke(1, 12*sec, ms, ms)
		}, map[string]Value{"live_p99_ratio": 0.2, "live_outage_ms": 9}},
		{"a fault and its aftermath are left out", func(r run) {
			r.steady(0, 10*sec, 3*ms)
			r.steady(12*sec, 20*sec, 900*ms)
			r.steady(20*sec, 30*sec, 4*ms)
			r.fault(10*sec, 12*sec)
		}, map[string]Value{"live_p99_ms": 4, "live_overall_p99_ms": 900, "live_outage_ms": 2906}},
		{"a failure waits for ever, unless it is excused", func(r run) {
			r.effect(0, quick, sec, ms, record.Confirmed)
			r.effect(0, quick, sec, sec, record.Uncertain)
			r.call(r.effect(0, slow, sec, sec, record.Uncertain), ms, true)
			r.effect(1, quick, 12*sec, ms, record.Revoked)
			r.revoke(1, 12*sec, ms, ms)
		}, map[string]Value{"live_p99_ms": Infinite, "live_failed_fraction": 0.5, "live_outage_ms": 30000}},
		{"the stand-in's time is taken off, and is an obstacle", func(r run) {
			r.call(r.effect(1, slow, 12*sec, 505*ms, record.Confirmed), 500*ms, false)
			r.revoke(1, 12*sec+101*ms, 403*ms, 406*ms)
			r.revoke(2, 12*sec, ms, 2*ms)
		}, map[string]Value{
			"live_p99_ms": 5, "ack_p99_ms": 403, "ack_net_p99_ms": 3, "certificate_net_p99_ms": 6,
			"obstacle_fraction": 0.5,
		}},
		{"of a call that began after the due time, only its length is taken off", func(r run) {
			r.call(r.effect(1, slow, 12*sec+19*ms, 505*ms, record.Confirmed), 500*ms, false)
			r.revoke(1, 12*sec, 523*ms, 526*ms)
		}, map[string]Value{"ack_p99_ms": 523, "ack_net_p99_ms": 23, "certificate_net_p99_ms": 26}},
		{"a call that began after the acknowledgement is no obstacle", func(r run) {
			r.call(r.effect(1, slow, 12*sec+90*ms, 505*ms, record.Uncertain), 500*ms, false)
			r.revoke(1, 12*sec, 80*ms, 300*ms)
		}, map[string]Value{"ack_net_p99_ms": 80, "certificate_net_p99_ms": 300, "obstacle_fraction": 0}},
		{"a sink's fault obstructs only the roots that it held", func(r run) {
			r.fault(11*sec, 14*sec).Sinks = []record.SlotRange{{Service: quick, Last: ident.LastSlot}}
			r.effect(1, quick, 11*sec-ms, sec, record.Confirmed)
			r.effect(2, slow, 11*sec-ms, sec, record.Confirmed)
			r.revoke(1, 12*sec, 2010*ms, 2010*ms)
			r.revoke(2, 12*sec, 40*ms, 40*ms)
		}, map[string]Value{"ack_net_p99_ms": 40, "obstacle_fraction": 0.5, "recovery_ms": 10}},
		{"overlapping faults end together", func(r run) {
			r.fault(11*sec, 14*sec).Product = true
			r.fault(13*sec, 16*sec).Product = true
			r.fault(25*sec, 26*sec).Product = true
			r.revoke(1, 12*sec, 4200*ms, 4300*ms)
		}, map[string]Value{"recovery_ms": 300, "ack_net_p99_ms": 200}},
		{"many quick revokes do not hide another storm's slow one", func(r run) {
			r.w.Storms = append(r.w.Storms, workload.Storm{At: 12})
			for range 500 {
				root, _ := r.Roots.Add()
				r.revoke(root, 11*sec, ms, 2*ms).Carriers = 100
			}
			busy := r.revoke(1, 12*sec, 70*ms, 90*ms)
			busy.Storm, busy.Carriers, busy.Indeterminate = 1, 4, 1
		}, map[string]Value{
			"ack_p99_ms": 70, "certificate_p99_ms": 90, "certificate_net_p99_ms": 90, "certificate_p50_ms": 2,
			"indeterminate_fraction": 0.25,
		}},
		{"a root that finishes is no revoke", func(r run) {
			r.revoke(1, 12*sec, 7*ms, 9*ms)
			r.revoke(2, 12*sec, 300*ms, 20*sec).Storm = record.NoStorm
		}, map[string]Value{"ack_max_ms": 7, "certificate_max_ms": 9, "finish_p99_ms": 300}},
		{"a revoke that never ends", func(r run) {
			r.fault(11*sec, 14*sec)
			v := r.revoke(1, 12*sec, 0, 250*ms)
			v.Acked, v.Certified = 0, 0
		}, map[string]Value{
			"ack_p99_ms": Infinite, "storm_drain_ms": Infinite, "recovery_ms": Infinite, "first_report_p99_ms": 250,
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			r := newRun()
			test.build(r)
			got := Take(r.Record, r.w).Measures()
			for name, want := range test.want {
				if got[name] != want {
					t.Errorf("%s is %v, want %v", name, got[name], want)
				}
			}
			for _, name := range workload.LimitNames {
				if _, ok := got[name]; !ok {
					t.Errorf("%s can be limited, and is not reported", name)
				}
			}
		})
	}
}

func TestMergedSamplesEqualOneRun(t *testing.T) {
	first := func(r run) {
		r.steady(0, 20*sec, 3*ms)
		r.revoke(1, 12*sec, 5*ms, 6*ms)
	}
	second := func(r run) {
		r.steady(20*sec, 30*sec, 8*ms)
		r.revoke(2, 12*sec, 50*ms, 60*ms)
	}
	travelled := func(builds ...func(run)) *Samples {
		r, back := newRun(), new(Samples)
		for _, build := range builds {
			build(r)
		}
		data, err := json.Marshal(Take(r.Record, r.w))
		if err != nil || json.Unmarshal(data, back) != nil {
			t.Fatalf("samples do not survive JSON: %v", err)
		}
		return back
	}
	merged, whole := Merge(travelled(first), travelled(second)), travelled(first, second)
	// As text, a measure that was not taken equals itself.
	if fmt.Sprintf("%#v", merged.Measures()) != fmt.Sprintf("%#v", whole.Measures()) ||
		!reflect.DeepEqual(merged.Series(), whole.Series()) {
		t.Errorf("merged:\n%v\nas one run:\n%v", merged.Measures(), whole.Measures())
	}
}

func TestOnePartitionsOutageShowsWhileItsServiceCarriesOn(t *testing.T) {
	r := newRun()
	steady, stalled := ident.SlotOf(r.RootName(0)), ident.SlotOf(r.RootName(1))
	r.Services[quick].Splits = []ident.Slot{max(steady, stalled)}
	r.steady(0, 30*sec, 0)
	for due := time.Duration(0); due < 30*sec; due += 10 * ms {
		if due <= 12*sec || due >= 13*sec {
			r.effect(1, quick, due, 0, record.Confirmed)
		}
	}
	s, want := Take(r.Record, r.w), []Outage{{"quick.0", 12.001, 999}}
	if stalled > steady {
		want[0].Partition = "quick.1"
	}
	m := s.Measures()
	if m["live_outage_ms"] != 9 || m["partition_outage_ms"] != 999 || !reflect.DeepEqual(s.Outages(), want) {
		t.Errorf("the service was out for %v ms and a partition for %v: %v",
			m["live_outage_ms"], m["partition_outage_ms"], s.Outages())
	}
}

func TestGeneratorsAddUpTheirOwnCPUButNotTheProducts(t *testing.T) {
	part := &Samples{Peaks: map[string]Value{CPUSeconds: 10, GeneratorCPUSeconds: 2}}
	if peaks := Merge(part, part).Peaks; peaks[CPUSeconds] != 10 || peaks[GeneratorCPUSeconds] != 4 {
		t.Errorf("got %v", peaks)
	}
}

func TestHistogramRoundsUpByLessThanAPercent(t *testing.T) {
	for wait := time.Millisecond; wait < time.Hour; wait += wait/7 + 1 {
		h := Histogram{}
		h.Add(wait)
		if got, exact := float64(h.Percentile(99)), float64(wait)/1e6; got < exact || got > exact*1.01 {
			t.Fatalf("%v counts as %v ms", wait, got)
		}
	}
}

func TestSpecialValuesInJSON(t *testing.T) {
	data, err := json.Marshal([]Value{Infinite, Unmeasured(), 1.5})
	var back []Value
	if err != nil || string(data) != "[1e+308,null,1.5]" || json.Unmarshal(data, &back) != nil || back[0] != Infinite ||
		!math.IsNaN(float64(back[1])) {
		t.Errorf("got %s and %v, %v", data, back, err)
	}
}
