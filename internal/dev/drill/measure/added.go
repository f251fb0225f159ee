package measure

import (
	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// addedPartitions says which roots act at partitions that were added to their services, as their receipts show.
// A slot gives the partition of every other root.
type addedPartitions struct {
	// numbers has the N of "SERVICE.N", by service and birth root.
	numbers map[rootAt]int
	// since has each such partition's first confirmation. Its silence until then is no outage.
	since map[partitionAt]record.Time
}

type rootAt struct {
	service int
	root    record.RootID
}

type partitionAt struct{ service, number int }

func findAdded(r *record.Record) addedPartitions {
	a := addedPartitions{numbers: map[rootAt]int{}, since: map[partitionAt]record.Time{}}
	numberOf := r.AddedPartitions()
	for id := record.EffectID(0); numberOf != nil && id < r.Effects.Len(); id++ {
		e := r.Effects.At(id)
		if number := numberOf(e.Receipt); number != 0 {
			a.numbers[rootAt{e.Service(), r.Carriers.At(e.Carrier).Root}] = number
			if at := (partitionAt{e.Service(), number}); a.since[at] == 0 || e.Done < a.since[at] {
				a.since[at] = e.Done
			}
		}
	}
	return a
}

// addedPartitionOf returns the number of the added partition that takes the effect, or 0.
func (t *taker) addedPartitionOf(e *record.Effect) int {
	if len(t.added.numbers) == 0 {
		return 0
	}
	return t.added.numbers[rootAt{e.Service(), t.Carriers.At(e.Carrier).Root}]
}

// excuseAdded marks each added partition as active until its first confirmation.
func (t *taker) excuseAdded(s *Samples) {
	for at, since := range t.added.since {
		before := make(activity, (min(since, t.End)-min(since, t.Start)).Milliseconds()/8)
		for i := range before {
			before[i] = 0xff
		}
		s.addActivity(t.Services[at.service].Name, at.number, before)
	}
}
