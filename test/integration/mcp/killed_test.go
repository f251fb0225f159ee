//go:build integration

package mcp

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/must"
)

// slowServer has the tool "task", which starts one, and the tool "hang", which never answers.
type slowServer struct {
	finished atomic.Bool
	hanging  chan struct{}
}

func (s *slowServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var request struct {
		ID     json.RawMessage
		Method string
		Params struct{ Name string }
	}
	_ = json.NewDecoder(r.Body).Decode(&request)
	result := `{"supportedVersions":["2026-07-28"],"capabilities":{},"tools":[]}`
	switch {
	case request.Params.Name == "hang":
		s.hanging <- struct{}{}
		<-r.Context().Done()
		return
	case request.Params.Name == "task":
		result = `{"resultType":"task","taskId":"t1","status":"working"}`
	case request.Method == "tasks/get" && s.finished.Load():
		result = `{"taskId":"t1","status":"completed","result":{"content":[]}}`
	case request.Method == "tasks/get":
		result = `{"taskId":"t1","status":"working"}`
	}
	fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"result":%s}`, request.ID, result)
}

// callUntilOpen returns once the gateway has answered a call whose permit is open, or has died.
func callUntilOpen(t *testing.T, g *gateway, root *guardtest.Root, tool string) {
	params := fmt.Sprintf(`{"name":%q,"_meta":{"rootfence/token":%q}}`, tool, root.Token)
	body := `{"jsonrpc":"2.0","id":1,"method":"tools/call","params":` + params + `}`
	localtest.Eventually(t, func() error {
		response, err := http.Post(g.url, "application/json", strings.NewReader(body))
		if err != nil {
			return nil //nolint:nilerr // The gateway has died.
		}
		defer response.Body.Close()
		var got struct{ Result reply }
		if err := json.NewDecoder(response.Body).Decode(&got); err != nil || !got.Result.final() {
			return fmt.Errorf("got %+v and %w", got, err)
		}
		return nil
	})
}

func TestAKilledGatewayLeavesNothingForAPerson(t *testing.T) {
	r, server := newRig(t), &slowServer{hanging: make(chan struct{})}
	upstream := httptest.NewServer(server)
	t.Cleanup(upstream.Close)
	flags := []string{"--upstream", upstream.URL, "--lock-file", filepath.Join(t.TempDir(), "lock")}
	g, withTask, withCall := r.runGateway(t, flags...), r.root(t), r.root(t)
	callUntilOpen(t, g, withTask, "task")
	go func() {
		<-server.hanging
		_ = g.Process.Kill()
	}()
	callUntilOpen(t, g, withCall, "hang")
	_ = g.Wait()

	r.runGateway(t, flags...)
	withTask.RevokeAndBeHeldUp()
	server.finished.Store(true)
	withTask.Revoke()
	withTask.CheckCertified(1)

	withCall.RevokeAndBeHeldUp()
	cluster := localtest.Connect(t, r.File).Cluster(client.Options{})
	must.Get(cluster.Declare(t.Context(), &apiv1.DeclareRequest{
		Service: service, Declarations: &apiv1.Declarations{FinishedWithinMs: 100},
	}))
	withCall.Revoke()
}
