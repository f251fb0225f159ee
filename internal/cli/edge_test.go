package cli_test

import (
	"os"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
)

func TestOperatingEdges(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Colocate: true, Shards: 1, TLS: true, Edges: 1}, addingAnEdge, rotatingAnEdgesCA)
}

func addingAnEdge(s *shift) {
	s.run("edge", "status").ends(0, `edge-0 +https://\S+ .*ready`)
	s.run("edge", "add", "authority-0").ends(1, "choose another name")
	s.run("edge", "add", "more", "--service", "crn").ends(1, `no service "crn"`)
	s.run("edge", "add", "more", "--public-url", "http://fence.example").ends(1, "plain text")
	var added, again struct{ URL, Config string }
	s.decode(s.run("edge", "add", "more", "--json").ends(0), &added)
	if s.decode(s.run("edge", "add", "more", "--json").ends(0), &again); again != added {
		s.Errorf("adding it again gave %v, not %v", again, added)
	}
	s.run("edge", "status").ends(3, `more .*silent`)
	running := s.run("edge", "--config", added.Config).await("serving")
	s.persist(0, `more .*ready`, "edge", "status")
	s.must(running.Process.Signal(os.Interrupt))
	running.ends(0, "stopping")
	s.run("edge", "remove", "more").ends(0)
	s.run("edge", "status").ends(0)
}

func rotatingAnEdgesCA(s *shift) {
	s.run("rotate", "tls", "add").ends(0, `edges/NAME/keys.json.*\n  - edge-0`)
	for _, node := range s.cluster.File.Processes() {
		s.must(s.cluster.Restart(node.Name))
	}
	s.must(s.cluster.WaitReady(s.Context()))
	s.run("rotate", "tls", "use").ends(1, "restart them first: edge-0")
	s.must(s.cluster.Restart("edge-0"))
	s.must(s.cluster.WaitReady(s.Context()))
	// A node may not have heard the others' revisions yet.
	localtest.Eventually(s, func() error { return s.run("rotate", "tls", "use").Wait() })
}
