package sinkapi

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// failingOver is a partition whose first leader holds every poll until leaderID takes over.
type failingOver struct {
	listingLeader
	over    atomic.Bool
	elected chan struct{}
}

func (f *failingOver) LeaderOf(topology.GroupID) topology.NodeID {
	if f.over.Load() {
		return leaderID
	}
	return leaderID + 1
}

func (f *failingOver) Call(to topology.GroupID, request proto.Message, o replica.CallOptions, done replica.Reply) {
	if _, waits := request.(*pb.AwaitFence); !waits {
		f.listingLeader.Call(to, request, o, done)
		return
	}
	go func() {
		<-f.elected
		done(nil, reason.OutcomeUnknown.Errorf("the leader was replaced"))
	}()
}

func TestAResolversPollEndsWithAFailover(t *testing.T) {
	m := mapWithOnePartition()
	poll := &apiv1.ListPermitsRequest{DueOnly: true, VoidableOnly: true, WaitMs: 200}
	const election = 30 * time.Millisecond
	for _, embedded := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f := &failingOver{listingLeader: listingLeader{m, []string{""}}, elected: make(chan struct{})}
			elected := func() <-chan struct{} { return f.elected }
			s, began := &Server{config: Config{Caller: f, Self: leaderID, Elected: elected}}, time.Now()
			time.AfterFunc(election, func() {
				f.over.Store(true)
				close(f.elected)
			})
			var page *apiv1.ListPermitsResponse
			if embedded {
				page = must.Get((&hosted{name: "api", server: s}).ListPermits(t.Context(), poll))
			} else {
				page = must.Get(s.Permits(t.Context(), poll, m.Partitions("api")))
			}
			if took := time.Since(began); took != election || len(page.Permits) != 1 {
				t.Errorf("embedded: %v; %d permits came after %v of simulated time", embedded, len(page.Permits), took)
			}
		})
	}
}
