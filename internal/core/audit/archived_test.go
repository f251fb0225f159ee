package audit

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/test/must"
)

func TestARecentMissIsReadWithoutTheArchive(t *testing.T) {
	const missAt = pageSize + 7
	l, now := Open(must.Get(store.NewMemory().Open("state"))), time.UnixMilli(1<<40)
	for event := range 3 * pageSize {
		action := "create-root"
		if event == missAt {
			action = Missed
		}
		l.Append(&apiv1.AuditEvent{TimeMs: now.UnixMilli(), Action: action})
	}
	archiveAt := func(now time.Time) uint64 {
		for {
			number, block := l.NextBlock(now, func(int64) bool { return true })
			if block == nil {
				return l.archivedBlocks()
			}
			l.DropBlock(number, &pb.Location{Length: 1})
		}
	}
	if left := archiveAt(now.Add(MissShown)); left != 1 {
		t.Fatalf("%d blocks have left, and only the one before the miss may", left)
	}
	var numbers []uint64
	l.Read(nil, &pb.ListAudit{Action: Missed, SkipArchived: true}, func(page *pb.AuditPage, _ error) {
		numbers = page.GetNumbers()
	})
	if len(numbers) != 1 || numbers[0] != missAt+1 {
		t.Errorf("it finds the events %v", numbers)
	}
	if left := archiveAt(now.Add(MissShown + time.Second)); left != 3 {
		t.Errorf("only %d blocks have left since", left)
	}
}
