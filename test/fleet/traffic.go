package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/reason"
)

const (
	// successor is the root to which the first carrier of every other is rebound before its revoke.
	successor = "successor"
	// Of each root's carriers, the last never acts.
	carriersPerRoot = 3
)

// Traffic is agents that commit effects at each of Services without pause, and the record of their answers.
type Traffic struct {
	*Fleet
	// live has the roots that are not yet revoked.
	live    []string
	agents  []*agent
	running sync.WaitGroup
	rebound map[string]bool
	// acknowledged has the time just after each root's acknowledgement.
	acknowledged map[string]time.Time
}

// agent is one carrier that commits effects at one service until it is told REVOKED.
type agent struct {
	root, service string
	carrier       *apiv1.SpawnedCarrier
	confirmed     atomic.Int64
	// The rest may be read once it has stopped.
	history []confirmation
	refused *apiv1.CommitRequest
}

type confirmation struct {
	request *apiv1.CommitRequest
	receipt *apiv1.Receipt
	sent    time.Time
}

// Traffic starts the agents of that many roots, each of which rests between its effects. End it with Finish.
func (f *Fleet) Traffic(roots int, rest time.Duration) *Traffic {
	f.Helper()
	return f.TrafficThrough(f.Client, roots, rest)
}

// EdgeClient returns a client that is given all the shared edges, and no key.
func (f *Fleet) EdgeClient() *client.Client {
	f.Helper()
	access, err := f.Cluster.File.Config()
	f.Must(err)
	c, err := client.New(f.Ctx, client.Config{URLs: f.Cluster.EdgeURLs(""), TLS: access.TLS})
	f.Must(err)
	f.Cleanup(func() { c.Close() })
	return c
}

// TrafficThrough is Traffic whose agents use that client.
func (f *Fleet) TrafficThrough(via *client.Client, roots int, rest time.Duration) *Traffic {
	f.Helper()
	t := &Traffic{Fleet: f, rebound: map[string]bool{}, acknowledged: map[string]time.Time{}}
	f.Cleanup(t.running.Wait)
	f.Root(successor, 0, Services...)
	for i := range roots {
		root := fmt.Sprint("run-", i)
		t.live = append(t.live, root)
		for _, carrier := range f.Root(root, carriersPerRoot, Services...)[:carriersPerRoot-1] {
			for _, service := range Services {
				a := &agent{root: root, service: service, carrier: carrier}
				t.agents = append(t.agents, a)
				t.running.Go(func() { a.run(f, via, rest) })
			}
		}
	}
	t.Progress()
	return t
}

func (a *agent) run(f *Fleet, via *client.Client, rest time.Duration) {
	for n := 0; ; n++ {
		request, sent := Effect(a.carrier, fmt.Sprint("k", n)), time.Now()
		reply, err := via.Commit(f.Ctx, a.service, request)
		if err != nil {
			testEnded := errors.Is(f.Ctx.Err(), context.Canceled)
			a.refused = request
			if !errors.Is(err, reason.Revoked) && !testEnded {
				f.Errorf("%s at %s: %v", a.carrier.Id, a.service, err)
			}
			return
		}
		a.history = append(a.history, confirmation{request, reply.Receipt, sent})
		a.confirmed.Add(1)
		time.Sleep(rest)
	}
}

// Progress waits until each agent that should be running has had more effects confirmed.
func (t *Traffic) Progress() {
	t.Helper()
	targets := make([]int64, len(t.agents))
	for i, a := range t.agents {
		targets[i] = a.confirmed.Load() + 3
	}
	for i, a := range t.agents {
		if _, revoked := t.acknowledged[a.root]; !revoked || t.rebound[a.carrier.Id] {
			t.Until(a.carrier.Id+" gets on at "+a.service, func() bool { return a.confirmed.Load() >= targets[i] })
		}
	}
}

// Revoke takes the next roots in turn. It rebinds the first carrier of each, and waits for the acknowledgement.
func (t *Traffic) Revoke(roots int) {
	t.Helper()
	for _, root := range t.live[:roots] {
		first := t.agents[slices.IndexFunc(t.agents, func(a *agent) bool { return a.root == root })].carrier
		t.Must(t.Rebind(first, successor))
		t.rebound[first.Id] = true
		t.acknowledge(root)
	}
	t.live = t.live[roots:]
}

func (t *Traffic) acknowledge(root string) {
	t.Helper()
	t.Acknowledge(root)
	t.acknowledged[root] = time.Now()
}

// Finish revokes every root that is left, and holds the whole record against P1, P3, P4, P6 and P7.
// Every node must be up or on its way.
func (t *Traffic) Finish() {
	t.Helper()
	t.Revoke(len(t.live))
	t.Progress()
	t.acknowledge(successor)
	t.running.Wait()
	t.checkNothingCommitsLate()
	t.checkLedger()
	t.checkCertificates()
	t.checkRebound()
	t.checkReplays()
}
