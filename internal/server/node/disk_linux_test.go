package node_test

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
)

func TestANodeWhoseWritesFailExitsAndTheOthersGoOn(t *testing.T) {
	// Not through localtest, to which a node's exit is a failure.
	cluster, err := local.Start(t.Context(), local.Spec{
		Dir: t.TempDir(), Binary: localtest.Binary(t), Colocate: true, Shards: 1,
		Services: []local.Service{local.StandIn("tickets")},
	})
	check(t, err)
	defer func() { check(t, cluster.Stop()) }()
	operator := localtest.Connect(t, cluster.File)
	token := localtest.Carrier(t, operator, "r", "tickets")

	// Writes past this offset fail. The node's messages stay below it, and its replicated log does not.
	const victim, sizeLimit = "authority-1", 1 << 20
	check(t, unix.Prlimit(cluster.PID(victim), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: sizeLimit, Max: sizeLimit}, nil))
	const keyBytes = 200
	var commits errgroup.Group
	commits.SetLimit(256)
	for key := range 2 * sizeLimit / keyBytes {
		commits.Go(func() error {
			request := &apiv1.CommitRequest{Token: token, Key: fmt.Sprintf("%0*d", keyBytes, key)}
			_, err := operator.Commit(t.Context(), "tickets", request)
			return err
		})
	}
	check(t, commits.Wait())
	localtest.Eventually(t, func() error {
		crash := fmt.Sprint(cluster.Crashes())
		if !strings.Contains(crash, victim+" has ended (exit status 1)") || !strings.Contains(crash, "cannot go on") {
			return fmt.Errorf("the crashes are: %s", crash)
		}
		return nil
	})
	check(t, cluster.Restart(victim), cluster.WaitReady(t.Context()))
}
