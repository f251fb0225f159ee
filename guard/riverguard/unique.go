package riverguard

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/riverqueue/river/riverdriver"
	"github.com/riverqueue/river/rivertype"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// table is River's table of jobs, inside a transaction or not.
type table struct {
	riverdriver.Executor
	schema string
}

// uniqueJobs has the fenced unique jobs of one insert.
type uniqueJobs map[*riverdriver.JobInsertFastParams]uniqueJob

type uniqueJobsKey struct{}

type uniqueJob struct {
	fence *Fence
	// key is River's own, and root the one that the job is born under.
	key  []byte
	root string
	// formerRoots are the other roots that the parent has had.
	formerRoots []string
}

// keyUnder returns the job's unique key under a root. Another root's job cannot stand in for this one: it ends with
// that root, and holds that root's token.
func (u uniqueJob) keyUnder(root string) []byte {
	key := sha256.Sum256(fmt.Appendf(nil, "%s%s", u.key, root))
	return key[:]
}

// reboundTo returns the roots that a carrier has been rebound to, as "NAME/EPOCH".
func reboundTo(found *apiv1.CheckCarrierResponse) (roots []string) {
	for _, root := range found.GetStanding().GetReboundTo() {
		roots = append(roots, ident.NewRoot(root.Root, root.Epoch).String())
	}
	return roots
}

// check asks about a carrier, and returns nil if the cluster does not say.
func (f *Fence) check(ctx context.Context, request *apiv1.CheckCarrierRequest) (*apiv1.CheckCarrierResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, spawnTimeout)
	defer cancel()
	found, err := f.Client.CheckCarrier(ctx, request)
	// NOT_FOUND serves running clusters of release 0.6.0, which have no such call.
	if errors.Is(err, reason.NotFound) || f.spawnsLater(ctx, err) {
		return nil, nil //nolint:nilnil // Its getters then say that nothing has happened to the carrier.
	}
	return found, err
}

// checkKept asks about a carrier that a row keeps.
func (f *Fence) checkKept(ctx context.Context, c carrier) (*apiv1.CheckCarrierResponse, error) {
	return f.check(ctx, &apiv1.CheckCarrierRequest{Token: c.Sealed, SealedFor: f.Service})
}

// scopeUniqueKeys makes each unique job unique among the jobs of its root, and names its parent in its carrier.
func (f *Fence) scopeUniqueKeys(
	ctx context.Context, parentToken string, jobs []*rivertype.JobInsertParams, carriers []carrier, unique uniqueJobs,
) error {
	parent, err := token.Parse(parentToken)
	if err != nil {
		return err
	}
	roots, asked := []string{parent.Carrier.Birth.String()}, false
	for i, job := range jobs {
		if job.UniqueKey == nil {
			continue
		}
		u := uniqueJob{fence: f, key: job.UniqueKey, root: carriers[i].root()}
		if u.root != roots[0] && !asked {
			found, err := f.check(ctx, &apiv1.CheckCarrierRequest{Token: parentToken})
			if err != nil {
				return err
			}
			roots, asked = append(roots, reboundTo(found)...), true
		}
		u.root = cmp.Or(u.root, roots[len(roots)-1])
		u.formerRoots = slices.DeleteFunc(slices.Clone(roots), func(root string) bool { return root == u.root })
		job.UniqueKey, carriers[i].Parent = u.keyUnder(u.root), parent.Carrier.String()
		unique[(*riverdriver.JobInsertFastParams)(job)] = u
	}
	return nil
}

// root returns the root that the carrier was born under, or "" if it has not been spawned.
func (c carrier) root() string { return c.ID[:max(strings.LastIndexByte(c.ID, '/'), 0)] }

// followRebinds gives a job the key of an equal one that has been rebound to its root. A row's key is fixed at its
// insert, so it looks under the parent's former roots.
func (all uniqueJobs) followRebinds(ctx context.Context, rows table, jobs []*riverdriver.JobInsertFastParams) error {
	for _, job := range jobs {
		u := all[job]
		for _, root := range u.formerRoots {
			probe := *job
			probe.UniqueKey = u.keyUnder(root)
			found, err := u.lockIfHeld(ctx, rows, &probe)
			if err != nil {
				return err
			}
			if found {
				job.UniqueKey = probe.UniqueKey
				break
			}
		}
	}
	return nil
}

// lockIfHeld reports whether the probe is a duplicate of a job that u's root holds, and then keeps that row locked.
// Only an insert knows which rows count for uniqueness, so it makes one in a savepoint.
func (u uniqueJob) lockIfHeld(ctx context.Context, rows table, probe *riverdriver.JobInsertFastParams) (bool, error) {
	savepoint, err := rows.Begin(ctx)
	if err != nil {
		return false, err
	}
	results, err := savepoint.JobInsertFastMany(ctx,
		&riverdriver.JobInsertFastManyParams{Jobs: []*riverdriver.JobInsertFastParams{probe}, Schema: rows.schema})
	held := false
	if err == nil && results[0].UniqueSkippedAsDuplicate {
		held, err = u.holds(ctx, results[0].Job)
	}
	if held {
		return true, savepoint.Commit(ctx)
	}
	return false, errors.Join(err, savepoint.Rollback(context.WithoutCancel(ctx)))
}

// holds reports whether a job's carrier or a waiting heir was born under u's root or rebound to it, and has not ended.
func (u uniqueJob) holds(ctx context.Context, job *rivertype.JobRow) (bool, error) {
	own, _, err := readMetadata(job)
	if err != nil || own.Sealed == "" {
		return false, nil //nolint:nilerr // A job that this client cannot read stands in for none.
	}
	for _, c := range append([]carrier{own}, waitingHeirs(job)...) {
		found, err := u.fence.checkKept(ctx, c)
		switch {
		case errors.Is(err, reason.Unauthenticated):
		case err != nil:
			return false, inWorker(ctx, err)
		case found == nil:
			return false, nil // The cluster would not say more about the others.
		case !found.GetEnded() && (c.root() == u.root || slices.Contains(reboundTo(found), u.root)):
			return true, nil
		}
	}
	return false, nil
}

// checkStandIn refuses a duplicate if the job that River has kept in its place has no carrier left that has not ended.
// A worker may be about to cancel that job, without having seen its new heir.
func (f *Fence) checkStandIn(ctx context.Context, standing *rivertype.JobRow) error {
	own, _, err := readMetadata(standing)
	if err != nil || standing.FinalizedAt != nil || own.Sealed == "" {
		return err
	}
	heirs := waitingHeirs(standing)
	switch found, err := f.checkKept(ctx, own); {
	case errors.Is(err, reason.Unauthenticated):
		heirs = nil // Without the job's own token no worker can tell whether it has acted, so none passes it on.
	case !found.GetEnded():
		return err
	}
	for _, c := range heirs {
		if ended, err := f.hasEnded(ctx, c); !ended {
			return err
		}
	}
	return reason.KeyReused.Errorf("a unique job is a duplicate of job %d, whose carrier %s has ended; "+
		"roll this insert back, cancel that job, and insert again", standing.ID, own.ID)
}

// hasEnded reports whether the cluster says that a row's carrier has ended, or does not accept its token.
func (f *Fence) hasEnded(ctx context.Context, c carrier) (bool, error) {
	found, err := f.checkKept(ctx, c)
	if errors.Is(err, reason.Unauthenticated) {
		return true, nil
	}
	return found.GetEnded(), err
}
