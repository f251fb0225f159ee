package measure

import (
	"slices"
)

// calmFloor is the least that calm counts as, in milliseconds.
const calmFloor = 10

// The measures of how late the drill's own processes were.
const (
	GeneratorLateness = "generator_lateness_p99_ms"
	OperatorLateness  = "operator_lateness_p99_ms"
)

// Measures returns every figure of the run, by its name in the report.
func (s *Samples) Measures() map[string]Value {
	whole := sum(s.Seconds)
	live := whole.Live
	count := func(name string) Value { return Value(s.Counts[name]) }
	duration, cpu := Value(s.DurationS), s.Peaks[CPUSeconds]
	calmP99, stormP99 := s.Waits[calm].Percentile(99), s.Waits[stormy].Percentile(99)
	m := map[string]Value{
		"ack_p50_ms":          whole.Ack.Percentile(50),
		"ack_max_ms":          whole.Ack.Percentile(100),
		"certificate_p50_ms":  whole.Certificate.Percentile(50),
		"certificate_max_ms":  whole.Certificate.Percentile(100),
		"finish_p99_ms":       s.Waits[finish].Percentile(99),
		"obstacle_fraction":   ratio(count(obstructed), count(revokes)),
		indeterminateFraction: ratio(count(IndeterminateCarriers), count(CertifiedCarriers)),
		DuplicateCommits:      count(DuplicateCommits),

		"live_p50_ms":          live.Percentile(50),
		"live_p99_ms":          s.worstWindow(),
		"live_overall_p99_ms":  live.Percentile(99),
		"live_max_ms":          live.Percentile(100),
		"live_calm_p99_ms":     calmP99,
		"live_storm_p99_ms":    stormP99,
		"live_p99_ratio":       ratio(stormP99, max(calmP99, calmFloor)),
		"live_failed_fraction": ratio(count(liveFailed), count(liveFailed)+count(liveConfirmed)),
		"live_outage_ms":       s.longestOutage(),
		"partition_outage_ms":  s.longestPartitionOutage(),

		"effects_per_second":          ratio(count(timedEffects), duration),
		"spawns_per_second":           ratio(count(timedSpawns), duration),
		"setup_spawns_per_second":     ratio(count(setupCarriers), s.Peaks[SpawnSeconds]),
		"cpu_us_per_effect":           ratio(cpu*1e6, count(timedEffects)),
		"effects_per_cpu_second":      ratio(count(timedEffects), cpu),
		"disk_bytes_per_effect":       ratio(s.Peaks[DiskBytes], count(LedgerRows)),
		"generator_cpu_us_per_effect": ratio(s.Peaks[GeneratorCPUSeconds]*1e6, count(timedEffects)),
		GeneratorLateness:             whole.Late.Percentile(99),
		OperatorLateness:              s.Waits[operatorLate].Percentile(99),
	}
	for _, name := range []string{
		stormDrain, recovery, certificateBytes, flooderAck, reconnect, LeaderChanges, SlowestList, CallsBusy,
		MemoryGiB, SetupSeconds, AuditSeconds,
	} {
		m[name] = s.Peaks[name]
	}
	m["paced_certificate_net_p99_ms"] = s.Waits[pacedNet].Percentile(99)
	m["stop_ack_p50_ms"], m["stop_ack_p99_ms"] = s.Waits[stopAck].Percentile(50), s.Waits[stopAck].Percentile(99)
	m["stop_certificate_p99_ms"] = s.Waits[stopCertificate].Percentile(99)
	m["stop_p99_ratio"] = ratio(m["stop_ack_p99_ms"], whole.Ack.Percentile(99))
	s.addWorstStorm(m)
	s.addGroups(m)
	s.addExcess(m, max(calmP99, calmFloor))
	return m
}

func ratio(a, b Value) Value {
	switch {
	case a >= Infinite:
		return Infinite
	case b == 0:
		return 0
	}
	return a / b
}

// Caveats says which figures mean less than they seem to.
func (s *Samples) Caveats() (notes []string) {
	if s.Counts[liveOffered] > 0 && len(s.undisturbedWindows()) == 0 {
		notes = append(notes,
			"live_p99_ms is 0 because every window touches a fault; see live_overall_p99_ms and the series")
	}
	return notes
}

// undisturbedWindows returns the windows that touch no fault.
func (s *Samples) undisturbedWindows() [][]Second {
	return slices.DeleteFunc(slices.Collect(slices.Chunk(s.Seconds, Window)), func(seconds []Second) bool {
		return slices.ContainsFunc(seconds, func(second Second) bool { return second.Disturbed })
	})
}

func (s *Samples) worstWindow() (worst Value) {
	for _, seconds := range s.undisturbedWindows() {
		worst = max(worst, sum(seconds).Live.Percentile(99))
	}
	return worst
}

// Point is one second of the series, for the requests that were due in it.
type Point struct {
	AtS            int   `json:"at_s"`
	Live           int64 `json:"live"`
	LiveP50        Value `json:"live_p50_ms"`
	LiveP99        Value `json:"live_p99_ms"`
	LiveMax        Value `json:"live_max_ms"`
	Revokes        int64 `json:"revokes"`
	AckP50         Value `json:"ack_p50_ms"`
	AckP99         Value `json:"ack_p99_ms"`
	CertificateP50 Value `json:"certificate_p50_ms"`
	CertificateP99 Value `json:"certificate_p99_ms"`
	LatenessP99    Value `json:"generator_lateness_p99_ms"`
	Sent           int64 `json:"sent"`
	Confirmed      int64 `json:"confirmed"`
	Effects        int64 `json:"effects"`
	Disturbed      bool  `json:"disturbed"`
}

// Series returns latency over time.
func (s *Samples) Series() []Point {
	points := make([]Point, len(s.Seconds))
	for i, second := range s.Seconds {
		points[i] = Point{
			AtS: i, Disturbed: second.Disturbed, Live: second.Live.Count(), Revokes: second.Ack.Count(),
			LiveP50: second.Live.Percentile(50), LiveP99: second.Live.Percentile(99),
			LiveMax: second.Live.Percentile(100),
			AckP50:  second.Ack.Percentile(50), AckP99: second.Ack.Percentile(99),
			CertificateP50: second.Certificate.Percentile(50), CertificateP99: second.Certificate.Percentile(99),
			LatenessP99: second.Late.Percentile(99), Sent: second.Sent, Confirmed: second.Confirmed,
			Effects: second.Effects,
		}
	}
	return points
}
