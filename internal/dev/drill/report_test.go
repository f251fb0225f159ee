package drill

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/dev/drill/measure"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

func TestALateRunProvesNothingAboutSpeed(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		generator, operator time.Duration
		limits              map[string]float64
		late, passed        bool
	}{
		{4 * ms, 4 * ms, map[string]float64{"live_p99_ms": 999}, false, true},
		{6 * ms, 0, map[string]float64{"live_p99_ms": 999}, true, false},
		{0, 6 * ms, map[string]float64{"live_p99_ms": 999}, true, false},
		{6 * ms, 0, map[string]float64{"duplicate_commits": 0}, true, true},
		{6 * ms, 0, map[string]float64{workload.LatenessLimit: 7}, false, true},
	} {
		const due = 2 * time.Second
		rec := &record.Record{Start: time.Second, End: 3 * time.Second, Services: []record.Service{{Name: "s"}}}
		rec.Carriers.Add()
		_, root := rec.Roots.Add()
		root.Revoke = &record.Revoke{Due: due, Sent: due + test.operator}
		_, e := rec.Effects.Add()
		e.Due, e.Sent, e.Done, e.Answer = due, due+test.generator, due+10*ms, record.Confirmed
		report := &Report{Limits: test.limits}
		report.conclude(measure.Take(rec, &workload.Workload{Storms: []workload.Storm{{}}}))
		if report.Late != test.late || report.Passed != test.passed {
			t.Errorf("%+v: late is %v, and passed %v", test, report.Late, report.Passed)
		}
	}
}
