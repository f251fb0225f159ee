package drill

import (
	"cmp"
	"context"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/internal/dev/drill/hostile"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

// runHostile runs the workload's hostile clients, each at its time, and returns when the last has ended.
func (r *run) runHostile(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, event := range r.w.Hostile {
		for _, node := range r.file.Nodes {
			isAuthority, isSink := node.Role == string(workload.Authority), len(node.Services) > 0
			if event.Target == workload.Authority && isAuthority || event.Target == workload.Sink && isSink {
				group.Go(func() error { return r.holdPort(ctx, event, node.Name, node.URL) })
			}
		}
	}
	return group.Wait()
}

func (r *run) holdPort(ctx context.Context, event workload.Hostile, node, url string) error {
	if !r.rec.SleepUntil(ctx, r.rec.Start+event.At.Duration()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, event.For.Duration())
	defer cancel()
	job := hostile.Job{
		Kind: event.Kind, URL: url, Cluster: r.Cluster,
		Connections: event.Connections, Streams: event.Streams, Bytes: event.Bytes,
	}
	if r.local != nil {
		job.Cluster = r.local.Path
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	counts, err := job.Run(ctx, cmp.Or(r.Binary, self))
	r.Log.Info("hostile clients end", "kind", job.Kind, "node", node, "opened", counts.Opened, "closed", counts.Closed)
	return err
}
