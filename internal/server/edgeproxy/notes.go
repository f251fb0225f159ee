package edgeproxy

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/server/hosting"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// nextNodeAfter is how long one node has to give news before another is asked too.
const nextNodeAfter = 20 * time.Millisecond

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

// nodesOffering returns a service's nodes, and their names with the one that last answered first.
func (p *Proxies) nodesOffering(service string) (names []string, nodes map[string]*sinkNode) {
	p.mu.Lock()
	defer p.mu.Unlock()
	nodes = maps.Clone(p.nodes)
	maps.DeleteFunc(nodes, func(_ string, n *sinkNode) bool { return n.offers[service] == nil })
	return slices.SortedFunc(maps.Keys(nodes), func(a, b string) int {
		return nodes[b].heardAt.Compare(nodes[a].heardAt)
	}), nodes
}

// TellPeers implements hosting.Cluster. One node tells all the others.
func (p *Proxies) TellPeers(ctx context.Context, service string, note []byte) (answers [][]byte, all bool) {
	names, nodes := p.nodesOffering(service)
	for _, name := range names {
		told, err := p.tell(ctx, name, &pb.ServiceNote{Service: service, Text: note})
		if p.noteAnswer(nodes[name], err); err == nil || ctx.Err() != nil {
			return told.GetAnswers(), told.GetAll()
		}
	}
	return nil, false
}

func (p *Proxies) tell(ctx context.Context, node string, note *pb.ServiceNote) (*pb.NoteAnswers, error) {
	ctx, cancel := context.WithTimeout(ctx, hosting.PollTimeout)
	defer cancel()
	return p.at(node).Tell(ctx, &pb.EdgeNote{Edge: p.self, Note: note})
}

// TellWitnesses implements hosting.Cluster. It returns once any of the service's nodes has reached them.
func (p *Proxies) TellWitnesses(ctx context.Context, service string, text []byte) ([][]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	names, _ := p.nodesOffering(service)
	note, notes := &pb.ServiceNote{Service: service, Text: text, ForWitnesses: true}, make(chan [][]byte, len(names))
	for turn, name := range names {
		go func() {
			delay := time.Duration(turn) * nextNodeAfter
			for failures := 1; pause.For(ctx, delay); failures++ {
				if told, _ := p.tell(ctx, name, note); len(told.GetAnswers()) > 0 {
					notes <- told.Answers
					return
				}
				delay = backoff.Delay(failures)
			}
		}()
	}
	select {
	case answers := <-notes:
		return answers, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
