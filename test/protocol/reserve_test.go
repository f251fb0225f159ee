package protocol

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

func TestAPartitionKeepsRoomForRootsThatItHasNeverSeen(t *testing.T) {
	const roots, nameBytes = 2000, 120
	w := newWorld(t)
	cut := &pb.Cut{Actor: "operator", WaitMs: 2000}
	for i := range roots {
		cut.Roots = append(cut.Roots, []byte(w.root(fmt.Sprint(strings.Repeat("r", nameBytes), i, "-"), 0, "pay")))
	}
	w.run(time.Second)
	w.restart()
	reserve := func(service string) int64 {
		return w.groups[w.layout.Partitions(service)[0].ID].machine.(replica.Reserver).Reserve()
	}
	full := reserve("pay")
	w.check(full > roots*nameBytes && reserve("mail") == 0, "the reserves are %d and %d", full, reserve("mail"))
	w.ask(w.layout.Shards[0], cut)
	w.run(time.Second)
	w.check(reserve("pay") == 0, "%d of %d bytes stay reserved", reserve("pay"), full)
}
