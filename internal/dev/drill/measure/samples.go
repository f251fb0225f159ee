// Package measure turns a run's record into the figures that limits bound.
//
// It works in two steps. Samples sum up a record, and the samples of generators
// that loaded one cluster together can be merged. Measures follow from samples
// alone, so a merged percentile is a true one, never an average of percentiles.
package measure

// Samples is all that the measures need from one run, or from several at once.
type Samples struct {
	DurationS float64 `json:"duration_s"`
	// Seconds has one item for each second of timed traffic, and files each request under its due time.
	Seconds []Second `json:"seconds"`
	// Waits has the histograms that do not follow the seconds, by the names below.
	Waits map[string]Histogram `json:"waits"`
	// Storms has one item for each of the workload's storms.
	Storms []StormSamples `json:"storms"`
	// Overloads has the seconds of each overload, without its ramp.
	Overloads []Span `json:"overloads,omitempty"`
	// Counts add up when samples are merged, and Peaks keep the largest.
	Counts map[string]int64 `json:"counts"`
	Peaks  map[string]Value `json:"peaks"`
	// Confirmations has the activity of each partition that was offered live effects, by service and number.
	Confirmations map[string]map[int]activity `json:"confirmations"`
	// Refused has the reasons why live effects were refused, by their text.
	Refused map[string]Refusal `json:"refused"`
	// Callers has the waits of a sample of the live effects, by their kind of caller.
	Callers map[string]Histogram `json:"callers"`
	Timed   []TimedRevoke        `json:"timed,omitempty"`
	// Groups and Processes are for the caller of Take to fill in. Of several generators, one has them.
	Groups    []Group   `json:"groups,omitempty"`
	Processes []Process `json:"processes,omitempty"`
}

// Second is the requests that were due in one second.
type Second struct {
	Live        Histogram `json:"live"`
	Ack         Histogram `json:"ack"`
	Certificate Histogram `json:"certificate"`
	// Late is how long after its due time the generator sent each live effect.
	Late Histogram `json:"late"`
	// Sent and Confirmed count the effects and spawns of every kind that were sent, or confirmed, in it.
	Sent      int64 `json:"sent"`
	Confirmed int64 `json:"confirmed"`
	// Effects counts only the effects that were confirmed in it. A spawn whose effect then fails is wasted.
	Effects int64 `json:"effects"`
	// Excess counts the requests of floods and overloads, and HeldBack those that no stream would take.
	Excess   int64 `json:"excess"`
	HeldBack int64 `json:"held_back"`
	// Disturbed says that it touches a fault or its aftermath.
	Disturbed bool `json:"disturbed"`
}

func (s *Second) merge(other Second) {
	s.Live.Merge(other.Live)
	s.Ack.Merge(other.Ack)
	s.Certificate.Merge(other.Certificate)
	s.Late.Merge(other.Late)
	s.Sent, s.Confirmed = s.Sent+other.Sent, s.Confirmed+other.Confirmed
	s.Effects += other.Effects
	s.Excess, s.HeldBack = s.Excess+other.Excess, s.HeldBack+other.HeldBack
	s.Disturbed = s.Disturbed || other.Disturbed
}

// sum returns several seconds as one.
func sum(seconds []Second) Second {
	all := Second{Live: Histogram{}, Ack: Histogram{}, Certificate: Histogram{}, Late: Histogram{}}
	for _, second := range seconds {
		all.merge(second)
	}
	return all
}

// Names in Samples.Waits.
const (
	pacedNet        = "paced_certificate_net"
	finish          = "finish"
	stopAck         = "stop_ack"
	stopCertificate = "stop_certificate"
	operatorLate    = "operator_late"
	calm            = "live_calm"
	stormy          = "live_storm"
	flooded         = "live_flood"
	refusal         = "refusal"
)

// Names in Samples.Counts. The exported ones are for the caller of Take to fill in.
const (
	liveOffered      = "live_offered"
	liveConfirmed    = "live_confirmed"
	liveFailed       = "live_failed"
	liveOvertaken    = "live_overtaken"
	liveLost         = "live_lost_reply"
	timedEffects     = "timed_effects_confirmed"
	timedSpawns      = "timed_spawns_confirmed"
	allEffects       = "effects_sent"
	setupCarriers    = "setup_carriers"
	replays          = "replays"
	rebinds          = "rebinds_confirmed"
	revokes          = "revokes"
	finishes         = "finishes"
	stops            = "stops"
	finishedCarriers = "finished_carriers"
	obstructed       = "revokes_with_obstacle"
	faults           = "faults"
	leaseProbes      = "lease_probes"

	LedgerRows            = "ledger_rows"
	DuplicateCommits      = "duplicate_commits"
	Certificates          = "certificates"
	CertifiedCarriers     = "certified_carriers"
	SealedCarriers        = "sealed_carriers"
	IndeterminateCarriers = "indeterminate_carriers"
)

// Names in Samples.Peaks, likewise. The product's use of resources is the same
// for every generator that watches it, so it belongs here. Only the generators' own CPU adds up.
const (
	stormDrain       = "storm_drain_ms"
	recovery         = "recovery_ms"
	certificateBytes = "certificate_bytes"
	reconnect        = "reconnect_ms"
	flooderAck       = "flooder_ack_max_ms"

	LeaderChanges       = "leader_changes"
	SlowestList         = "list_max_ms"
	CallsBusy           = "calls_busy_share"
	MemoryGiB           = "memory_gib"
	CPUSeconds          = "cpu_s"
	GeneratorCPUSeconds = "generator_cpu_s"
	DiskBytes           = "disk_bytes"
	SetupSeconds        = "setup_s"
	SpawnSeconds        = "setup_spawn_s"
	AuditSeconds        = "audit_s"
)

func newSamples(seconds int) *Samples {
	s := &Samples{
		Waits: map[string]Histogram{}, Counts: map[string]int64{}, Peaks: map[string]Value{},
		Confirmations: map[string]map[int]activity{}, Refused: map[string]Refusal{}, Callers: map[string]Histogram{},
	}
	for _, name := range []string{
		pacedNet, finish, stopAck, stopCertificate, operatorLate, calm, stormy, flooded, refusal,
	} {
		s.Waits[name] = Histogram{}
	}
	s.extend(seconds)
	return s
}

func (s *Samples) extend(seconds int) {
	for len(s.Seconds) < seconds {
		s.Seconds = append(s.Seconds, sum(nil))
	}
}

// Merge returns the samples of runs that started at the same moment, as one.
func Merge(parts ...*Samples) *Samples {
	s := newSamples(0)
	for _, part := range parts {
		s.DurationS = max(s.DurationS, part.DurationS)
		s.extend(len(part.Seconds))
		s.Overloads = part.Overloads // Every part has the same.
		for i, second := range part.Seconds {
			s.Seconds[i].merge(second)
		}
		for name := range s.Waits {
			s.Waits[name].Merge(part.Waits[name])
		}
		s.extendStorms(len(part.Storms))
		for i, storm := range part.Storms {
			s.Storms[i].merge(storm)
		}
		s.Groups, s.Processes = append(s.Groups, part.Groups...), append(s.Processes, part.Processes...)
		s.Timed = append(s.Timed, part.Timed...)
		for name, waits := range part.Callers {
			s.callerWaits(name).Merge(waits)
		}
		for _, refusal := range part.Refused {
			s.addRefusal(refusal)
		}
		for name, n := range part.Counts {
			s.Counts[name] += n
		}
		for name, peak := range part.Peaks {
			if name == GeneratorCPUSeconds {
				s.Peaks[name] += peak
			} else {
				s.Peaks[name] = max(s.Peaks[name], peak)
			}
		}
		for service, partitions := range part.Confirmations {
			for partition, p := range partitions {
				s.addActivity(service, partition, p)
			}
		}
	}
	return s
}
