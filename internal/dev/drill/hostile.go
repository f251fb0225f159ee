package drill

import (
	"context"
	"net/http"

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
	c := &hostile.Client{
		Kind: event.Kind, URL: url, TLS: r.http.Transport.(*http.Transport).TLSClientConfig,
		Connections: event.Connections, Streams: event.Streams, Bytes: event.Bytes,
	}
	err := c.Run(ctx)
	r.Log.Info(
		"hostile clients end", "kind", c.Kind, "node", node, "opened", c.Opened.Load(), "closed", c.Closed.Load())
	return err
}
