package promises

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/test/fleet"
)

// Each round kills one node of every group under traffic, revokes while it is
// dead, and restarts it. After three rounds every node has died once.
func TestPromisesHoldWhileANodeOfEveryGroupIsKilled(t *testing.T) {
	inBothLayouts(t, 3, 2, killInRounds)
}

func killInRounds(_ *testing.T, f *fleet.Fleet) {
	traffic := f.Traffic(9, 5*time.Millisecond)
	for round := range 3 {
		victims := distinct(f.Nodes("authority")[round], f.Nodes("tickets")[round], f.Nodes("mail")[round])
		f.Each(f.Cluster.Kill, victims...)
		traffic.Revoke(3)
		traffic.Progress()
		f.Each(f.Cluster.Restart, victims...)
		f.Must(f.Cluster.WaitReady(f.Ctx))
		traffic.Progress()
	}
	traffic.Finish()
}
