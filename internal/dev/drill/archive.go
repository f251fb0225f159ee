package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/drill/measure"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
	"github.com/rootfence/rootfence/internal/server/generations"
	"github.com/rootfence/rootfence/internal/server/objectstore"
)

// The nodes reach the archive's objects through a link, which an outage points at nothing that they can use.
const archiveLink, archiveObjects = "archive", "objects"

// usagePoints is about how many a report has.
const usagePoints = 300

// ArchiveInfo is what a run with an archive adds to its report.
type ArchiveInfo struct {
	Usage []Usage `json:"usage"`
	// CatchUps has, for each fault that ended processes, the time from its end until every replica was ready.
	CatchUps []FaultInfo         `json:"catch_ups"`
	Check    *generations.Report `json:"check"`
	// RestoreSeconds runs until a new cluster serves. UnknownSeconds is the history that it does not have.
	RestoreSeconds measure.Value `json:"restore_s"`
	UnknownSeconds measure.Value `json:"unknown_s"`
}

// Usage is what all nodes hold at one moment of timed traffic.
type Usage struct {
	At          float64       `json:"at_s"`
	DiskBytes   measure.Value `json:"disk_bytes"`
	MemoryBytes float64       `json:"memory_bytes"`
	// LagMs is the most of any group. WaitingRoots counts a root at each group that still has it.
	LagMs        uint64 `json:"lag_ms"`
	WaitingRoots uint64 `json:"waiting_roots"`
}

// makeArchive returns the location of a new, empty archive.
func (t *target) makeArchive() (string, error) {
	if err := os.MkdirAll(filepath.Join(t.dir, archiveObjects), 0o700); err != nil {
		return "", err
	}
	return filepath.Join(t.dir, archiveLink), t.pointArchive(archiveObjects)
}

func (t *target) pointArchive(at string) error {
	link := filepath.Join(t.dir, archiveLink)
	if err := os.Symlink(at, link+".new"); err != nil {
		return err
	}
	return os.Rename(link+".new", link)
}

// watchArchive carries out the archive's outages, and samples the nodes. The record gets no fault,
// so an outage excuses no wait or failure.
func (r *run) watchArchive(ctx context.Context) {
	if r.w.ArchiveAfter == 0 {
		return
	}
	r.archive = &ArchiveInfo{RestoreSeconds: measure.Unmeasured(), UnknownSeconds: measure.Unmeasured()}
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { r.failArchive(ctx) })
	watching.Go(func() { r.timeCatchUps(ctx) })
	every := max(time.Second, r.w.Duration.Duration()/usagePoints)
	for at := r.rec.Start; at <= r.rec.End && r.rec.SleepUntil(ctx, at); at = max(at+every, r.rec.Now()) {
		point := Usage{At: (at - r.rec.Start).Seconds(), DiskBytes: r.meter.diskBytes()}
		for _, node := range r.file.Processes() {
			_, resident, _ := r.meter.read(ctx, node) // A node that is down holds nothing.
			point.MemoryBytes += resident
		}
		for _, group := range r.health(ctx).GetGroups() {
			point.LagMs = max(point.LagMs, group.Archive.GetLagMs())
			point.WaitingRoots += group.Archive.GetWaitingRoots()
		}
		r.archive.Usage = append(r.archive.Usage, point)
	}
}

// health returns nil if no node answers.
func (r *run) health(ctx context.Context) *apiv1.Health {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	health, _ := r.client.Cluster(client.Options{}).GetHealth(ctx, &apiv1.GetHealthRequest{})
	return health
}

func (r *run) failArchive(ctx context.Context) {
	for _, o := range r.w.ArchiveOutages {
		r.rec.SleepUntil(ctx, r.rec.Start+o.At.Duration())
		r.Log.Info("the archive is down", "for", o.For.Duration())
		err := r.pointArchive(os.DevNull)
		r.rec.SleepUntil(ctx, r.rec.Start+(o.At+o.For).Duration())
		if err = errors.Join(err, r.pointArchive(archiveObjects)); err != nil {
			r.rec.Complaints.Add(record.Progress, "the archive's outage did not take place", err.Error)
		}
	}
}

func (r *run) timeCatchUps(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, r.rec.End-r.rec.Now())
	defer cancel()
	faults := r.w.ProcessFaults()
	slices.SortFunc(faults, func(a, b workload.Fault) int { return cmp.Compare(a.At+a.For, b.At+b.For) })
	for _, f := range faults {
		if f.Kind != workload.Kill && f.Kind != workload.Wipe {
			continue
		}
		r.rec.SleepUntil(ctx, r.rec.Start+(f.At+f.For).Duration())
		if r.await(ctx, func() error { return allReady(r.health(ctx)) }) == nil {
			r.archive.CatchUps = append(r.archive.CatchUps, FaultInfo{
				fmt.Sprint(f.Kind, " of ", f.Target), float64(f.At + f.For), (r.rec.Now() - r.rec.Start).Seconds(),
			})
		}
	}
}

func allReady(health *apiv1.Health) error {
	behind := func(g *apiv1.GroupHealth) bool {
		return len(g.Replicas) < len(g.Members) ||
			slices.ContainsFunc(g.Replicas, func(replica *apiv1.ReplicaStatus) bool { return !replica.Ready })
	}
	if health == nil || slices.ContainsFunc(health.Groups, behind) {
		return errors.New("a replica is not ready")
	}
	return nil
}

// auditArchive loses the whole cluster, checks what is left of it, and restores it.
func (r *run) auditArchive(ctx context.Context) {
	if r.archive == nil {
		return
	}
	lost, err := r.loseCluster(ctx)
	if err == nil {
		err = r.checkArchive(ctx)
	}
	if err == nil {
		err = r.restore(ctx, lost)
	}
	if err != nil {
		r.rec.Complaints.Add(record.Progress, "the archive's audit could not be completed", err.Error)
	}
}

// loseCluster kills every node, and returns when that was. It first lets the last outage's backlog drain.
func (r *run) loseCluster(ctx context.Context) (at time.Time, err error) {
	const patience, usualLagMs = time.Minute, 2000
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err = r.await(ctx, func() error {
		health := r.health(ctx)
		for _, group := range health.GetGroups() {
			if lag := group.Archive.GetLagMs(); lag > usualLagMs {
				return fmt.Errorf("the archive of %s is still %d ms behind", group.Name, lag)
			}
		}
		return allReady(health)
	})
	at = time.Now()
	for _, node := range r.file.Processes() {
		err = errors.Join(err, r.local.Kill(node.Name))
	}
	return at, err
}

func (r *run) checkArchive(ctx context.Context) error {
	r.Log.Info("checking the archive")
	store, err := objectstore.Open(ctx, filepath.Join(r.dir, archiveLink))
	if err != nil {
		return err
	}
	if r.archive.Check, err = generations.Check(ctx, store, r.trust, false); err != nil {
		return err
	}
	for _, problem := range r.archive.Check.Problems {
		r.rec.Complaints.Add(record.LedgerComplete, "the archive is unsound", func() string { return problem })
	}
	return nil
}
