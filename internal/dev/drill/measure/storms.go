package measure

import (
	"fmt"

	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// StormSamples is the revokes of one storm. Limits hold for each storm separately, so that
// many revokes of idle roots cannot hide a few of busy ones.
type StormSamples struct {
	// Waits has a histogram for each of stormWaits.
	Waits         map[string]Histogram `json:"waits"`
	Carriers      int64                `json:"carriers"`
	Indeterminate int64                `json:"indeterminate"`
}

// Names in StormSamples.Waits, and the start of their measures' names.
const (
	ack            = "ack"
	ackNet         = "ack_net"
	certificate    = "certificate"
	certificateNet = "certificate_net"
	firstReport    = "first_report"
)

var stormWaits = []string{ack, ackNet, certificate, certificateNet, firstReport}

const indeterminateFraction = "indeterminate_fraction"

func (s *Samples) extendStorms(storms int) {
	for len(s.Storms) < storms {
		storm := StormSamples{Waits: map[string]Histogram{}}
		for _, name := range stormWaits {
			storm.Waits[name] = Histogram{}
		}
		s.Storms = append(s.Storms, storm)
	}
}

// add takes one revoke, which nothing obstructed from the given time on.
func (s *StormSamples) add(v *record.Revoke, unobstructed record.Time) {
	s.Waits[ack].Add(since(v.Due, v.Acked))
	s.Waits[ackNet].Add(since(unobstructed, v.Acked))
	s.Waits[certificate].Add(since(v.Due, v.Certified))
	s.Waits[certificateNet].Add(since(unobstructed, v.Certified))
	s.Waits[firstReport].Add(since(v.Due, v.Reported))
	s.Carriers, s.Indeterminate = s.Carriers+int64(v.Carriers), s.Indeterminate+int64(v.Indeterminate)
}

func (s *StormSamples) merge(other StormSamples) {
	for name, waits := range s.Waits {
		waits.Merge(other.Waits[name])
	}
	s.Carriers, s.Indeterminate = s.Carriers+other.Carriers, s.Indeterminate+other.Indeterminate
}

// ByStorm returns the revoke's measures for each of the workload's storms.
func (s *Samples) ByStorm() []map[string]Value {
	all := make([]map[string]Value, len(s.Storms))
	for i, storm := range s.Storms {
		all[i] = map[string]Value{
			"revokes":             Value(storm.Waits[ack].Count()),
			indeterminateFraction: ratio(Value(storm.Indeterminate), Value(storm.Carriers)),
		}
		for name, waits := range storm.Waits {
			all[i][fmt.Sprint(name, "_p50_ms")] = waits.Percentile(50)
			all[i][fmt.Sprint(name, "_p90_ms")] = waits.Percentile(90)
			all[i][fmt.Sprint(name, "_p99_ms")] = waits.Percentile(99)
		}
	}
	return all
}

// addWorstStorm sets each p99 of the revoke to the worst storm's.
func (s *Samples) addWorstStorm(m map[string]Value) {
	names := []string{indeterminateFraction}
	for _, name := range stormWaits {
		names = append(names, name+"_p99_ms")
	}
	storms := s.ByStorm()
	for _, name := range names {
		worst := m[name]
		for _, storm := range storms {
			worst = max(worst, storm[name])
		}
		m[name] = worst
	}
}
