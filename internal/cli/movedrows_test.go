package cli_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/test/must"
)

func TestALiveRootsMovedRowsAreReplayedScrubbedCheckedAndRestored(t *testing.T) {
	const rows = 4200
	spec := payments()
	spec.ArchiveAfter, spec.Partitions = 100*time.Millisecond, 1
	s := startSite(t, spec)
	created := time.Now()
	payment := func(carrier *apiv1.SpawnedCarrier, n int) *apiv1.CommitRequest {
		key := must.Get(client.StampedKey(created, fmt.Sprint(n)))
		return &apiv1.CommitRequest{Token: carrier.Token, Key: key, Payload: []byte(`{"to":"alice","cents":1}`)}
	}
	live, ended := s.Root("live", 1, "payments")[0], s.Root("ended", 1, "payments")[0]
	first := s.Commit("payments", payment(live, 0)).Receipt.Id
	var paying errgroup.Group
	paying.SetLimit(128)
	for n := range rows {
		for _, carrier := range []*apiv1.SpawnedCarrier{live, ended} {
			paying.Go(func() error {
				_, err := s.Client.Commit(s.Ctx, "payments", payment(carrier, n))
				return err
			})
		}
	}
	s.Must(paying.Wait())
	s.restart()
	s.Until("rows have moved", func() bool { return len(s.objects("/payments.0/packs/")) > 0 })
	for _, step := range []string{"add", "use"} {
		s.rotateSigning(step)
		s.restart()
	}
	s.awaitPoint()

	// No root has ended, so a pack has only live rows.
	var mends []func()
	packs := s.objects("/payments.0/packs/")
	for _, pack := range packs {
		mends = append(mends, s.decay(pack, 0))
	}
	s.Until("the scrubber names a pack", func() bool {
		findings := strings.Join(s.health().GetScrub().GetFindings(), " ")
		return strings.Contains(findings, filepath.Join("payments.0", "packs"))
	})
	for _, mend := range mends {
		mend()
	}

	s.StopCarrier(ended.Id)
	s.Acknowledge("ended")
	s.d.await("2 with their whole ledger", "archive", "check", "archive", "--trust", s.Cluster.File.TrustFile)
	if again := s.Commit("payments", payment(live, 0)).Receipt.Id; again != first {
		t.Errorf("a replay got the receipt %s, and the first was %s", again, first)
	}
	s.Commit("payments", payment(live, rows))
	s.exports("live", 0, rows+1)
	s.awaitPoint()
	s.lose()
	s.restore(s.Cluster.File.TrustFile)
	s.exports("ended", 0, rows)
	s.exports("live", 3, rows+1)
	s.d.await("The archive is sound", "archive", "check", "archive", "--trust", s.Cluster.File.TrustFile)
}
