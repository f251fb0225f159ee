package field

import (
	"net/http"
	"os"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local"
)

func TestFiveReplicasServeThroughTwoFaults(t *testing.T) {
	s := start(t, local.Spec{Colocate: true, Replicas: 5})
	traffic := s.Traffic(3, rest)
	s.cutOff("authority-4")
	s.Until("a second node may restart", func() bool {
		status, _ := s.rootfence("node", "safe-to-restart", "authority-3")
		return status == 0
	})
	s.harm("authority-3", damage{"empty", []string{"*"}, os.RemoveAll})
	traffic.Revoke(1)
	traffic.Progress()
	status, output := s.rootfence("node", "safe-to-restart", "authority-2")
	s.check(status != 0, "with two nodes gone: %s", output)

	s.Must(s.Cluster.Restart("authority-3"))
	s.Until("the empty node has rejoined", func() bool { return s.readiness("authority-3") == http.StatusOK })
	s.Must(s.Cluster.Kill("authority-2"))
	traffic.Revoke(1)
	traffic.Progress()

	s.heal()
	s.Must(s.Cluster.Restart("authority-2"))
	traffic.Finish()
}
