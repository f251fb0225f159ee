package generations

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/base/phrase"
	"github.com/rootfence/rootfence/internal/base/secreturl"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/audit"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/objectstore"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Restore says what to restore.
type Restore struct {
	Location string
	// Also has the other places of an archive that has been moved. The one with the most history is restored.
	Also []string
	// OldNodes says what shows that the lost cluster's silent nodes have stopped.
	OldNodes Silence
	// TrustFile, if set, has the only keys that are believed. FollowKeys adds those that they lead to.
	TrustFile  string
	FollowKeys bool
	// Older lets it pass over restore points that are not whole, generations that have none, and places that
	// were not given.
	Older bool
	// WithoutClaim is the operator's word that no old node can use the lost cluster's own archive again.
	WithoutClaim bool
	// Interrupted is the plan that an earlier run has written and not finished, or nil. Its claims are passed over.
	Interrupted *config.Plan
}

// Source is what an archive offers a new generation. All of its batches have been read.
type Source struct {
	// Point has the number 0 if it was pieced together from an archive without restore points.
	*archive.Point
	// Gaps says which rows it is known to lack.
	Gaps *apiv1.Restored
	// Missing has the objects that the point names and the store lacks. No group needs them to start.
	Missing []string
	// LostEvents has those with events about the cluster's setup, which the new generation begins without.
	LostEvents []string
	// MovedFrom is the archive's place before this one, if that may have what this one lacks.
	MovedFrom string
	// MovedTo is a place for which the cluster was leaving, and which was not given.
	MovedTo string
	// Pinned says that its keys were checked against a trust file, and PassedOver that the archive has a newer part.
	Pinned, PassedOver bool
	// Location is the archive's. Begin sets CopiedTo if the new cluster gets another.
	Location, CopiedTo string

	// Rehearsal says that Begin has asked no old node, and takes no old place over.
	Rehearsal bool
	// Others has the places that were given too, and have no more history.
	Others []string
	// NotClaimed has the error of each old place that could not be taken over.
	NotClaimed map[string]error

	oldNodes       Silence
	withoutClaim   bool
	formerPlaces   []string
	nextGeneration uint32
}

// KeptProviders returns those that the next generation begins with, since what they push would otherwise be lost.
// One that is polled keeps its events, and a rehearsal must not take them.
func (s *Source) KeptProviders() []*apiv1.Provider {
	return slices.DeleteFunc(slices.Clone(s.Providers), func(p *apiv1.Provider) bool {
		return !s.Pinned || p.PollUrl != "" || strings.Contains(p.KeysUrl, secreturl.Hidden)
	})
}

// groupsAtOnce is how many groups' batches are checked at a time.
const groupsAtOnce = 4

const olderAdvice = "add --older-point to restore what is whole, and lose the history after it"

// findSource reads and checks the newest restore point of one place.
func findSource(store archive.Store, pinned *certificate.Trust, r Restore) (*Source, error) {
	older := r.Older
	newest, err := newestBeside(store, r.Interrupted)
	if err != nil {
		return nil, err
	}
	for f := (folder{store, newest}); ; {
		record, err := f.recordByPoint(pinned)
		if record == nil {
			return nil, err
		}
		source, err := f.source(record, pinned, r)
		_, notWhole := errors.AsType[*archive.NotWholeError](err)
		empty := errors.Is(err, archive.ErrNoPoint)
		hasEarlier := record.From != nil && record.From.Generation < f.generation
		switch {
		case err == nil:
			source.nextGeneration, source.PassedOver = newest+1, source.PassedOver || f.generation != newest
			return source, nil
		case older && hasEarlier && (empty || notWhole):
			f.generation = record.From.Generation
			continue
		case empty && hasEarlier:
			err = fmt.Errorf("the cluster %.40q took the archive over at %s, and %w here; use that cluster; if it "+
				"is lost too, restore from that cluster's own archive, or else %s",
				record.Cluster, time.UnixMilli(record.From.RestoredMs).UTC().Format(time.RFC3339), err, olderAdvice)
		case notWhole && !older:
			err = fmt.Errorf("%w; put a good copy back, or %s", err, olderAdvice)
		case notWhole:
			err = fmt.Errorf("%w, and no older one is; put a good copy back", err)
		}
		return nil, fmt.Errorf("generation %d of the archive: %w", f.generation, err)
	}
}

func (f folder) points() archive.Points {
	return archive.Points{Store: f.store, Generation: f.generation}
}

// pointsByFile is points for the keys of a trust file.
func (f folder) pointsByFile(followKeys bool) archive.Points {
	return archive.Points{Store: f.store, Generation: f.generation, Exact: !followKeys}
}

// explainUnlisted adds to a loss that it may only be the trust file's.
func explainUnlisted(p *archive.Point, err error) error {
	if !errors.Is(err, archive.ErrDamaged) || len(p.Unlisted) == 0 {
		return err
	}
	return fmt.Errorf("%w (the trust file lacks the keys %s; %s)",
		err, phrase.SomeOf(p.Unlisted, strconv.Quote), archive.UnlistedAdvice)
}

func (f folder) source(record *Record, pinned *certificate.Trust, r Restore) (*Source, error) {
	points := f.pointsByFile(r.FollowKeys)
	points.Last = r.rehearsedPoint(record.Cluster)
	newest, err := points.Newest()
	if err != nil {
		return nil, err
	}
	if newest != 0 && pinned != nil && pinned.Of(record.Cluster) == nil {
		return nil, errOtherTrust(record)
	}
	s := &Source{Pinned: pinned != nil}
	var items *inventory
	check := func(p *archive.Point) (err error) {
		items, err = readBatches(p)
		return explainUnlisted(p, err)
	}
	if newest == 0 {
		err = f.pieceTogether(s, record, pinned, r.Older, check)
	} else if s.Point, err = f.findPoint(points, newest, pinned, r, check); err == nil {
		s.Gaps, s.PassedOver = s.Restored(), s.Number < newest
	}
	if err != nil {
		return nil, err
	}
	if s.Missing, err = items.missing(s.Point); err != nil {
		return nil, err
	}
	if s.LostEvents, err = s.GiveUpLostEvents(); err != nil {
		return nil, err
	}
	if s.formerPlaces, err = f.formerPlaces(); err != nil {
		return nil, err
	}
	return s, f.noteMove(s, r)
}

// rehearsedPoint returns the number of the cluster's point that an interrupted rehearsal began from, or 0. That cluster
// may have run on, and its later points are not in the plan. With Older or Also they stay in view, since the restore
// must then say truly what it has passed over.
func (r Restore) rehearsedPoint(cluster string) uint64 {
	if r.Interrupted == nil || r.Older || len(r.Also) > 0 {
		return 0
	}
	origin, err := savedOrigin(r.Interrupted) // Finish reports an error.
	if err != nil || origin.TookOver || origin.Point.GetMap().GetClusterId() != cluster {
		return 0
	}
	return origin.Point.Number
}

// findPoint passes over no point that is whole, and only needs keys that the trust file leads to.
func (f folder) findPoint(
	points archive.Points, newest uint64, pinned *certificate.Trust, r Restore, check func(*archive.Point) error,
) (*archive.Point, error) {
	p, err := points.Find(pinned, r.Older, check)
	var taken uint64
	if _, notWhole := errors.AsType[*archive.NotWholeError](err); err == nil {
		taken = p.Number
	} else if !notWhole {
		return nil, err
	}
	if taken == newest || !r.Older || r.FollowKeys || pinned == nil {
		return p, err
	}
	later, laterErr := f.points().Find(pinned, true, func(later *archive.Point) (err error) {
		if later.Number > taken {
			_, err = readBatches(later)
		}
		return err
	})
	if _, notWhole := errors.AsType[*archive.NotWholeError](laterErr); laterErr != nil && !notWhole {
		return nil, laterErr
	} else if notWhole || later.Number <= taken {
		return p, err
	}
	return nil, fmt.Errorf("its restore point number %d is whole, and needs keys that the trust file lacks; %s; "+
		"if one was removed because it has leaked, first move the points after %s out of the archive",
		later.Number, archive.UnlistedAdvice, f.points().Name(taken))
}

// noteMove refuses a place that the nodes had not all reached, unless the old one is compared with it.
func (f folder) noteMove(s *Source, r Restore) error {
	m, err := f.lastMove()
	if m == nil || err != nil {
		return unlessLoss(err)
	}
	unfinished := f.checkMove(s.Point)
	if unfinished != nil && !r.Older && !r.hasOldPlace(m.From) {
		return fmt.Errorf("the cluster was being moved here from %s, which may have history that this place lacks; "+
			"add --also-from with that place, or --older-point to take what is here (%w)", m.From, unfinished)
	}
	if unfinished != nil || len(s.Missing) > 0 {
		s.MovedFrom = m.From
	}
	return nil
}

func unlessLoss(err error) error {
	if archive.IsLoss(err) {
		return nil
	}
	return err
}

func errOtherTrust(record *Record) error {
	return fmt.Errorf("it is the cluster %.40q, for which the trust file has no keys; "+
		"use the trust.json of the newest generation", record.Cluster)
}

// readBatches reads all that the next generation's groups will, and returns what those batches name in packs.
func readBatches(p *archive.Point) (*inventory, error) {
	items := newInventory()
	var reads errgroup.Group
	reads.SetLimit(groupsAtOnce)
	for _, g := range p.Layout.Groups {
		if past := p.Past(g.ID, 0); past != nil {
			reads.Go(func() error { return past.Check(func(n archive.Note) error { return items.take(g, n) }) })
		}
	}
	return items, reads.Wait()
}

// Seeds returns the function that fills a group's first store from the generation before. It is nil in the first.
func Seeds(ctx context.Context, c *config.Node) (func(*topology.Group, store.DB) error, error) {
	if c.Keys.Trust == nil || c.Keys.Trust.Earlier == nil || c.Archive == nil {
		return nil, nil
	}
	if c.Keys.Origin == nil {
		if c.Map.Proto.Version > 1 {
			return nil, nil // It is a new service's node.
		}
		return nil, errors.New("an earlier release began this restore; bootstrap with that one, or restore again")
	}
	objects, err := objectstore.Open(ctx, c.Archive.Location)
	if err != nil {
		return nil, err
	}
	record, err := folder{objects, c.Map.Proto.Generation}.record()
	if err != nil {
		return nil, fmt.Errorf("a restored cluster begins from its archive, which cannot be read: %w", err)
	}
	if record.Cluster != c.Map.Proto.ClusterId {
		return nil, errTaken(record)
	}
	origin := &pb.Origin{}
	if err := proto.Unmarshal(c.Keys.Origin, origin); err != nil {
		return nil, fmt.Errorf("the origin in keys.json is malformed: %w", err)
	}
	point := &archive.Point{RestorePoint: origin.Point, Keys: c.Keys.Trust.Earlier, Store: objects}
	if point.Layout, err = topology.New(origin.Point.GetMap()); err != nil {
		return nil, err
	}
	return func(g *topology.Group, db store.DB) error {
		switch past := point.Past(g.ID, origin.RestoredMs); {
		case g.Kind == topology.KindControl:
			return audit.RestoreControl(db, point)
		case past == nil:
			return nil
		case g.Kind == topology.KindSink:
			return sink.Restore(db, c.Map, past)
		default:
			_, keyID := c.Keys.Signers(certificate.Authority)
			return authority.Restore(db, c.Map, g, past, keyID)
		}
	}, nil
}

// goTo refuses a description from before a move, which would make a rehearsal of a restore.
func (s *Source) goTo(place string) error {
	isThere := func(location string) bool { return objectstore.Same(location, place) }
	switch {
	case isThere(s.Location):
	case slices.ContainsFunc(s.Others, isThere):
		return fmt.Errorf("its archive is %s, and %s has later history; write that place there", place, s.Location)
	case slices.ContainsFunc(s.formerPlaces, isThere):
		return fmt.Errorf("its archive is %s, from which the cluster has moved; write %s there to take that "+
			"cluster's place, or a new place to rehearse", place, s.Location)
	default:
		s.CopiedTo = place
	}
	return nil
}

func (s *Source) copyIfMoved(ctx context.Context, location string) error {
	if s.CopiedTo == "" {
		return nil
	}
	to, err := objectstore.Open(ctx, location)
	if err != nil {
		return err
	}
	return copyArchive(ctx, s.Location, to)
}

// Begin plans a new cluster, and returns what claims its archive, if it has one. With a source it is a restore.
// If the description has another archive, Begin copies the source there. The caller has written no keys by then,
// so a copy that is killed leaves nothing in the way of the next try. A rehearsal leaves the source as it was.
func Begin(ctx context.Context, d config.Description, source *Source) (*config.Plan, func() error, error) {
	var plan *config.Plan
	var from *Origin
	var err error
	if source == nil {
		plan, err = config.Generate(d)
	} else {
		d.Archive = cmp.Or(d.Archive, &config.Archive{Location: source.Location})
		if err := source.goTo(d.Archive.Location); err != nil {
			return nil, nil, err
		}
		origin := &pb.Origin{RestoredMs: time.Now().UnixMilli(), Point: &pb.RestorePoint{
			Number: source.Number, TimeMs: source.TimeMs, Map: source.Map, Positions: source.Positions,
			Webhooks: source.KeptWebhooks(), ControlEvents: source.ControlEvents,
		}}
		origin.TookOver = !source.rehearses()
		from = originOf(origin)
		plan, err = config.Succeed(d, config.Predecessor{
			Map: source.Layout, Trust: source.Keys, NextGeneration: source.nextGeneration, Gaps: source.Gaps,
			Changes: source.Changes, Webhooks: source.KeptWebhooks(), Providers: source.KeptProviders(),
			Suspensions: source.Suspensions,
			Setups:      source.Services, Origin: store.Encode(origin), UpstreamSecrets: source.UpstreamSecrets,
		})
		if err != nil {
			return nil, nil, err
		}
		if err := source.checkTakeover(ctx); err != nil {
			return nil, nil, err
		}
		if err := source.copyIfMoved(ctx, d.Archive.Location); err != nil {
			return nil, nil, err
		}
	}
	return plan, func() error { return claimFor(ctx, plan, d.Archive, source, from) }, err
}

// claimFor claims the new cluster's archive, which may be nil, and the places of a restore's source.
func claimFor(ctx context.Context, plan *config.Plan, own *config.Archive, source *Source, from *Origin) error {
	if own == nil {
		return nil
	}
	store, err := objectstore.Open(ctx, own.Location)
	if err == nil && source != nil {
		err = source.claimOwnPlace(ctx, plan, from)
	}
	if err == nil {
		err = Claim(store, plan, from)
	}
	if err == nil && source != nil && !source.Rehearsal {
		source.claimOthers(ctx, plan, from)
	}
	return err
}

// Finish makes the claims of a restore that was interrupted after it had written its plan. It repeats Begin's checks,
// since the old nodes may have been started meanwhile.
func Finish(ctx context.Context, plan *config.Plan, source *Source) error {
	origin, err := savedOrigin(plan)
	if err != nil {
		return err
	}
	if err := source.goTo(plan.Description.Archive.Location); err != nil {
		return err
	}
	from := originOf(origin)
	if from.Cluster != source.Map.ClusterId || from.Point != source.Number ||
		from.KnownUntilMs != source.KnownUntilMs() || origin.TookOver == source.rehearses() {
		anew := "an empty directory"
		if source.CopiedTo != "" {
			anew += " and an empty place for the new archive"
		}
		return fmt.Errorf("an interrupted restore began this directory, from another restore point or with other "+
			"flags; repeat its command, or choose %s", anew)
	}
	if err := source.checkCopy(ctx, from); err != nil {
		return err
	}
	if err := source.checkTakeover(ctx); err != nil {
		return err
	}
	return claimFor(ctx, plan, plan.Description.Archive, source, from)
}

// checkCopy refuses a new archive that has been emptied since the interrupted restore copied the source there.
func (s *Source) checkCopy(ctx context.Context, from *Origin) error {
	if s.CopiedTo == "" {
		return nil
	}
	to, err := objectstore.Open(ctx, s.CopiedTo)
	if err != nil {
		return err
	}
	copied, err := to.List(archive.GenerationFolder(from.Generation))
	if err == nil && len(copied) == 0 {
		err = fmt.Errorf("an interrupted restore copied the archive to %s, and the copy is gone; put it back, or "+
			"choose an empty directory and an empty place for the new archive", s.CopiedTo)
	}
	return err
}

func (s *Source) checkTakeover(ctx context.Context) error {
	err := s.checkOldNodes(ctx)
	if err == nil {
		err = s.checkOwnPlace()
	}
	if err != nil {
		return fmt.Errorf("nothing was restored or changed: %w", err)
	}
	return nil
}
