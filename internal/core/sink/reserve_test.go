package sink_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

func TestAPartitionKeepsRoomForRootsThatItHasNeverSeen(t *testing.T) {
	const roots, nameBytes = 2000, 120
	w := coretest.NewWorld(t)
	cut := &pb.Cut{Actor: "operator", WaitMs: 2000}
	for i := range roots {
		cut.Roots = append(cut.Roots, []byte(w.Root(fmt.Sprint(strings.Repeat("r", nameBytes), i, "-"), 0, "pay")))
	}
	w.Run(time.Second)
	w.Restart()
	reserve := func(service string) int64 {
		return w.Groups[w.Layout.Partitions(service)[0].ID].Machine.(replica.Reserver).Reserve()
	}
	full := reserve("pay")
	w.Check(full > roots*nameBytes && reserve("mail") == 0, "the reserves are %d and %d", full, reserve("mail"))
	w.Ask(w.Layout.Shards[0], cut)
	w.Run(time.Second)
	w.Check(reserve("pay") == 0, "%d of %d bytes stay reserved", reserve("pay"), full)
}
