package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const upgradePoll = 100 * time.Millisecond

// staysAtRelease reports a cluster of another release that is not upgraded. That release may know no edges or archive.
func (o *Options) staysAtRelease() bool { return o.Program != "" && o.UpgradeAt == 0 }

// upgrade does what the manual tells an operator to: it restarts each node with the new program once that is safe,
// and waits for the version to rise. The record gets no fault, so no wait or failure is excused by it.
func (r *run) upgrade(ctx context.Context) {
	if r.UpgradeAt == 0 || !r.rec.SleepUntil(ctx, r.rec.Start+r.UpgradeAt.Duration()) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, r.rec.End-r.rec.Now())
	defer cancel()
	from := max(topology.LowestVersion, topology.Version(r.client.Map().ClusterVersion))
	err := r.upgradeProcesses(ctx)
	if err != nil {
		r.rec.Complaints.Add(record.Progress, "the upgrade did not end in timed traffic", err.Error)
		return
	}
	r.upgraded = &FaultInfo{
		What:  fmt.Sprintf("a rolling upgrade from version %d to %d", from, topology.HighestVersion),
		Start: float64(r.UpgradeAt), End: (r.rec.Now() - r.rec.Start).Seconds(),
	}
	r.Log.Info("the version has risen", "to", topology.HighestVersion)
	// Each node now replays a log that spans both versions, and its followers get to lead.
	if err := r.restartNodes(ctx); err != nil && ctx.Err() == nil {
		r.rec.Complaints.Add(record.Progress, "the nodes could not be restarted after the upgrade", err.Error)
	}
}

// upgradeProcesses begins with the first half of the edges. The others stay at the old release, so that edges of both
// releases serve nodes of both, and go on doing so once the version has risen.
func (r *run) upgradeProcesses(ctx context.Context) error {
	for _, edge := range r.file.Edges[:len(r.file.Edges)/2] {
		r.Log.Info("restarting with this program", "edge", edge.Name)
		if err := r.local.Upgrade(edge.Name); err != nil {
			return err
		}
	}
	if err := r.restartNodes(ctx); err != nil {
		return err
	}
	return r.await(ctx, func() error { return r.versionHasRisen(ctx) })
}

// restartNodes starts with the authority if the seed is odd, and otherwise ends with it.
func (r *run) restartNodes(ctx context.Context) error {
	nodes := r.file.Processes()
	if r.w.Seed%2 == 0 {
		slices.Reverse(nodes)
	}
	for _, node := range nodes {
		if err := r.await(ctx, func() error { return r.safeToRestart(ctx, node.Name) }); err != nil {
			return err
		}
		r.Log.Info("restarting with this program", "node", node.Name)
		if err := r.local.Upgrade(node.Name); err != nil {
			return err
		}
	}
	return nil
}

// await returns nil as soon as try does. If a process crashes or ctx ends first, it says what was awaited.
func (r *run) await(ctx context.Context, try func() error) (last error) {
	for {
		err := try()
		if err == nil {
			return nil
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if crashes := r.crashes(); crashes != nil || !r.rec.SleepUntil(ctx, r.rec.Now()+upgradePoll) {
			return errors.Join(last, crashes)
		}
	}
}

func (r *run) safeToRestart(ctx context.Context, node string) error {
	answer, err := r.client.Cluster(client.Options{}).CheckRestart(ctx, &apiv1.CheckRestartRequest{Node: node})
	if err == nil && !answer.Safe {
		return fmt.Errorf("%s is not safe to restart: %v", node, answer.Obstacles)
	}
	return err
}

func (r *run) versionHasRisen(ctx context.Context) error {
	health, err := r.client.Cluster(client.Options{}).GetHealth(ctx, &apiv1.GetHealthRequest{})
	if err != nil {
		return err
	}
	for _, group := range health.Groups {
		risen := 0
		for _, replica := range group.Replicas {
			if replica.Ready && topology.Version(replica.Version) == topology.HighestVersion {
				risen++
			}
		}
		if risen < len(group.Members) {
			return fmt.Errorf("%d replicas of %s are ready at version %d, and the cluster is at %d: %v",
				risen, group.Name, topology.HighestVersion, health.ClusterVersion, health.Problems)
		}
	}
	return nil
}
