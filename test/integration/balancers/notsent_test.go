//go:build integration

package balancers

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/guides"
	"github.com/rootfence/rootfence/test/must"
)

func serveFailures(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/dropped":
		panic(http.ErrAbortHandler)
	case "/own":
		w.Header().Set("X-Not-Sent", "1")
		w.WriteHeader(http.StatusBadGateway)
	}
}

func TestOnlyA502ForWhichNginxSentNothingFreesItsKey(t *testing.T) {
	ports, claim, err := local.ClaimPorts(2)
	must.Do(t, err)
	t.Cleanup(func() { claim.Close() })
	front, back := fmt.Sprint("127.0.0.1:", ports.First), fmt.Sprint("127.0.0.1:", ports.First+1)
	page := must.Get(os.ReadFile(filepath.Join(guides.Root(t), "docs", "guides", "apis.md")))
	text := example.FindStringSubmatch(string(page))[2]
	run(t, "nginx", t.TempDir(), strings.NewReplacer("8080", front, "api:9000", back).Replace(text))
	f := fleet.Start(t, local.Spec{Shards: 1, Services: []local.Service{local.Protected("shop", "http://"+front)}})
	must.Get(f.Client.Cluster(client.Options{}).Declare(f.Ctx, &apiv1.DeclareRequest{
		Service: "shop", Declarations: &apiv1.Declarations{NotSentHeaders: []string{"X-Not-Sent"}},
	}))
	nodes := f.Cluster.File.Nodes
	post := func(carrier *apiv1.SpawnedCarrier, path string, want int) {
		f.Until(fmt.Sprint(path, " gets ", want), func() bool {
			request := must.Get(http.NewRequest(http.MethodPost, nodes[len(nodes)-1].ProxyURL+path, nil))
			request.Header = http.Header{"Rootfence-Token": {carrier.Token}, "Idempotency-Key": {path}}
			answer, err := http.DefaultClient.Do(request)
			must.Do(t, err)
			defer answer.Body.Close()
			return answer.StatusCode == want && answer.Header.Get("Rootfence-Reason") == ""
		})
	}
	restart, doubtful := f.Root("restart", 1, "shop")[0], f.Root("doubtful", 1, "shop")[0]
	post(restart, "/left", http.StatusBadGateway)
	post(restart, "/retried", http.StatusBadGateway)
	api := &httptest.Server{
		Listener: must.Get(net.Listen("tcp", back)), Config: &http.Server{Handler: http.HandlerFunc(serveFailures)},
	}
	api.Start()
	defer api.Close()
	post(restart, "/retried", http.StatusOK)
	f.Acknowledge("restart")
	if c := f.Certificate("restart"); c.Verdict != "quiescent" || c.Counts.Effects != 1 ||
		len(c.Grounds) != 1 || c.Grounds[0].Declaration != "not-sent-header=x-not-sent" {
		t.Errorf("the certificate is %s, with %+v on the grounds %v", c.Verdict, c.Counts, c.Grounds)
	}

	post(doubtful, "/dropped", http.StatusBadGateway)
	post(doubtful, "/own", http.StatusBadGateway)
	f.Until("the calls that reached the API are listed as open", func() bool {
		open, _ := f.Client.ListPermits(f.Ctx, &apiv1.ListPermitsRequest{Root: "doubtful"})
		return len(open.GetPermits()) == 2
	})
}
