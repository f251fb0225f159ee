package ports

import (
	"net"
	"strconv"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/drill/hostile"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/console"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/test/stockgrpc"
)

const keyedOnOperatorPort = `port_connections{callers="known",port="operator"}`

func TestTheOperatorPortIsForKeys(t *testing.T) {
	t.Parallel()
	r := start(t, true)
	node, carrier := r.nodes[0], r.Root("live", 1, service)[0]
	r.get(node.OperatorURL + console.Path)

	conn := r.dial(node.OperatorURL)
	_, err := apiv1.NewSinkClient(conn).Commit(r.Ctx, fleet.Effect(carrier, "k"))
	r.Want(stockgrpc.Error(err), reason.Forbidden)
	_, err = apiv1.NewAuthorityClient(conn).Revoke(r.Ctx, fleet.Revocation("live"))
	r.Want(stockgrpc.Error(err), reason.Unauthenticated)

	operator := localtest.Connect(t, r.Cluster.File).Cluster(client.Options{Node: node.Name})
	// The port has room for this one connection, so only the want of a key can close it.
	r.attack(&hostile.Client{Kind: hostile.Idle, Connections: 1, Token: carrier.Token}, node.OperatorURL)
	must.Get(operator.ListKeys(r.Ctx, &apiv1.ListKeysRequest{}))
	if r.metric(node.URL, keyedOnOperatorPort) == 0 {
		t.Error("the client does not use the operator port")
	}
}

func TestAClusterWithNoOperatorPortWorksAndGetsOne(t *testing.T) {
	t.Parallel()
	r := start(t, false)
	r.reconfigure(func(s *config.Settings) { s.OperatorListen = "" })
	// cluster.json still names the ports, and nothing listens there.
	r.Root("run", 1, service)
	r.Acknowledge("run")

	ports, claim, err := local.ClaimPorts(1)
	r.Must(err)
	defer claim.Close()
	port, name := strconv.Itoa(ports.First), r.nodes[0].Name
	if output, code := r.command("node", "set-address", name, "--operator-port", port); code != 0 {
		t.Fatalf("set-address exited %d: %s", code, output)
	}
	file := must.Get(client.ReadClusterFile(r.Cluster.Path))
	if node := file.Nodes[0]; !strings.HasSuffix(node.OperatorURL, ":"+port) || node.URL != r.nodes[0].URL {
		t.Fatalf("cluster.json has %+v", node)
	}
	r.Must(r.Cluster.Restart(name))
	r.Must(r.Cluster.WaitReady(r.Ctx))
	localtest.Connect(t, file)
	r.Until("the client to use the new port", func() bool {
		return r.metric(file.Nodes[0].OperatorURL, keyedOnOperatorPort) > 0
	})
}

func TestARevokePassesAnOperatorPortThatNeverAnswers(t *testing.T) {
	t.Parallel()
	r := start(t, false)
	r.Root("run", 1, service)
	silent := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	settings := must.Get(r.Cluster.File.Config())
	for url := range settings.OperatorURLs {
		settings.OperatorURLs[url] = "http://" + silent.Addr().String()
	}
	r.Client = must.Get(client.New(r.Ctx, settings))
	defer r.Client.Close()
	r.Acknowledge("run")
}
