package hosting

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/server/load"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const (
	// PollWait is how long a node holds an edge's poll that has no news.
	PollWait = 2 * time.Second
	// PollTimeout is how long the edge waits for the answer.
	PollTimeout = PollWait + time.Second
	// offerInterval is how often a held poll looks for a new service.
	offerInterval = 100 * time.Millisecond
	// answerTimeout is less than the second for which a proxy waits for its peers, and a node for another's trial.
	answerTimeout = 500 * time.Millisecond
)

// Edges is a node's side of the edges that serve proxies. It implements pb.ProxiesServer.
type Edges struct {
	pb.UnimplementedProxiesServer
	Services *Set
	Cache    *control.Cache
	Caller   replica.Caller
	// Life ends when the node stops, and with it the polls that the node holds.
	Life context.Context
	// TellNodes sends a note to the service's other nodes.
	TellNodes func(ctx context.Context, service string, note []byte) (answers [][]byte, all bool)
	// TellWitnesses is that part of Cluster for a node.
	TellWitnesses func(ctx context.Context, service string, note []byte) (answers [][]byte, err error)
	// Loads has what the edges say of their load.
	Loads load.Edges

	attendees attendees
}

// authorize returns the name of an edge's key, and refuses any other.
// Nodes of version 5 would wait for no edge, and tell none their secrets.
func (e *Edges) authorize(key string) (string, error) {
	if e.Life.Err() != nil {
		return "", reason.Unavailable.Errorf("this node is stopping; try another node")
	}
	roles := []access.Role{access.Edge}
	for service := range access.FindOwnEdges(e.Cache.State().Keys) {
		roles = append(roles, access.EdgeFor(service))
	}
	return e.Cache.Authorize(key, roles...)
}

func (e *Edges) whileAlive(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancel(ctx)
	forget := context.AfterFunc(e.Life, cancel)
	return ctx, func() {
		forget()
		cancel()
	}
}

func (e *Edges) mayProxy(key, service string) bool {
	_, err := e.Cache.AuthorizeLastKnown(key, access.EdgeFor(service))
	return err == nil
}

// Watch implements pb.ProxiesServer.
func (e *Edges) Watch(ctx context.Context, poll *pb.WatchControl) (*pb.ControlState, error) {
	key := rpc.Key(ctx)
	if _, err := e.authorize(key); err != nil {
		return nil, err
	}
	ctx, cancel := e.whileAlive(ctx)
	defer cancel()
	poll.Edge = cmp.Or(poll.Edge, &pb.EdgeHolder{}) // The control group refuses an empty one.
	options := replica.CallOptions{Timeout: PollTimeout, Urgent: true}
	state, err := control.Ask(ctx, e.Caller, topology.Control, poll, options)
	if err != nil {
		return nil, err
	}
	// The state itself decides what is left out, since the edge keeps this answer until there is a newer state.
	keys, own := access.Index(state.Keys), access.FindOwnEdges(state.Keys)
	_, notShared := keys.Authorize(key, access.Edge)
	isHidden := func(service string) bool {
		_, notOwn := keys.Authorize(key, access.EdgeFor(service))
		return notOwn != nil && (notShared != nil || own[service])
	}
	return forEdge(state, isHidden), nil
}

// forEdge returns the parts of a state that proxies need. Its map names the services that those are about.
func forEdge(state *pb.ControlState, isHidden func(service string) bool) *pb.ControlState {
	part := &pb.ControlState{
		Version: state.Version, Map: &apiv1.ClusterMap{}, Settings: without(state.Settings, isHidden),
		Holds: without(state.Holds, isHidden), FirstUpstreams: without(state.FirstUpstreams, isHidden),
	}
	for _, s := range state.Map.GetServices() {
		if !isHidden(s.Name) {
			part.Map.Services = append(part.Map.Services, &apiv1.Service{Name: s.Name})
		}
	}
	return part
}

func without[T interface{ GetService() string }](all []T, isHidden func(service string) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(item T) bool { return isHidden(item.GetService()) })
}

// Attend implements pb.ProxiesServer.
func (e *Edges) Attend(ctx context.Context, poll *pb.Attendance) (*pb.Briefing, error) {
	key := rpc.Key(ctx)
	keyName, err := e.authorize(key)
	if err != nil {
		return nil, err
	}
	serves := func(service string) bool { return !slices.Contains(poll.Except, service) && e.mayProxy(key, service) }
	a, err := e.attendees.enter(keyName, poll, serves, e.Cache.State().Edges)
	if err != nil {
		return nil, err
	}
	e.Loads.Hear(poll.Edge.GetName(), poll.Load)
	changes := e.Services.changes.Load()
	briefing := &pb.Briefing{Offers: e.Services.offers(serves)}
	encoded, err := proto.Marshal(briefing)
	if err != nil {
		return nil, err
	}
	briefing.OffersDigest = new(sha256.Sum256(encoded))[:]
	if bytes.Equal(briefing.OffersDigest, poll.OffersDigest) {
		briefing.Offers = nil
		ctx, cancel := e.whileAlive(ctx)
		defer cancel()
		e.attendees.await(ctx, a, func() bool { return e.Services.changes.Load() != changes })
	}
	briefing.Questions = e.attendees.unanswered(a)
	return briefing, nil
}

// Tell implements pb.ProxiesServer.
func (e *Edges) Tell(ctx context.Context, r *pb.EdgeNote) (*pb.NoteAnswers, error) {
	service, note := r.Note.GetService(), r.Note.GetText()
	if _, err := e.Cache.Authorize(rpc.Key(ctx), access.EdgeFor(service)); err != nil {
		return nil, err
	}
	h := e.Services.Get(service)
	if h == nil || !h.isProxy {
		return nil, reason.Unavailable.Errorf("this node has no proxy for %.60q; try another node", service)
	}
	if r.Note.ForWitnesses {
		ctx, cancel := e.whileAlive(ctx)
		defer cancel()
		answers, err := e.TellWitnesses(ctx, service, note)
		return &pb.NoteAnswers{Answers: answers}, err
	}
	own := h.Hear(note)
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	answers, all := e.tell(ctx, service, note, r.Edge.GetHolder())
	return &pb.NoteAnswers{Answers: append(answers, own), All: all}, nil
}

// TellPeers implements that part of Cluster for a node. The peers are the service's other nodes, and its edges.
func (e *Edges) TellPeers(ctx context.Context, service string, note []byte) (answers [][]byte, all bool) {
	return e.tell(ctx, service, note, "")
}

func (e *Edges) tell(ctx context.Context, service string, note []byte, sender string) (answers [][]byte, all bool) {
	var telling sync.WaitGroup
	telling.Go(func() { answers, all = e.TellNodes(ctx, service, note) })
	probe := &pb.Probe{Note: &pb.ServiceNote{Service: service, Text: note}}
	replies := e.attendees.ask(ctx, service, sender, probe, e.Cache.State().Edges)
	telling.Wait()
	// Edges may all be new, so their word alone informs nobody.
	isInformed := all || answers != nil
	for _, r := range replies {
		all = all && r.answer != nil
		if text := r.answer.GetNote().GetText(); text != nil && isInformed {
			answers = append(answers, text)
		}
	}
	return answers, all
}

// Try returns why one of the edges that answer could not use a service's settings, or nil.
func (e *Edges) Try(service string, settings *apiv1.ProxySettings) error {
	trial := &pb.Probe{Trial: &pb.ServiceSettings{Service: service, Settings: settings}}
	for _, r := range e.attendees.ask(context.Background(), service, "", trial, e.Cache.State().Edges) {
		if why := r.answer.GetRefusal(); why != "" {
			return fmt.Errorf("at the edge %s: %s", r.edge, why)
		}
	}
	return nil
}
