package ports

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/drill/hostile"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

const (
	connections = 64
	memoryMiB   = 128
	service     = "tickets"
)

// rig is three nodes that each serve the authority and one service.
type rig struct {
	*fleet.Fleet
	tls   *tls.Config
	nodes []client.ClusterNode
}

func start(t *testing.T, secure bool, others ...local.Service) *rig {
	services := append(fleet.StandIns(service), others...)
	f := fleet.Start(t, local.Spec{Colocate: true, Shards: 1, TLS: secure, Services: services})
	r := &rig{Fleet: f, tls: must.Get(f.Cluster.File.Config()).TLS, nodes: f.Cluster.File.Nodes}
	r.reconfigure(func(s *config.Settings) { s.ClientConnections, s.ClientMemoryMiB = connections, memoryMiB })
	return r
}

// reconfigure edits every node.json, and restarts the nodes.
func (r *rig) reconfigure(edit func(*config.Settings)) {
	for _, node := range r.nodes {
		var settings config.Settings
		r.Must(config.ReadJSON(node.Config, &settings))
		edit(&settings)
		r.Must(config.WriteJSON(node.Config, &settings))
		r.Must(r.Cluster.Restart(node.Name))
	}
	r.Must(r.Cluster.WaitReady(r.Ctx))
}

// attack runs the client, and returns once the node has closed one of its connections.
func (r *rig) attack(c *hostile.Client, url string) (stop func()) {
	c.URL, c.TLS = url, r.tls
	ctx, cancel := context.WithCancel(r.Ctx)
	var running sync.WaitGroup
	running.Go(func() {
		if err := c.Run(ctx); err != nil {
			r.Error(err)
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	r.Cleanup(stop)
	r.Until("the node to close a hostile connection", func() bool { return c.Closed.Load() > 0 })
	return stop
}

func (r *rig) dial(url string) *grpc.ClientConn {
	security := insecure.NewCredentials()
	if r.tls != nil {
		security = credentials.NewTLS(r.tls)
	}
	_, address, _ := strings.Cut(url, "://")
	conn := must.Get(grpc.NewClient(address, grpc.WithTransportCredentials(security)))
	r.Cleanup(func() { conn.Close() })
	return conn
}

// agent opens one stream with no key. Each call of commit uses that stream, and so fails if it was ever closed.
func (r *rig) agent(url string, carrier *apiv1.SpawnedCarrier) (commit func(key string)) {
	stream := must.Get(apiv1.NewSinkClient(r.dial(url)).Stream(r.Ctx))
	commit = func(key string) {
		r.Helper()
		r.Until("the agent's commit", func() bool {
			calls := []*apiv1.SinkCall{{Id: 1, Commit: fleet.Effect(carrier, key)}}
			r.Must(stream.Send(&apiv1.SinkBatch{Service: service, Calls: calls}))
			answers, err := stream.Recv()
			r.Must(err)
			if err = reason.FromProto(answers.Answers[0].Error); !fleet.Passing(err) {
				r.Must(err)
			}
			return err == nil
		})
	}
	commit("first")
	return commit
}

func (r *rig) get(url string) string {
	r.Helper()
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: r.tls.Clone(), DisableKeepAlives: true}}
	reply, err := web.Get(url)
	r.Must(err)
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		r.Fatalf("%s answered %s", url, reply.Status)
	}
	return string(must.Get(io.ReadAll(reply.Body)))
}

// metric returns a sample, such as `port_bytes{callers="known",port="client"}`, of the node at the URL.
func (r *rig) metric(url, series string) float64 {
	r.Helper()
	sample := regexp.MustCompile(`(?m)^rootfence_` + regexp.QuoteMeta(series) + ` (.+)$`)
	found := sample.FindStringSubmatch(r.get(url + "/metrics"))
	if found == nil {
		r.Fatalf("%s has no metric %s", url, series)
	}
	return must.Get(strconv.ParseFloat(found[1], 64))
}

// command runs the program on the cluster, and returns its output and its exit code.
func (r *rig) command(args ...string) (string, int) {
	r.Helper()
	output, err := exec.Command(r.nodes[0].Argv[0], append(args, "--cluster", r.Cluster.Path)...).CombinedOutput()
	if exit, failed := errors.AsType[*exec.ExitError](err); failed {
		return string(output), exit.ExitCode()
	}
	r.Must(err)
	return string(output), 0
}
