package authority

import (
	"maps"
	"slices"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

const marksPrefix = 'V'

// A shard marks a service before any request without a token passes there, and ends the mark only after the last
// has. A root's beginning and its final evidence are in the same log, so no clock decides whether the two overlap.
// model/observe.pml checks this.

const marksKey = "marks"

type observedMarks struct {
	*pb.ObservedMarks
	table *store.Table[*pb.ObservedMarks]
}

func openObservedMarks(state store.Reader) observedMarks {
	o := observedMarks{table: store.NewTable[pb.ObservedMarks](state, marksPrefix, 1)}
	if o.ObservedMarks = o.table.Get(marksKey); o.ObservedMarks == nil {
		o.ObservedMarks = &pb.ObservedMarks{Services: map[string]*pb.ObservedMark{}}
	}
	return o
}

func (o observedMarks) apply(wanted *pb.MarkObserved) {
	last := o.Services[wanted.Service]
	if wanted.Period < last.GetPeriod() || wanted.Period == last.GetPeriod() && last.GetEndedAt() != 0 {
		return
	}
	mark := &pb.ObservedMark{Period: wanted.Period}
	if wanted.Ended {
		o.Endings++
		mark.EndedAt = o.Endings
	}
	o.Services[wanted.Service] = mark
	o.table.Put(marksKey, o.ObservedMarks)
}

// during returns the root's services, and its adopted carriers', that were observed at any moment
// between its beginning and its final evidence. They are sorted.
func (o observedMarks) during(record *pb.RootRecord) (services []string) {
	if record.Final || len(o.Services) == 0 {
		return record.Observed
	}
	for _, service := range slices.Sorted(maps.Keys(o.Services)) {
		reaches := func(a *pb.Adoption) bool { return slices.Contains(a.Spec.Services, service) }
		if ended := o.Services[service].EndedAt; (ended == 0 || ended > record.EndingsBefore) &&
			(slices.Contains(record.Services, service) || slices.ContainsFunc(record.Adopted, reaches)) {
			services = append(services, service)
		}
	}
	return services
}

func (r *role) takeMarkObserved(request *pb.MarkObserved, reply replica.Answer[*pb.Empty]) {
	entry := &pb.ShardEntry{Command: &pb.ShardEntry_MarkObserved{MarkObserved: request}}
	r.submit(entry, 1, adoptionDelay, func(result) { reply(&pb.Empty{}, nil) })
}
