package drill

import (
	"context"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// grow carries out the workload's growths in turn. The record gets no fault, so no wait or failure is excused by one.
func (r *run) grow(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, r.rec.End-r.rec.Now())
	defer cancel()
	for _, g := range r.w.Growths {
		if !r.rec.SleepUntil(ctx, r.rec.Start+g.At.Duration()) {
			return
		}
		request := &apiv1.GrowServiceRequest{Service: r.rec.Services[g.Service].Name, Partitions: uint32(g.Partitions)}
		if err := r.await(ctx, func() error { return r.hasGrown(ctx, request) }); err != nil {
			r.rec.Complaints.Add(record.Progress, "a service did not grow in timed traffic", err.Error)
			return
		}
		r.Log.Info("a service has grown", "service", request.Service, "partitions", g.Partitions)
		r.grown = append(r.grown, FaultInfo{
			What:  fmt.Sprintf("%s to %d partitions", request.Service, g.Partitions),
			Start: float64(g.At), End: (r.rec.Now() - r.rec.Start).Seconds(),
		})
	}
}

// hasGrown asks for the growth, which is safe to repeat, and returns nil once its partitions take roots.
func (r *run) hasGrown(ctx context.Context, request *apiv1.GrowServiceRequest) error {
	change, err := r.client.Cluster(client.Options{}).GrowService(ctx, request)
	starting := func(g *apiv1.Group) bool { return g.Service == request.Service && len(g.Founders) > 0 }
	if err == nil && slices.ContainsFunc(change.Map.Groups, starting) {
		return fmt.Errorf("a partition of %s has not started", request.Service)
	}
	return err
}
