package main

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/dev/standin"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/host"
	"github.com/rootfence/rootfence/internal/replica/peer"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/server/config"
	productnode "github.com/rootfence/rootfence/internal/server/node"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/service"
)

// designVariable tells a node, through its environment, which design it runs.
const designVariable = "CENTRAL_LEDGER_DESIGN"

// design says where acceptances go.
type design string

const (
	sinkSide design = "sink"
	central  design = "central"
)

// trim drops the groups that the design does not have.
func (d design) trim(whole *apiv1.ClusterMap) (*topology.Map, error) {
	m := proto.CloneOf(whole)
	m.Groups = slices.DeleteFunc(m.Groups, func(g *apiv1.Group) bool {
		return g.Kind == topology.KindControl || d == central && g.Kind == topology.KindSink
	})
	if d == central {
		m.Services = nil
	}
	return topology.New(m)
}

// node is one process of either design: the product's replication and transport, under a thin front.
type node struct {
	*config.Node
	design design
	host   *host.Host
	link   *slowLink
}

// runNode is the "bootstrap" and "serve" that package local asks of a program.
func runNode(command, configPath string) (err error) {
	n := &node{design: design(os.Getenv(designVariable))}
	if n.Node, err = config.Load(configPath); err != nil {
		return err
	}
	if n.Map, err = n.design.trim(n.Map.Proto); err != nil {
		return err
	}
	if command == "bootstrap" {
		var groups []topology.GroupID
		for _, g := range n.Groups(n.Map) {
			groups = append(groups, g.ID)
		}
		return host.Bootstrap(n.DataDir, n.ID, n.Map, groups)
	}
	if err := productnode.SetTimerSlack(time.Duration(n.Runtime.TimerSlackMicros) * time.Microsecond); err != nil {
		return err
	}
	identity, authorities, err := n.Keys.TLS()
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", n.PeerListen)
	if err != nil {
		return err
	}
	peers := peer.New(peer.Config{
		Self: n.ID, Map: n.Map, Certificate: identity, Authorities: authorities, Log: slog.Default(),
	})
	n.link = newSlowLink(peers, n.Map, n.Authority)
	if n.host, err = host.Start(host.Config{
		Self: n.ID, DataDir: n.DataDir, Map: n.Map, Network: n.link, Open: n.machines(), Peers: replica.TrustAll{},
	}); err != nil {
		return err
	}
	peers.Serve(listener, n.host.Receive)

	http.HandleFunc("GET /readyz", n.serveReady)
	http.HandleFunc("GET /effects", n.serveEffects)
	http.HandleFunc("POST /call/{group}", n.serveCall)
	http.HandleFunc("POST /delay/{each_way}", n.link.serveDelay)
	stopped := make(chan error, 1)
	go func() { stopped <- http.ListenAndServe(n.Listen, nil) }()
	select {
	case err = <-stopped:
	case err = <-n.host.Failed():
	}
	return err
}

func (n *node) machines() map[string]replica.Open {
	// A shard's group names no service.
	serviceName, keyOwner := "", certificate.Authority
	if !n.Authority {
		serviceName = n.Services[0].Name
		keyOwner = serviceName
	}
	signers, active := n.Keys.Signers(keyOwner)
	partition := sink.Open(sink.Config{
		Cluster: n.Map.Proto.ClusterId, LedgerMemory: int64(n.LedgerMemoryMiB) << 20,
		Signers: map[string]certificate.Signer{serviceName: signers[active]},
		Atomic:  map[string]service.Atomic{serviceName: standin.Atomic(standin.HandlerGeneric)},
	})
	if n.design == central {
		return map[string]replica.Open{topology.KindAuthority: openCentral(partition)}
	}
	return map[string]replica.Open{
		topology.KindSink: partition, topology.KindAuthority: authority.Open(authority.Config{SigningKeyID: active}),
	}
}

// serveReady wants each group led by its first member, so that every phase starts alike.
func (n *node) serveReady(w http.ResponseWriter, _ *http.Request) {
	statuses := n.host.Status()
	unsettled := func(s replica.Status) bool { return !s.Ready || s.Leader != n.Map.Group(s.Group).Members[0] }
	if len(statuses) < len(n.Groups(n.Map)) || slices.ContainsFunc(statuses, unsettled) {
		http.Error(w, fmt.Sprintf("%+v", statuses), http.StatusServiceUnavailable)
	}
}

// serveCall passes the operator's request to a group's leader.
func (n *node) serveCall(w http.ResponseWriter, r *http.Request) {
	group, _ := strconv.Atoi(r.PathValue("group")) // Call refuses group 0.
	request, err := readMessage(r.Body)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	var reply proto.Message
	failed := make(chan error, 1)
	_, isSetUp := request.(*pb.Spawns)
	n.host.Call(topology.GroupID(group), request, replica.CallOptions{Timeout: 2 * callTimeout, Urgent: !isSetUp},
		func(m proto.Message, err error) {
			reply = m
			failed <- err
		})
	if err := <-failed; err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_, _ = w.Write(encodeMessage(reply)) // The operator asks again.
}

func encodeMessage(m proto.Message) []byte {
	return store.Encode(&anypb.Any{TypeUrl: string(proto.MessageName(m)), Value: store.Encode(m)})
}

func readMessage(r io.Reader) (proto.Message, error) {
	var named anypb.Any
	data, err := io.ReadAll(r)
	if err == nil {
		err = proto.Unmarshal(data, &named)
	}
	if err != nil {
		return nil, err
	}
	return named.UnmarshalNew()
}

// slowLink holds back the frames between the services' nodes and the authority's, and keeps their order.
type slowLink struct {
	replica.Network
	far   map[topology.NodeID]bool
	delay atomic.Int64
	held  chan heldFrame
}

type heldFrame struct {
	until time.Time
	send  func()
}

func newSlowLink(network replica.Network, m *topology.Map, isAuthority bool) *slowLink {
	l := &slowLink{Network: network, far: map[topology.NodeID]bool{}, held: make(chan heldFrame, 1<<14)}
	for _, n := range m.Proto.Nodes {
		id := topology.NodeID(n.Id)
		l.far[id] = isAuthority != slices.ContainsFunc(m.Shards, func(g *topology.Group) bool {
			return slices.Contains(g.Members, id)
		})
	}
	go func() {
		for frame := range l.held {
			time.Sleep(time.Until(frame.until))
			frame.send()
		}
	}()
	return l
}

func (l *slowLink) Flush() {}

func (l *slowLink) Queue(to topology.NodeID, lane replica.Lane, frame []byte) {
	delay := time.Duration(l.delay.Load())
	if delay == 0 || !l.far[to] {
		l.Send(to, lane, frame)
		return
	}
	select {
	case l.held <- heldFrame{time.Now().Add(delay), func() { l.Send(to, lane, frame) }}:
	default: // A full link drops.
	}
}

func (l *slowLink) serveDelay(w http.ResponseWriter, r *http.Request) {
	delay, err := time.ParseDuration(r.PathValue("each_way"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	l.delay.Store(int64(delay))
}
