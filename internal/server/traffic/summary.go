package traffic

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

// The orders of a list.
const (
	ByEffects  = "effects"
	ByRefusals = "refusals"
)

const (
	defaultRows = 10
	// nodeRows is more than a caller may ask for, since a root's calls may be spread over several nodes.
	nodeRows = 4 * limits.TopRows
)

// Summarize returns this node's part of the answer, for Merge.
func (r *Recorder) Summarize(request *apiv1.GetTopRequest) *apiv1.Top {
	now := r.Now()
	s := summary{now, r.lastMinute(now, request.Service, request.Root), request.By}
	return &apiv1.Top{
		Services: s.busiest(func(service string, _ *sample) uint64 { return maphash.String(hashSeed, service) },
			func(*sample) *apiv1.Traffic { return newRow("", 0, "") }),
		Roots: s.busiest(func(_ string, c *sample) uint64 { return c.rootHash },
			func(c *sample) *apiv1.Traffic { return newRow(c.Root.Name(), c.Root.Epoch(), "") }),
		Carriers: s.busiest(func(_ string, c *sample) uint64 { return c.carrierHash }, func(c *sample) *apiv1.Traffic {
			return newRow(c.Carrier.Birth.Name(), c.Carrier.Birth.Epoch(), c.Carrier.String())
		}),
	}
}

type summary struct {
	now     Time
	batches []batch
	by      string
}

type counts struct{ effects, refusals float64 }

// busierFirst breaks a tie by the other count.
func busierFirst(by string, a, b counts) int {
	effects, refusals := cmp.Compare(b.effects, a.effects), cmp.Compare(b.refusals, a.refusals)
	if by == ByRefusals {
		return cmp.Or(refusals, effects)
	}
	return cmp.Or(effects, refusals)
}

// grouping returns the key of a sample's group.
type grouping func(service string, call *sample) uint64

// busiest groups the samples, and makes rows only for the largest groups.
func (s summary) busiest(keyOf grouping, rowOf func(*sample) *apiv1.Traffic) []*apiv1.Traffic {
	rows := map[uint64]*apiv1.Traffic{}
	for _, g := range s.largestGroups(keyOf) {
		rows[g.key] = rowOf(g.first)
	}
	for _, b := range s.batches {
		for i := range b.samples {
			if row := rows[keyOf(b.service, &b.samples[i])]; row != nil {
				s.addSample(row, &b, &b.samples[i])
			}
		}
	}
	return slices.Collect(maps.Values(rows))
}

type group struct {
	key   uint64
	first *sample
	counts
}

func (s summary) largestGroups(keyOf grouping) []group {
	var groups []group
	places := map[uint64]int{}
	for _, b := range s.batches {
		for i := range b.samples {
			key := keyOf(b.service, &b.samples[i])
			place, known := places[key]
			if !known {
				place = len(groups)
				places[key], groups = place, append(groups, group{key: key, first: &b.samples[i]})
			}
			if b.samples[i].Refusal == "" {
				groups[place].effects += b.weight
			} else {
				groups[place].refusals += b.weight
			}
		}
	}
	slices.SortFunc(groups, func(a, b group) int { return busierFirst(s.by, a.counts, b.counts) })
	return groups[:min(len(groups), nodeRows)]
}

func newRow(root string, epoch uint32, carrier string) *apiv1.Traffic {
	return &apiv1.Traffic{
		Root: root, Epoch: epoch, Carrier: carrier, Reasons: map[string]float64{},
		EffectRates: make([]float64, periods), RefusalRates: make([]float64, periods),
	}
}

func (s summary) addSample(row *apiv1.Traffic, b *batch, call *sample) {
	addService(row, b.service)
	at, rate := periods-1-max(s.now-call.at, 0)/periodLength, b.weight/periodLength.Seconds()
	if call.Refusal == "" {
		row.Effects += b.weight
		row.EffectRates[at] += rate
		return
	}
	row.Refusals += b.weight
	row.Reasons[call.Refusal] += b.weight
	row.RefusalRates[at] += rate
}

func addService(row *apiv1.Traffic, service string) {
	if at, known := slices.BinarySearch(row.Services, service); !known {
		row.Services = slices.Insert(row.Services, at, service)
	}
}

// Merge adds up the nodes' parts, by their names. A node with a nil part is unreachable.
func Merge(request *apiv1.GetTopRequest, parts map[string]*apiv1.Top) *apiv1.Top {
	top := &apiv1.Top{}
	for _, node := range slices.Sorted(maps.Keys(parts)) {
		part := parts[node]
		if part == nil {
			top.Unreachable = append(top.Unreachable, node)
			continue
		}
		top.Services = append(top.Services, part.Services...)
		top.Roots = append(top.Roots, part.Roots...)
		top.Carriers = append(top.Carriers, part.Carriers...)
	}
	for _, list := range []*[]*apiv1.Traffic{&top.Services, &top.Roots, &top.Carriers} {
		*list = mergeRows(request, *list)
	}
	return top
}

// rowKey is what a row is about.
type rowKey struct {
	name  string
	epoch uint32
}

func keyOfRow(row *apiv1.Traffic) rowKey {
	return rowKey{cmp.Or(row.Carrier, row.Root, cmp.Or(row.Services...)), row.Epoch}
}

func mergeRows(request *apiv1.GetTopRequest, parts []*apiv1.Traffic) []*apiv1.Traffic {
	sums := map[rowKey]*apiv1.Traffic{}
	for _, part := range parts {
		key := keyOfRow(part)
		if sums[key] == nil {
			sums[key] = newRow(part.Root, part.Epoch, part.Carrier)
		}
		addRow(sums[key], part)
	}
	rows := slices.SortedFunc(maps.Values(sums), func(a, b *apiv1.Traffic) int {
		return cmp.Or(busierFirst(request.By, counts{a.Effects, a.Refusals}, counts{b.Effects, b.Refusals}),
			cmp.Compare(keyOfRow(a).name, keyOfRow(b).name), cmp.Compare(a.Epoch, b.Epoch))
	})
	return rows[:min(len(rows), int(cmp.Or(request.Limit, defaultRows)))]
}

func addRow(sum, part *apiv1.Traffic) {
	sum.Effects, sum.Refusals = sum.Effects+part.Effects, sum.Refusals+part.Refusals
	for _, service := range part.Services {
		addService(sum, service)
	}
	for reason, refusals := range part.Reasons {
		sum.Reasons[reason] += refusals
	}
	for i := range min(periods, len(part.EffectRates), len(part.RefusalRates)) {
		sum.EffectRates[i] += part.EffectRates[i]
		sum.RefusalRates[i] += part.RefusalRates[i]
	}
}
