package archive

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// After most of its members have restarted together, their disks may all be old copies. The group is then suspect
// (replica.Leader.Suspect) until the store shows that it has no batch which the group lacks, or an operator vouches.
// Meanwhile it seals nothing, or its numbers would catch up with those that it has lost.
// model/rollback.pml checks this.

// recheckAfter is the pause after a store has failed to clear a group.
const recheckAfter = 250 * time.Millisecond

// Suspicion returns the error for all that must wait while the group is suspect, or nil.
func (w *Worker) Suspicion() error {
	if w.config == nil || !w.isInDoubt() {
		return nil
	}
	if !w.host.Leader.Suspect() {
		return reason.Unavailable.Errorf("%s is new, and waits for the archive to show that it has no history; "+
			"try again, or have an operator run `rootfence status`", w.host.Group.Name)
	}
	return reason.Unavailable.Errorf("most members of %s have restarted, so it waits for the archive to show that its "+
		"disks are current; try again, or have an operator run `rootfence status`", w.host.Group.Name)
}

func (w *Worker) isInDoubt() bool {
	return w.host.Leader.Suspect() || w.census.newcomer && !w.census.compared
}

// A group that lacks no batch is cleared, although the cluster's disks may all be old. Any batch that it then seals
// makes its newest disks old in turn, and the operator could not put them back. So while nothing has changed in it,
// a leader seals no empty batch before it has seen every group cleared. One that was suspect begins no sweep either.

// census is how far a leader has come in asking the other groups.
type census struct {
	// restarted says that this leader began as a suspect.
	restarted bool
	// newcomer says that the group seems to have just joined a shared log. That log may have been cleared without it,
	// on disks from before it joined. So it asks the store itself.
	newcomer bool
	// cleared has the groups that have said that they are not suspect.
	cleared []topology.GroupID
	asking  bool
	// held says that a batch has been held back. After a wrong vouch, its upload would have shown the rollback.
	// So the leader then asks the store, until it has compared.
	held, compared bool
}

// holdsBack reports that a batch without news must wait.
func (w *Worker) holdsBack() bool {
	if w.host.Stream.touched || w.allAreCleared() {
		return false
	}
	w.census.held = true
	return true
}

// allAreCleared asks the groups that have yet to say so.
func (w *Worker) allAreCleared() bool {
	c := &w.census
	groups := slices.DeleteFunc(archiving(w.host.Leader.Map()), func(g *topology.Group) bool {
		return g.Log() != g.ID || slices.Contains(c.cleared, g.ID) // A shared log is suspect as a whole.
	})
	if len(groups) == 0 || c.asking {
		return len(groups) == 0
	}
	c.asking = true
	answered := Gather(len(groups), func(err error) {
		if c.asking = false; err == nil {
			w.seal.dueAt, w.sweep.dueAt = 0, 0
		}
	})
	options := replica.CallOptions{Timeout: maxPeriod}
	for _, g := range groups {
		replica.Call(w.host.Leader, g.ID, &pb.GetGauges{}, options, func(gauges *pb.Gauges, err error) {
			if gauges.GetArchive().GetSuspect() {
				err = errSuspect
			} else if err == nil {
				c.cleared = append(c.cleared, g.ID)
			}
			answered(err)
		})
	}
	return false
}

// newest is what the store has of a group's stream.
type newest struct {
	// listed is the highest number, and signed the last batch that can be believed, or nil.
	listed uint64
	signed *pb.BatchInfo
}

func (f Folder) findNewest(trust *certificate.Trust, signer string) (n newest, err error) {
	const tries = 4
	n.listed, err = f.NewestBatch()
	for number := n.listed; err == nil && n.signed == nil && number > 0 && number+tries > n.listed; number-- {
		var batch *Batch
		if batch, err = f.OpenSigned(number, trust, signer); err == nil {
			n.signed = batch.Info
		} else if errors.Is(err, ErrDamaged) || errors.Is(err, ErrMissing) {
			err = nil
		}
	}
	return n, err
}

// Newest describes the last batch that the signer has signed. It is nil if there is none, or the last few are damaged.
func (f Folder) Newest(trust *certificate.Trust, signer string) (*pb.BatchInfo, error) {
	n, err := f.findNewest(trust, signer)
	return n.signed, err
}

func (w *Worker) ruleOutRollback() {
	folder, trust, signer := w.folder, w.config.Trust, SignerOf(w.host.Group)
	var found newest
	var err error
	w.start(readPoll, func() { found, err = folder.findNewest(trust, signer) }, func() {
		// A deposed leader would take its successor's batches for lost ones.
		w.host.Leader.Read(func() {
			err = cmp.Or(err, w.compare(found))
			if _, rolledBack := errors.AsType[*RolledBackError](err); rolledBack {
				w.config.Stop(err)
			} else if err == nil {
				if w.host.Leader.Suspect() {
					// The control group, which no census asks, may be about to stop these nodes.
					w.sealedAt = w.host.Leader.Now()
				}
				w.host.Leader.ClearSuspicion()
				w.census.compared = true
			}
			w.end(&w.check, 0, err)
			w.check.dueAt = w.host.Leader.Now() + recheckAfter
		})
	})
}

// compare returns nil if the group has all that the store has.
func (w *Worker) compare(found newest) error {
	s, number := w.host.Stream, found.signed.GetNumber()
	switch {
	case number > s.state.Sealed, number > s.state.Shipped && found.signed.TimeMs != s.info(number).TimeMs:
		return &RolledBackError{Group: w.host.Group.Name, Batch: number}
	case found.listed > s.state.Sealed:
		return fmt.Errorf("%s is unreadable, and newer than all that this group has", w.folder.batchName(found.listed))
	}
	return nil
}
