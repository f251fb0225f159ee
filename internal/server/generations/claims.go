package generations

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/objectstore"
)

// An old node that is started again stops only if it finds a claim. It looks at the place that its settings name,
// and there in the folder after its own generation's.

const withoutClaimAdvice = "add --without-claim only if that place is lost for good or was given under another " +
	"name, or the old nodes' disks are erased"

// ownPlace returns the lost cluster's own archive, if the restore must claim it. Points before version 7 name none.
func (s *Source) ownPlace() string {
	if s.Rehearsal || s.withoutClaim {
		return ""
	}
	return s.Point.Location
}

// checkOwnPlace refuses a restore from a backup that would leave the old nodes free to start. It does not open a
// place that the operator has not named.
func (s *Source) checkOwnPlace() error {
	own := s.ownPlace()
	isOwn := func(place string) bool { return place != "" && objectstore.Same(place, own) }
	if own == "" || isOwn(s.Location) || isOwn(s.CopiedTo) || slices.ContainsFunc(s.Others, isOwn) {
		return nil
	}
	return fmt.Errorf("the cluster's own archive is %q, and its nodes could start again unless that is claimed too; "+
		"make sure that it can be reached, and name it with --also-from; %s", own, withoutClaimAdvice)
}

// claimOwnPlace goes before the claim of the new cluster's archive, so that its failure leaves nothing claimed.
func (s *Source) claimOwnPlace(ctx context.Context, plan *config.Plan, from *Origin) error {
	own := s.ownPlace()
	for _, place := range s.oldPlaces() {
		if own == "" || !objectstore.Same(place, own) {
			continue
		}
		if err := claimAt(ctx, place, plan, from); err != nil {
			return fmt.Errorf("nothing was restored, since the old nodes could start again at %s: %w; %s",
				place, err, withoutClaimAdvice)
		}
	}
	return nil
}

// claimOthers keeps an old node from starting again at whichever place its settings name.
func (s *Source) claimOthers(ctx context.Context, plan *config.Plan, from *Origin) {
	delete(s.NotClaimed, cmp.Or(s.CopiedTo, s.Location))
	for _, place := range s.oldPlaces() {
		if err := claimAt(ctx, place, plan, from); err != nil {
			s.NotClaimed[place] = err
		}
	}
}

// oldPlaces returns the given places with history that the new cluster does not use.
func (s *Source) oldPlaces() []string {
	if s.CopiedTo == "" {
		return s.Others
	}
	return append(slices.Clone(s.Others), s.Location)
}

func claimAt(ctx context.Context, place string, plan *config.Plan, from *Origin) error {
	store, err := objectstore.Open(ctx, place)
	if err != nil {
		return err
	}
	return Claim(store, plan, from)
}

// claimSkipped claims each empty folder that follows a used one, before this generation's. A place has such a folder
// if it was left out of an earlier restore.
func (f folder) claimSkipped(cluster string, restoredMs int64) error {
	for generation := f.generation - 1; generation > 1; generation-- {
		inside, err := f.store.List(archive.GenerationFolder(generation))
		if err != nil {
			return fmt.Errorf("the archive cannot be read: %w", err)
		} else if len(inside) > 0 {
			continue
		}
		before, err := folder{f.store, generation - 1}.recordByPoint(nil)
		if before != nil {
			from := &Origin{Generation: generation - 1, Cluster: before.Cluster, RestoredMs: restoredMs}
			err = folder{f.store, generation}.claim(&Record{Version: recordVersion, Cluster: cluster, From: from})
		}
		if unlessLoss(err) != nil && !errors.Is(err, archive.ErrExists) {
			return fmt.Errorf("generation %d of the archive cannot be claimed: %w", generation, err)
		}
	}
	return nil
}
