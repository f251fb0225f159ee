package drill

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// SuspensionInfo is a suspension of whole services, as it was carried out.
type SuspensionInfo struct {
	What string `json:"what"`
	// SuspendMs and ResumeMs are how long the calls took to succeed. The first includes the wait for open permits.
	SuspendMs float64 `json:"suspend_ms"`
	ResumeMs  float64 `json:"resume_ms"`
}

// suspend carries out the workload's suspensions in turn.
func (r *run) suspend(ctx context.Context) {
	for _, s := range r.w.Suspensions {
		if !r.rec.SleepUntil(ctx, r.rec.Start+s.At.Duration()) {
			return
		}
		if err := r.suspendAndResume(ctx, s); err != nil {
			r.rec.Complaints.Add(record.Progress, "a suspension of services did not begin or end", err.Error)
			return
		}
	}
}

func (r *run) suspendAndResume(ctx context.Context, s workload.Suspension) error {
	suspend := &apiv1.SuspendServicesRequest{All: len(s.Services) == 0, Reason: "drill"}
	info := SuspensionInfo{What: topology.AllServices}
	for _, service := range s.Services {
		suspend.Services = append(suspend.Services, r.rec.Services[service].Name)
		info.What = strings.Join(suspend.Services, ", ")
	}
	resume := &apiv1.ResumeServicesRequest{Services: suspend.Services, All: suspend.All}
	sent := r.rec.Now()
	err := r.await(ctx, func() error {
		_, err := r.client.SuspendServices(ctx, suspend)
		return err
	})
	if err != nil {
		return fmt.Errorf("suspend %s: %w", info.What, err)
	}
	acked := r.rec.Now()
	r.rec.SleepUntil(ctx, acked+s.For.Duration())
	held := record.Suspension{Services: slices.Clone(s.Services), Acked: acked, ResumeSent: r.rec.Now()}
	r.rec.Suspensions = append(r.rec.Suspensions, held)
	err = r.await(ctx, func() error {
		_, err := r.client.ResumeServices(ctx, resume)
		return err
	})
	info.SuspendMs, info.ResumeMs = (acked-sent).Seconds()*1000, (r.rec.Now()-held.ResumeSent).Seconds()*1000
	r.suspended = append(r.suspended, info)
	return err
}
