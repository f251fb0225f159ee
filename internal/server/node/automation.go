package node

import (
	"context"
	"sync"

	"github.com/rootfence/rootfence/internal/server/providers"
	"github.com/rootfence/rootfence/internal/server/webhooks"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// automaton is a job that deals with another system, with no person in the loop.
type automaton interface {
	Run(context.Context)
	// Problems returns what needs attention, given the node's name.
	Problems(node string) []string
}

func (n *node) startAutomation() {
	c := n.config
	n.automation = []automaton{n.identities}
	if !c.Authority {
		return
	}
	n.providers = providers.New(providers.Config{
		Caller: n.host, Self: c.ID, Cache: n.cache, StopReport: n.front.StopReport, Dir: c.Dir, Log: n.log,
		DataDir: c.DataDir, Share: n.admin.ShareDebt,
	})
	n.automation = append(n.automation,
		n.providers,
		webhooks.New(webhooks.Config{
			Caller: n.host, Self: c.ID, State: n.cache.State, Current: n.cache.Current, Dir: c.Dir, Log: n.log,
		}),
	)
}

func (n *node) owe(bound *pb.OwedBound) {
	if n.providers != nil {
		n.providers.Owe(bound)
	}
}

// beforeRoot is called only on an authority node.
func (n *node) beforeRoot(ctx context.Context, shard *topology.Group) error {
	return n.providers.BeforeRoot(ctx, shard)
}

func (n *node) runAutomation(ctx context.Context) {
	var running sync.WaitGroup
	for _, job := range n.automation {
		running.Go(func() { job.Run(ctx) })
	}
	running.Wait()
}

func (n *node) automationProblems() (problems []string) {
	for _, job := range n.automation {
		problems = append(problems, job.Problems(n.config.Name)...)
	}
	return problems
}
