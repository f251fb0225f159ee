package mcpguard_test

import (
	"context"
	"errors"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/must"
)

func TestAStatusThatIsDeclaredNotProcessed(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	guardtest.Declare(t, cluster, service, &apiv1.Declarations{NotProcessedStatuses: []int32{429}})
	forEach(t, cluster, "it frees the key, whatever the body", httpSetups, func(t *testing.T, r *rig) {
		a := r.agent(t, r.version)
		for range 2 {
			a.call("k", `{"status":429,"error":`+rpcError(-32000)+`}`, "").failsWith(t, -32000)
		}
		a.call("other", `{"status":403,"error":`+rpcError(-32000)+`}`, "").failsWith(t, -32000)
		a.expectOutcomes("not_processed", "not_processed", "unknown")
	})
}

func TestAToolWithNoEffects(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	guardtest.Declare(t, cluster, service, &apiv1.Declarations{NoEffects: []string{"tool:d*"}})
	const hangs = `{"wait":"ever","say":[{"jsonrpc":"2.0","method":"notifications/progress",` +
		`"params":{"progressToken":"$TOKEN","progress":1}}]}`
	release := func(t *testing.T, r *rig) {
		if !r.stdio {
			t.Cleanup(func() { close(r.server.signal("ever")) })
		}
	}
	forEach(t, cluster, "a revoke cancels it", allSetups, func(t *testing.T, r *rig) {
		release(t, r)
		a := r.agent(t, r.version).warm()
		x := a.start(t.Context(), "tools/call", toolCall("k", hangs))
		<-x.messages
		a.expectOutcomes("read", "read")
		got, _ := x.finish()
		got.expect(t, reason.Revoked)
	})
	forEach(t, cluster, "a hang-up or an error frees its key", allSetups, func(t *testing.T, r *rig) {
		release(t, r)
		a := r.agent(t, r.version).warm()
		ctx, hangUp := context.WithCancel(t.Context())
		<-a.start(ctx, "tools/call", toolCall("k", hangs)).messages
		hangUp()
		localtest.Eventually(t, func() error {
			if len(a.OpenPermits()) > 0 {
				return errors.New("the call goes on")
			}
			return nil
		})
		a.call("k", `{"error":{"code":-32603,"message":"no"}}`, "")
		a.call("k", "{}", "")
		a.call("k", "{}", "")
		r.expectCalls(t, 4)
		a.expectOutcomes("read", "read", "read", "read")
	})
}

func TestAServiceLetsOnlySomeToolsThrough(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	r := newRig(t, cluster, httpSessions)
	a := r.agent(t, sessions)
	a.call("first", "{}", "")
	must.Get(localtest.Connect(t, cluster.File).Cluster(client.Options{}).SetService(t.Context(),
		&apiv1.SetServiceRequest{Service: service, Settings: &apiv1.ProxySettings{Allow: []string{"tool:read_*"}}}))
	a.call("second", "{}", reason.Forbidden)
	a.call("first", "{}", "")
	a.ask("resources/read", `{"uri":"a"}`).expect(t, reason.Forbidden)
	r.expectCalls(t, 1)
	a.ask("tools/list", "{}").expect(t, "")
	a.ask("tools/call", `{"name":"read_file"}`).expect(t, "")
}

func TestADeclaredTimeEndsNoCallThatMayHaveBegunATask(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	guardtest.Declare(t, cluster, service, &apiv1.Declarations{FinishedWithinMs: 1})
	forEach(t, cluster, "its answer breaks off", httpSetups, func(t *testing.T, r *rig) {
		lose := func(a *agent, more string) *agent {
			const breaks = `{"status":200,"body":"{","break":true}`
			a.ask("tools/call", `{"name":"do","arguments":`+breaks+more+`}`).expect(t, reason.OutcomeUnknown)
			return a
		}
		taker, more := r.agent(t, r.version), ""
		if r.version == stateless {
			taker.capabilities = mcpwire.Fields{"extensions": mcpwire.Fields{mcpwire.TasksExtension: mcpwire.Fields{}}}
		} else {
			more = `,"task":{}`
		}
		lose(taker, more)
		lose(r.agent(t, r.version), "").expectOutcomes("unknown")
		taker.RevokeAndBeHeldUp()
	})
}
