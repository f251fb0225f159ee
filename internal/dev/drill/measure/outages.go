package measure

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
)

// The report lists the longest maxOutages outages, of those that last at least listedOutageMs.
const (
	listedOutageMs = 250
	maxOutages     = 1000
)

// activity has one bit for each millisecond of timed traffic, set if a live effect was confirmed in it.
type activity []byte

// with returns p, changed in place if it is long enough, with the bits of other set too.
func (p activity) with(other activity) activity {
	p = append(p, make(activity, max(len(other)-len(p), 0))...)
	for i, bits := range other {
		p[i] |= bits
	}
	return p
}

// silences yields the start and the length, in milliseconds, of each run of unset bits.
func (p activity) silences(durationS float64) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		from, end := 0, min(int(durationS*1000), 8*len(p))
		for ms := range end + 1 {
			if ms < end && p[ms/8]&(1<<(ms%8)) == 0 {
				continue
			}
			if ms > from && !yield(from, ms-from) {
				return
			}
			from = ms + 1
		}
	}
}

func (p activity) longestSilence(durationS float64) (longest Value) {
	for _, ms := range p.silences(durationS) {
		longest = max(longest, Value(ms))
	}
	return longest
}

func (s *Samples) addActivity(service string, partition int, p activity) {
	if s.Confirmations[service] == nil {
		s.Confirmations[service] = map[int]activity{}
	}
	s.Confirmations[service][partition] = s.Confirmations[service][partition].with(p)
}

// longestOutage is the longest time in which all of one service's partitions were silent.
func (s *Samples) longestOutage() (longest Value) {
	for _, partitions := range s.Confirmations {
		var service activity
		for _, p := range partitions {
			service = service.with(p)
		}
		longest = max(longest, service.longestSilence(s.DurationS))
	}
	return longest
}

// longestPartitionOutage sees what longestOutage cannot: a service whose other partitions carry on.
func (s *Samples) longestPartitionOutage() (longest Value) {
	for _, partitions := range s.Confirmations {
		for _, p := range partitions {
			longest = max(longest, p.longestSilence(s.DurationS))
		}
	}
	return longest
}

// Outage is a time in which one partition confirmed no live effect.
type Outage struct {
	Partition string  `json:"partition"`
	AtS       float64 `json:"at_s"`
	Ms        int     `json:"ms"`
}

// Outages returns the long outages, in the order in which they began.
// They show faults that the drill did not cause itself.
func (s *Samples) Outages() (outages []Outage) {
	for service, partitions := range s.Confirmations {
		for partition, p := range partitions {
			for from, ms := range p.silences(s.DurationS) {
				if ms >= listedOutageMs {
					outages = append(outages, Outage{
						fmt.Sprintf("%s.%d", service, partition), float64(from) / 1000, ms,
					})
				}
			}
		}
	}
	byStart := func(a, b Outage) int { return cmp.Or(cmp.Compare(a.AtS, b.AtS), cmp.Compare(a.Partition, b.Partition)) }
	slices.SortFunc(outages, func(a, b Outage) int { return cmp.Or(b.Ms-a.Ms, byStart(a, b)) })
	return slices.SortedFunc(slices.Values(outages[:min(len(outages), maxOutages)]), byStart)
}
