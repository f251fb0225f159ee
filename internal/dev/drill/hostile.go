package drill

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/internal/dev/drill/hostile"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

const noAttack = "hostile clients made no attack"

// runHostile runs the workload's hostile clients, each at its time, and returns when the last has ended.
func (r *run) runHostile(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, event := range r.w.Hostile {
		targets := 0
		for _, node := range r.file.Processes() {
			isAuthority, isSink := node.Role == string(workload.Authority), len(node.Services) > 0
			if event.Target == workload.Authority && isAuthority || event.Target == workload.Sink && isSink {
				targets++
				group.Go(func() error { return r.holdPort(ctx, event, node.Name, node.URL) })
			}
		}
		if targets == 0 {
			r.rec.Complaints.Add(record.Progress, noAttack, func() string {
				return "the cluster file lists no node of the target " + string(event.Target)
			})
		}
	}
	return group.Wait()
}

func (r *run) holdPort(ctx context.Context, event workload.Hostile, node, url string) error {
	if !r.rec.SleepUntil(ctx, r.rec.Start+event.At.Duration()) {
		return nil
	}
	job := hostile.Job{
		Kind: event.Kind, URL: url, Cluster: r.path, For: event.For.Duration(),
		Connections: event.Connections, Streams: event.Streams, Bytes: event.Bytes,
	}
	counts, err := job.Run(ctx, r.Binary)
	r.Log.Info("hostile clients end", "kind", job.Kind, "node", node, "opened", counts.Opened, "closed", counts.Closed)
	if counts.NoAttack != "" {
		r.rec.Complaints.Add(record.Progress, noAttack, func() string { return node + ": " + counts.NoAttack })
	}
	return err
}
