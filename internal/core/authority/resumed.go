package authority

import (
	"slices"

	"github.com/rootfence/rootfence/internal/wire/pb"
)

// A suspension stops standing in three ways: a resume ends it, its key's next suspension replaces it, or a revoke
// overtakes it. Only after the first may a Resume, which could be a retry, be told that it has taken effect.

// wasResumed reports that a resume has ended the suspension with this number.
func wasResumed(record *pb.RootRecord, number uint32) bool {
	return number <= suspensionNumber(record) && !slices.Contains(record.Suspension.GetReplaced(), number) &&
		!slices.ContainsFunc(unresumed(record), func(s *pb.StandingSuspension) bool { return s.Number == number })
}

// replacedAfter returns the record's replaced suspensions once the actor has made another.
func replacedAfter(record *pb.RootRecord, actor string) []uint32 {
	replaced, list := slices.Clone(record.Suspension.GetReplaced()), standing(record)
	if at := slices.IndexFunc(list, madeBy(actor)); at >= 0 {
		replaced = append(replaced, list[at].Number)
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
