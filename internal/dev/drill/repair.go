package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/dev/local"
)

// hostsWithSpare is one more than a group has members.
const hostsWithSpare = 4

func addSpareHost(spec *local.Spec) {
	spec.Zones, spec.AuthorityNodes = true, hostsWithSpare
	if !spec.Colocate {
		spec.SinksPerService = max(spec.SinksPerService, hostsWithSpare)
	}
}

// watchRepair sets how long repair waits, and times it. It gives the cluster no command after the fault has begun.
func (r *run) watchRepair(ctx context.Context) {
	if r.w.RepairAfter == 0 {
		return
	}
	loss := r.w.Faults[0]
	due := loss.At + r.w.RepairAfter
	repair := &FaultInfo{Start: float64(due)}
	ctx, cancel := context.WithTimeout(ctx, r.rec.Start+(loss.At+loss.For).Duration()-r.rec.Now())
	defer cancel()
	settings := &apiv1.RepairSettings{AfterMs: uint32(r.w.RepairAfter.Duration().Milliseconds())}
	_, err := r.client.Cluster(client.Options{}).SetRepair(ctx, &apiv1.SetRepairRequest{Repair: settings})
	if err == nil && r.rec.SleepUntil(ctx, r.rec.Start+due.Duration()) {
		err = r.await(ctx, func() error { return r.isRepaired(ctx, repair) })
	}
	if err != nil {
		r.rec.Complaints.Add(record.Progress, "the lost host was not replaced", err.Error)
		return
	}
	r.repaired = repair
}

// isRepaired notes the time so far, and returns nil once no group counts on a silent node.
func (r *run) isRepaired(ctx context.Context, repair *FaultInfo) error {
	health, err := r.client.Cluster(client.Options{}).GetHealth(ctx, &apiv1.GetHealthRequest{})
	var silent []string
	for _, n := range health.GetNodes() {
		if n.Status == nil {
			silent = append(silent, n.Node.Name)
		}
	}
	if silent == nil {
		return cmp.Or(err, errors.New("every node answers"))
	}
	repair.What, repair.End = "the replicas of "+strings.Join(silent, ", "), (r.rec.Now() - r.rec.Start).Seconds()
	isSilent := func(node string) bool { return slices.Contains(silent, node) }
	for _, g := range health.Groups {
		if g.Leader == "" || g.Moving || slices.ContainsFunc(g.Members, isSilent) {
			err = fmt.Errorf("%s has not moved off %v", g.Name, silent)
		}
	}
	return err
}
