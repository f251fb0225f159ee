package edgeproxy

import (
	"context"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/internal/server/hosting"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

const maxCatchingUp = 32

// answer takes a node's note or trial, if that is about one of the node's own services.
func (p *Proxies) answer(n *sinkNode, question *pb.Probe) *pb.Probe {
	p.mu.Lock()
	offers := n.offers
	p.mu.Unlock()
	answer := &pb.Probe{Nonce: question.Nonce}
	if note := question.Note; offers[note.GetService()] != nil {
		answer.Note = &pb.ServiceNote{Service: note.Service, Text: p.services.Hear(note.Service, note.Text)}
	}
	if trial := question.Trial; offers[trial.GetService()] != nil {
		if err := p.services.CheckSettings(trial.Service, trial.Settings); err != nil {
			answer.Refusal = strings.ToValidUTF8(err.Error(), "")
		}
	}
	return answer
}

// TellPeers implements hosting.Cluster. One node tells all the others, and the one that last answered is tried first.
func (p *Proxies) TellPeers(ctx context.Context, service string, note []byte) (answers [][]byte, all bool) {
	p.mu.Lock()
	nodes := maps.Clone(p.nodes)
	maps.DeleteFunc(nodes, func(_ string, n *sinkNode) bool { return n.offers[service] == nil })
	names := slices.SortedFunc(maps.Keys(nodes), func(a, b string) int {
		return nodes[b].heardAt.Compare(nodes[a].heardAt)
	})
	p.mu.Unlock()
	for _, name := range names {
		told, err := p.tell(ctx, name, service, note)
		if p.noteAnswer(nodes[name], err); err == nil || ctx.Err() != nil {
			return told.GetAnswers(), told.GetAll()
		}
	}
	return nil, false
}

func (p *Proxies) tell(ctx context.Context, node, service string, note []byte) (*pb.NoteAnswers, error) {
	ctx, cancel := context.WithTimeout(ctx, hosting.PollTimeout)
	defer cancel()
	return p.at(node).Tell(ctx, &pb.EdgeNote{Edge: p.self, Note: &pb.ServiceNote{Service: service, Text: note}})
}

// catchUp learns the secrets that a node told while it did not know of this edge.
func (p *Proxies) catchUp(ctx context.Context, name string, n *sinkNode) {
	p.mu.Lock()
	services := slices.Collect(maps.Keys(n.offers))
	p.mu.Unlock()
	var asking errgroup.Group
	asking.SetLimit(maxCatchingUp)
	for _, service := range services {
		asking.Go(func() error {
			told, err := p.tell(ctx, name, service, p.services.Hear(service, nil))
			for _, note := range told.GetAnswers() {
				p.services.Hear(service, note)
			}
			return err
		})
	}
	if err := asking.Wait(); err != nil && ctx.Err() == nil {
		p.log.Warn("the edge may have missed another proxy's access token", "node", name, "error", err)
	}
}
