package authority

import (
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A suspension stops standing in three ways: a resume ends it, its key's next suspension replaces it, or a revoke
// overtakes it. Only after the first may a Resume, which could be a retry, be told that it has taken effect.

// wasResumed reports that a resume has ended the suspension with this number.
func (m *machine) wasResumed(root ident.Root, number uint32) bool {
	record := m.peek(root)
	return number <= suspensionNumber(record) && !slices.Contains(record.Suspension.GetReplaced(), number) &&
		!slices.ContainsFunc(unresumed(record), func(s *pb.StandingSuspension) bool { return s.Number == number }) &&
		m.pins.Get(olderReplaced(root, number)) == nil
}

// olderReplaced is the key of the pin of a replaced suspension for which the record has no more room.
func olderReplaced(root ident.Root, number uint32) string {
	return fmt.Sprintf("%x\nreplaced %d", string(root), number)
}

// replacedAfter returns the record's replaced suspensions once the actor has made another.
// From version 7, it moves the oldest to the pins.
func (m *machine) replacedAfter(root ident.Root, actor string) []uint32 {
	record := m.peek(root)
	replaced, list := slices.Clone(record.Suspension.GetReplaced()), standing(record)
	if at := slices.IndexFunc(list, madeBy(actor)); at >= 0 {
		replaced = append(replaced, list[at].Number)
	}
	if len(replaced) > rememberedRequests && m.version >= topology.SeventhVersion {
		key := olderReplaced(root, replaced[0])
		m.pins.Put(key, &pb.Pin{RequestId: key})
	}
	return replaced[max(len(replaced)-rememberedRequests, 0):]
}

// briefSuspensions is what wasResumed needs of a record, for its tombstone.
func briefSuspensions(record *pb.RootRecord) *pb.SuspensionRecord {
	if record.Suspension == nil {
		return nil
	}
	brief := &pb.SuspensionRecord{Step: record.Suspension.Step, Replaced: record.Suspension.Replaced}
	for _, s := range unresumed(record) {
		brief.Standing = append(brief.Standing, &pb.StandingSuspension{Number: s.Number})
	}
	return brief
}
