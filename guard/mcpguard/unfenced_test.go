package mcpguard_test

import (
	"encoding/base64"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestObserveMode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	operator := localtest.Connect(t, cluster.File).Cluster(client.Options{})
	observe := func(t *testing.T, on bool, state string) (requests uint64) {
		localtest.Eventually(t, func() error {
			reply, err := operator.Observe(t.Context(), &apiv1.ObserveRequest{Service: service, On: &on})
			if requests = reply.GetRequests(); err == nil && (reply.State != state || len(reply.Unconfirmed) > 0) {
				err = errors.New(reply.String())
			}
			return err
		})
		return requests
	}
	forEach(t, cluster, "the gateway lends no credential", httpSetups, func(t *testing.T, r *rig) {
		observe(t, true, "on")
		defer observe(t, false, "off")
		before := len(r.received(""))
		for _, version := range []string{sessions, stateless} {
			old, stranger := r.agent(t, version), r.agent(t, version)
			old.authority, stranger.authority = http.Header{"Authorization": {"Bearer its own"}}, http.Header{}
			old.call("", "{}", "")
			stranger.ask("tools/call", `{"name":"do"}`).says(t, "HTTP status 401")
		}
		r.expectCalls(t, 2)
		for _, message := range r.received("")[before:] {
			if !strings.HasSuffix(message.Method(), "/listen") && strings.Contains(string(message["header"]), secret) {
				t.Errorf("the server got %s", mcpwire.Encode(message))
			}
		}

		r.stopGateway()
		r.config.URL += "/?api_key=only-the-gateway-knows"
		r.startGateway(t)
		old := r.agent(t, r.version)
		old.authority = http.Header{"Authorization": {"Bearer its own"}}
		old.call("", "{}", reason.Unauthenticated)
		// The service's later gateways do not have that key.
		r.stopGateway()
		must.Get(operator.EndSecrets(t.Context(), &apiv1.EndSecretsRequest{Service: service}))
	})
	forEach(t, cluster, "a command lends no environment", stdioSetups, func(t *testing.T, r *rig) {
		observe(t, true, "on")
		defer observe(t, false, "off")
		r.agent(t, r.version).call("", "{}", "")
		old := r.agent(t, r.version)
		old.authority = http.Header{"Authorization": {"Bearer its own"}}
		old.call("", "{}", reason.Unauthenticated).says(t, "environment")
		r.expectCalls(t, 1)
	})
	forEach(t, cluster, "only callers with no token pass", httpSetups, func(t *testing.T, r *rig) {
		fenced, old, misplaced := r.agent(t, r.version), r.agent(t, r.version), r.agent(t, r.version)
		basic := base64.StdEncoding.EncodeToString([]byte(fenced.Token + ":"))
		fenced.authority = map[string][]string{"Authorization": {"Basic " + basic}}
		old.authority = map[string][]string{"Authorization": {"Bearer its own"}}
		misplaced.authority = map[string][]string{"Cookie": {"key=" + misplaced.Token}}
		old.call("", "{}", reason.Unauthenticated)
		fenced.call("k", "{}", "")

		before := observe(t, true, "on")
		misplaced.call("", "{}", reason.Unauthenticated)
		old.call("", `{"apiKey":"`+misplaced.Token+`"}`, reason.Unauthenticated)
		for range 2 {
			if got := old.call("k", "{}", ""); !strings.Contains(got.String(), `"rootfence/outcome":"unfenced"`) {
				t.Errorf("got %v", got)
			}
		}
		r.expectCalls(t, 3)
		r.setTask(t, `"status":"working"`)
		task := old.startTask("")
		old.call("", `{"say":[{"jsonrpc":"2.0","method":"notifications/tools/list_changed"}]}`, "")
		old.ask("tasks/get", task).expect(t, "")
		fenced.ask("tasks/get", task).expect(t, reason.NotFound)
		old.ask("tasks/get", `{"taskId":"another"}`).expect(t, reason.NotFound)
		fenced.expectOutcomes("committed")
		fenced.call("", "{}", reason.Revoked)

		if counted := observe(t, false, "off") - before; counted != 4 {
			t.Errorf("%d requests were counted", counted)
		}
		old.call("", "{}", reason.Unauthenticated)
		old.ask("tasks/get", task).expect(t, reason.Unauthenticated)
		old.ask("tools/list", "{}").expect(t, "").says(t, toolDo)
		r.expectCalls(t, 5)
		if sent := string(mcpwire.Encode(r.received(""))); strings.Contains(sent, fenced.Token) ||
			strings.Contains(sent, basic) {
			t.Errorf("the server got %s", sent)
		}
	})
	forEach(t, cluster, "a call does not outwait it", []setup{httpSessions}, func(t *testing.T, r *rig) {
		observe(t, true, "on")
		old, answered := r.agent(t, stateless), make(chan reply, 1)
		old.authority = http.Header{"Authorization": {"Bearer its own"}}
		touch := func(name string) { must.Do(t, os.WriteFile(filepath.Join(r.server.dir, name), nil, 0o600)) }
		touch("slow-sessions")
		defer touch("go-on")
		before := len(r.received("initialize"))
		go func() { answered <- old.ask("tools/call", toolCall("", "{}")) }()
		r.awaitReceived(t, "initialize", before+1)
		observe(t, false, "off")
		touch("go-on")
		(<-answered).expect(t, reason.Unauthenticated)
		r.expectCalls(t, 0)
	})
	forEach(t, cluster, "only allowed calls pass", []setup{httpStateless}, func(t *testing.T, r *rig) {
		observe(t, true, "on")
		old := r.agent(t, r.version)
		old.authority = http.Header{"Authorization": {"Bearer its own"}}
		for pattern, want := range map[string]reason.Reason{"tool:other": reason.Forbidden, "tool:do": ""} {
			must.Get(operator.SetService(t.Context(), &apiv1.SetServiceRequest{
				Service: service, Replace: true, Settings: &apiv1.ProxySettings{Allow: []string{pattern}},
			}))
			old.call("", "{}", want)
		}
		r.expectCalls(t, 1)
	})
}
