package generations

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/objectstore"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// SetArchive gives a cluster an archive, or changes its settings. Once it has one, the location must have the
// cluster's history. With acceptLoss it may be empty or a backup, and the nodes then upload what they still have.
func SetArchive(ctx context.Context, plan *config.Plan, dir string, setting *config.Archive, acceptLoss bool) error {
	store, err := objectstore.Open(ctx, setting.Location)
	if err := errors.Join(err, plan.CheckTrustFile(dir)); err != nil {
		return err
	}
	f, old := folder{store, plan.Map.Generation}, plan.Description.Archive
	newest, err := newestGeneration(store)
	switch empty := errors.Is(err, errNoArchive); {
	case err != nil && !empty:
	case newest > f.generation:
		err = fmt.Errorf("the archive there has been restored as generation %d, and this cluster's nodes would stop; "+
			"choose another place", newest)
	case old == nil:
		err = Claim(store, plan, nil)
	case empty && acceptLoss:
		err = f.reclaim(plan)
	case newest < f.generation && acceptLoss:
		err = f.reclaimAfter(ctx, folder{store, newest}, plan)
	default:
		err = f.requireHistory(plan)
	}
	if err == nil && old != nil {
		if setting.MovedFrom = old.MovedFrom; !objectstore.Same(old.Location, setting.Location) {
			err = f.beginMove(ctx, plan, setting, acceptLoss)
		}
		if err == nil && acceptLoss {
			err = f.acceptLoss(plan)
		}
	}
	if err != nil {
		return err
	}
	return plan.SetArchive(dir, setting)
}

// requireHistory writes a record again that is lost or damaged, if the cluster has signed the folder's points.
func (f folder) requireHistory(plan *config.Plan) error {
	r, err := f.recordByPoint(plan.Trust())
	switch {
	case r == nil && archive.IsLoss(err):
		return fmt.Errorf("that place does not have the cluster's history: %w; copy all of %s there first or, if "+
			"that is lost for good, give a backup or an empty place and add --accept-loss",
			err, plan.Description.Archive.Location)
	case r == nil:
		return fmt.Errorf("the archive cannot be read: %w", err)
	case r.Cluster != plan.Map.ClusterId:
		return errTaken(r)
	case err == nil:
		return nil
	}
	if _, err := f.points().Find(plan.Trust(), true, func(*archive.Point) error { return nil }); err != nil {
		return fmt.Errorf("the archive there does not show that it is this cluster's: %w", err)
	}
	return f.reclaim(plan)
}

// reclaimAfter takes a backup from before the cluster was restored. If that restore was a rehearsal, the place may
// instead be the archive of a cluster that runs, even if it does not answer here, and the claim would stop it.
func (f folder) reclaimAfter(ctx context.Context, earlier folder, plan *config.Plan) error {
	p, err := earlier.newestPoint()
	if err != nil {
		return fmt.Errorf("the archive cannot be read: %w", err)
	}
	if p == nil || plan.Trust().Of(p.Map.ClusterId) == nil {
		return errors.New("that place has no restore point of this cluster, or of one that it was restored from; " +
			"give a backup of this cluster's archive, or an empty place")
	}
	origin, err := savedOrigin(plan)
	if err != nil {
		return err
	}
	if !origin.TookOver {
		return fmt.Errorf("that place has the history of the cluster %s, which would stop for good, and this "+
			"cluster is not known to have taken its place; give an empty place", p.Map.ClusterId)
	}
	if slices.Contains(askNodes(ctx, p), running) {
		return fmt.Errorf("that place has the history of the cluster %s, which still runs and would stop; "+
			"give an empty place", p.Map.ClusterId)
	}
	return f.reclaim(plan)
}

func savedOrigin(plan *config.Plan) (*pb.Origin, error) {
	origin := &pb.Origin{}
	if err := proto.Unmarshal(plan.Secrets.Origin, origin); err != nil {
		return nil, fmt.Errorf("the origin in the cluster's secrets is malformed: %w", err)
	}
	return origin, nil
}

func (f folder) reclaim(plan *config.Plan) error {
	origin, err := savedOrigin(plan)
	if err != nil {
		return err
	}
	r := &Record{Version: recordVersion, Cluster: plan.Map.ClusterId}
	if origin.Point != nil {
		r.From = originOf(origin)
	}
	if err := f.writeRecord(r, f.store.Put); err != nil {
		return fmt.Errorf("the archive cannot be written: %w", err)
	}
	return nil
}

func originOf(o *pb.Origin) *Origin {
	p := &archive.Point{RestorePoint: o.Point}
	return &Origin{
		Generation: p.Map.GetGeneration(), Cluster: p.Map.GetClusterId(), Point: p.Number,
		KnownUntilMs: p.KnownUntilMs(), RestoredMs: o.RestoredMs,
	}
}
