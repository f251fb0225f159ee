package sink_test

import (
	"testing"

	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

func TestADeposedLeaderConfirmsNoGauges(t *testing.T) {
	w := coretest.NewWorld(t)
	partition := w.Layout.Partitions("mail")[0]
	deposed := w.Groups[partition.ID]
	w.Restart()
	stale := w.SendTo(deposed, &pb.GetGauges{Confirmed: true})
	w.Ask(partition, &pb.GetGauges{Confirmed: true})
	w.Check(!stale.Done, "a deposed leader answered")
}
