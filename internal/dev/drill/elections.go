package drill

import (
	"context"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/drill/measure"
)

const statusTimeout = 3 * time.Second

// leaderChanges returns by how much the groups' terms rise in timed traffic.
func (r *run) leaderChanges(ctx context.Context) (changes measure.Value) {
	before := r.terms(ctx)
	r.rec.SleepUntil(ctx, r.rec.End)
	after := r.terms(ctx)
	for _, group := range r.client.Map().Groups {
		if group.Log != 0 && group.Log != group.Id {
			continue // It has the leader of its log's first tenant.
		}
		if group.Added && before[group.Id] == 0 {
			continue // It was added meanwhile, and its first election changes no leader.
		}
		if before[group.Id] == 0 || after[group.Id] == 0 {
			return measure.Unmeasured()
		}
		changes += measure.Value(after[group.Id]) - measure.Value(before[group.Id])
	}
	return changes
}

// terms returns each group's highest term, among the nodes that answer.
func (t *target) terms(ctx context.Context) map[uint32]uint64 {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	terms := map[uint32]uint64{}
	for _, node := range t.file.Processes() {
		asking.Go(func() {
			options := client.Options{Once: true, Node: node.Name}
			status, _ := t.client.Cluster(options).GetNodeStatus(ctx, &apiv1.GetNodeStatusRequest{})
			mu.Lock()
			defer mu.Unlock()
			for _, replica := range status.GetReplicas() {
				terms[replica.Group] = max(terms[replica.Group], replica.Term)
			}
		})
	}
	asking.Wait()
	return terms
}
