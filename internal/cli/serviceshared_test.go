package cli_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

func TestASharedServiceIsAddedWithoutARestartAndOutlivesLostDisks(t *testing.T) {
	s := startSite(t, local.Spec{Services: fleet.StandIns("payments")})
	s.pay("early", "payments", 2)
	const add = "service add refunds --shared --handler payments"
	s.exits(0, add, "Added refunds")
	s.exits(0, add, "Added refunds")
	s.exits(1, "service add refunds --shared --external", "exists with other settings")
	s.exits(1, "service add stock --shared --handler mine", "no handler")
	s.pay("refunded", "refunds", 3)
	s.exits(0, "revoke refunded --yes --reason done")
	s.exports("refunded", 0, 3)

	// The node starts from a map that lacks the service.
	victim := s.Cluster.File.Processes()[len(s.Cluster.File.Processes())-1]
	s.Must(s.Cluster.Kill(victim.Name))
	s.Must(os.RemoveAll(victim.DataDir))
	s.Must(s.Cluster.Restart(victim.Name))
	s.d.await("is healthy", "status", "--cluster", s.Cluster.Path)

	s.awaitPoint()
	s.lose()
	s.restore(s.Cluster.File.TrustFile)
	s.exports("refunded", 0, 3)
	s.exports("early", 3, 2)
}

// Its log may have been cleared on disks that are older than the service.
func TestAnAddedServiceWaitsUntilTheArchiveShowsThatItHasNoPast(t *testing.T) {
	s := startSite(t, local.Spec{Services: fleet.StandIns("payments"), Partitions: 1})
	s.awaitPoint()
	batch := strings.Replace(s.objects("payments.0/stream")[0], "payments.0", "refunds.0", 1)
	s.Must(os.MkdirAll(filepath.Dir(batch), 0o700))
	s.Must(os.WriteFile(batch, []byte("history that cannot be read"), 0o600))
	s.exits(0, "service add refunds --shared --handler payments")
	effect := fleet.Effect(s.Root("refunded", 1, "refunds")[0], "key")
	s.Until("the refusal names the archive", func() bool {
		_, err := s.CommitAt(s.Nodes("payments")[0], "refunds", effect)
		if err == nil {
			t.Fatal("it committed an effect")
		}
		return strings.Contains(err.Error(), "waits for the archive")
	})
	s.pay("paid", "payments", 1)
	s.Must(os.Remove(batch))
	s.Commit("refunds", effect)
}

func TestAnEdgeServesASharedProxyFromItsAdditionUntilItsRemoval(t *testing.T) {
	upstream := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(upstream.Close)
	s := startSite(t, local.Spec{Services: fleet.StandIns("payments"), Edges: 1})
	s.exits(0, "service add wiki --shared --handler http --upstream "+upstream.URL, "Added wiki")
	carrier := s.Root("writer", 1, "wiki")[0]
	write := func() reason.Reason {
		request := must.Get(http.NewRequestWithContext(s.Ctx, http.MethodPost, s.Cluster.File.Edges[0].URL, nil))
		request.Host = "wiki.localhost"
		request.Header = http.Header{"Authorization": {"Bearer " + carrier.Token}, "Idempotency-Key": {"page"}}
		answer, err := http.DefaultClient.Do(request)
		s.Must(err)
		defer answer.Body.Close()
		return reason.Reason(answer.Header.Get("Rootfence-Reason"))
	}
	var got reason.Reason
	s.Until("the answer is final", func() bool { got = write(); return !got.Temporary() && !got.Uncertain() })
	if got != "" {
		t.Errorf("the first write got %s", got)
	}
	s.exits(0, "service set wiki --timeout 1m", "Set for wiki")
	s.exits(0, "revoke writer --reason done --yes")
	s.exports("writer", 0, 1)
	s.exits(0, "service remove wiki", "is removed")
	s.Until("the edge refuses for good", func() bool { return write() == reason.Invalid })
}

func TestASharedProxyNeedsAnEdge(t *testing.T) {
	s := startSite(t, local.Spec{Services: fleet.StandIns("payments")})
	s.exits(1, "service add wiki --shared --handler http --upstream http://127.0.0.1:0", "rootfence edge add")
	s.exits(0, "service add wiki --shared --external", "Added wiki")
	s.exits(1, "service set wiki --timeout 1m", "not a reverse proxy")
}

func TestAServiceIsRemovedOnceItsRootsAndReboundCarriersHaveEnded(t *testing.T) {
	upstream := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(upstream.Close)
	credential := filepath.Join(t.TempDir(), "credential")
	must.Do(t, os.WriteFile(credential, []byte("Authorization: Bearer the-upstreams-secret\n"), 0o600))
	wiki := local.Service{
		Name: "wiki", External: true, Listener: true, Handler: local.HandlerHTTP, Upstream: upstream.URL,
		CredentialFile: credential,
	}
	s := startSite(t, local.Spec{Services: append(fleet.StandIns("payments", "tickets"), wiki)})
	s.pay("paid", "payments", 2)
	carrier := s.Root("first", 1, "payments")[0]
	s.Root("second", 1, "payments", "tickets")
	s.Must(s.Rebind(carrier, "second"))
	s.Acknowledge("paid", "first")
	s.exits(1, "service remove payments", "still reaches payments")
	s.Acknowledge("second")
	s.Certificate("second")
	for _, name := range []string{"payments", "payments", "wiki"} {
		s.exits(0, "service remove "+name, "is removed")
	}
	for _, node := range s.Cluster.File.Nodes {
		if node.Service == wiki.Name {
			s.Until("the proxy has stopped", func() bool {
				conn, err := net.Dial("tcp", strings.TrimPrefix(node.ProxyURL, "http://"))
				return err != nil || conn.Close() != nil
			})
		}
	}
	isRetired := func() {
		_, err := s.Client.CreateRoot(s.Ctx, &apiv1.CreateRootRequest{Root: "late", Services: []string{"payments"}})
		s.Want(err, reason.Invalid)
		_, err = s.Client.Reauthorize(s.Ctx, &apiv1.ReauthorizeRequest{Root: "paid", AfterEpoch: 1})
		s.Want(err, reason.Invalid)
		s.exits(1, "service add payments --shared --handler payments", "never used again")
		s.exports("paid", 0, 2)
	}
	isRetired()

	s.Must(os.Remove(credential))
	s.Must(s.Cluster.Stop())
	s.start()
	s.d.await("is healthy", "status", "--cluster", s.Cluster.Path)
	s.awaitPoint()
	s.lose()
	s.restore(s.trust)
	isRetired()
}
