package fault

import (
	"context"
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

const (
	probeEvery = 50 * time.Millisecond
	// signalDelay allows for a paused process that runs on briefly after the signal.
	signalDelay = 50 * time.Millisecond
)

// sinkOf is one node of a service or, with no node, all of them.
type sinkOf struct {
	service int
	node    string
}

func stops(kind workload.Kind) bool { return kind == workload.Pause || kills(kind) }

// cutOff returns the running sinks that can reach no authority shard's majority,
// and the services that have no other sinks. The caller holds the lock.
func (in *Injector) cutOff() map[sinkOf]bool {
	running := slices.DeleteFunc(slices.Clone(in.nodes), func(n *node) bool {
		return slices.ContainsFunc(in.inForce, func(hit *incident) bool {
			return stops(hit.Kind) && slices.Contains(hit.victims, n)
		})
	})
	connected, cut := in.network(), map[sinkOf]bool{}
	for service := range in.Record.Services {
		cut[sinkOf{service: service}] = true
	}
	for _, n := range running {
		near := slices.DeleteFunc(slices.Clone(running), func(other *node) bool {
			return !connected(n.Name, other.Name)
		})
		served := false
		for _, group := range in.Client.Map().Groups {
			served = served || group.Kind == authorityKind && 2*membersAmong(group, near) > len(group.Members)
		}
		for _, service := range in.hostedBy(n) {
			if served {
				delete(cut, sinkOf{service: service})
			} else {
				cut[sinkOf{service, n.Name}] = true
			}
		}
	}
	return cut
}

// trackIsolations opens and closes isolations to match the faults in force. The caller holds the lock.
func (in *Injector) trackIsolations() {
	cut, now := in.cutOff(), in.Record.Now()
	for sink, isolation := range in.isolations {
		if cut[sink] {
			continue
		}
		delete(in.isolations, sink)
		isolation.Until = now
		if isolation.From < now {
			in.Record.Isolations = append(in.Record.Isolations, *isolation)
		}
	}
	lease := time.Duration(in.Client.Map().LeaseMs) * time.Millisecond
	for sink := range cut {
		if in.isolations[sink] == nil {
			in.isolations[sink] = &record.Isolation{
				Service: sink.service, Node: sink.node, From: now + lease + signalDelay,
			}
		}
	}
}

// probe keeps offering new effects to every sink whose lease must have run out.
// Live traffic would not: the client steers it away from such a node.
func (in *Injector) probe(ctx context.Context) {
	for in.Record.SleepUntil(ctx, in.Record.Now()+probeEvery) {
		in.mu.Lock()
		for sink, isolation := range in.isolations {
			if sink.node == "" || in.Record.Now() < isolation.From {
				continue
			}
			if id, sent := in.Probe(sink.node, sink.service); sent {
				isolation.Probes = append(isolation.Probes, id)
			}
		}
		in.mu.Unlock()
	}
}
