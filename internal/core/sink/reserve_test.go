package sink_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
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

func TestAPartitionKeepsRoomForTheResultsOfOpenPermits(t *testing.T) {
	w := coretest.NewWorld(t)
	root := w.Root("r", 0, "mail")
	reserve := func() int64 {
		return w.Groups[w.Layout.Partition("mail", root.Slot()).ID].Machine.(replica.Reserver).Reserve()
	}
	carrier, before := w.Carrier(root, "c", "mail"), reserve()
	first, second := w.Permit(carrier, "a", ident.Committed), w.Permit(carrier, "b", ident.Committed)
	w.Restart()
	w.Check(reserve() == before+2*limits.Result, "two open permits reserve %d bytes", reserve()-before)
	w.Expect(first, sink.Recorded)
	w.Expect(second, sink.Recorded)
	w.Check(reserve() == before, "%d bytes stay reserved", reserve()-before)
}

func TestOneRootsPermitsLeaveTheLastRoomOnADiskToOthers(t *testing.T) {
	w := coretest.NewWorld(t)
	runaway, calm := w.Carrier(w.Root("runaway", 0, "mail"), "c", "mail"), w.Root("calm", 0, "mail")
	w.NearReserve = true
	for i := range 256 {
		w.Expect(coretest.Admit(runaway, fmt.Sprint(i), "h"), sink.Permitted)
	}
	w.Want(w.Do(coretest.Admit(runaway, "more", "h")).Err(), reason.Overloaded)
	w.Expect(coretest.Admit(runaway, "0", "h"), sink.Permitted)
	w.Expect(coretest.Admit(w.Carrier(calm, "c", "mail"), "k", "h"), sink.Permitted)
	w.NearReserve = false
	w.Expect(coretest.Admit(runaway, "more", "h"), sink.Permitted)
}
