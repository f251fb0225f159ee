package promises

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

// BenchmarkSuspendBesideRevoke times both calls in turn, on new roots that reach two services.
func BenchmarkSuspendBesideRevoke(b *testing.B) {
	cluster := localtest.Start(b, local.Spec{Shards: 1, Services: fleet.StandIns("payments", "tickets")})
	c := localtest.Connect(b, cluster.File)
	times := map[string][]time.Duration{}
	measure := func(name string, call func(roots []*apiv1.RootEpoch)) {
		root := rand.Text()
		localtest.Carrier(b, c, root, "payments", "tickets")
		began := time.Now()
		call([]*apiv1.RootEpoch{{Root: root, Epoch: 1}})
		times[name] = append(times[name], time.Since(began))
	}
	for b.Loop() {
		measure("suspend", func(r []*apiv1.RootEpoch) {
			must.Get(c.Suspend(b.Context(), &apiv1.SuspendRequest{Roots: r}))
		})
		measure("revoke", func(r []*apiv1.RootEpoch) {
			must.Get(c.Revoke(b.Context(), &apiv1.RevokeRequest{Roots: r}))
		})
	}
	for name, all := range times {
		slices.Sort(all)
		b.ReportMetric(all[len(all)/2].Seconds()*1000, name+"-p50-ms")
		b.ReportMetric(all[len(all)*99/100].Seconds()*1000, name+"-p99-ms")
	}
}
