package generations

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/server/objectstore"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A root that has left the nodes has no other copy, so its decay must be seen while a backup still has it. The node
// that leads the control group reads the archive through, again and again: first every pack, then every batch.
//
// Invariants:
//   - It writes nothing to the store, and reads no faster than its pace.
//   - The cursor is saved together with the findings before it, so another leader passes over no damage.
//   - A finding ends only when its object has been read whole, or a later pass has had no need of it.
//   - A store that is down, or a directory that is not mounted, is no finding.
//
// See journal/scrubber.md.

const (
	maxFindings = 100
	maxProblem  = 400
	// saveInterval bounds the reading that an election repeats, and for how long a finding is kept back.
	saveInterval = 30 * time.Second
	// rechecksPerSave is how many findings are tried again each time, so that a mended one need not wait for a pass.
	rechecksPerSave = 4
	// Passes are as far apart as roots stay on the nodes, and only minRest while there are findings.
	minRest = 2 * time.Second
	// An object is tried this often, scrubRetry apart, before it is a finding.
	scrubTries = 3
	scrubRetry = time.Second
	// A read counts as at least this many bytes, which bounds the requests that a bucket charges for.
	leastBucketRead    = 80 << 10
	leastDirectoryRead = 8 << 10
)

// ScrubRecord is where a scrubber keeps its cursor and findings.
type ScrubRecord interface {
	// Leads reports that it is this node's turn to scrub.
	Leads() bool
	Load(ctx context.Context) (*pb.Scrub, error)
	// Save is durable on return. It fails if the revision does not follow the one that is kept.
	Save(ctx context.Context, next *pb.Scrub) error
}

// Scrub reads the archive through whenever the node leads, until ctx ends.
func (k *Keeper) Scrub(ctx context.Context, record ScrubRecord, log *slog.Logger) {
	if k == nil {
		return
	}
	store, err := objectstore.OpenForNode(ctx, k.node.Archive.Location)
	if err != nil {
		return // Run stops the node.
	}
	least := leastBucketRead
	if objectstore.IsDirectory(k.node.Archive.Location) {
		least = leastDirectoryRead
	}
	k.scrub(ctx, paced{store, ctx, &pause.Pace{BytesPerSecond: k.node.ScrubRate()}, least}, record, log)
}

func (k *Keeper) scrub(ctx context.Context, store archive.Store, record ScrubRecord, log *slog.Logger) {
	own := &Keeper{node: k.node, folder: folder{store, k.folder.generation}}
	for pause.For(ctx, scrubRetry) {
		if !record.Leads() {
			continue
		}
		state, err := record.Load(ctx)
		if err == nil && isDue(state, k.node.Archive.After()) {
			s := &scrubber{
				ctx: ctx, record: record, state: state, savedAt: time.Now(), log: log,
				checkClaim: own.claimed().checkClaim,
				holdings: holdings{
					folder: own.folder, trust: k.node.Keys.Trust, earlier: map[uint32]*archive.Point{},
				},
			}
			err = s.finishPass()
		}
		if err != nil {
			log.Debug("the scrub of the archive has to wait", "error", err)
			pause.For(ctx, minRest)
		}
	}
}

func isDue(state *pb.Scrub, rest time.Duration) bool {
	if len(state.Findings) > 0 {
		rest = minRest
	}
	return state.Cursor != nil || time.Since(time.UnixMilli(state.EndedMs)).Abs() >= max(rest, minRest)
}

// paced waits after each read.
type paced struct {
	archive.Store
	ctx   context.Context
	pace  *pause.Pace
	least int
}

func (p paced) Get(name string, offset, length int64) ([]byte, error) {
	data, err := p.Store.Get(name, offset, length)
	p.pace.After(p.ctx, max(len(data), p.least))
	return data, err
}

// scrubber is one node's part of one pass.
type scrubber struct {
	holdings
	ctx        context.Context
	record     ScrubRecord
	checkClaim func() error
	log        *slog.Logger

	state   *pb.Scrub
	savedAt time.Time
	// suspects has the objects that could not be read since then, and may no longer be needed.
	suspects []*pb.ScrubFinding
}

var errDeposed = errors.New("this node is stopping, or no longer leads the control group")

// finishPass goes on from the cursor.
func (s *scrubber) finishPass() error {
	from := s.state.Cursor
	if err := s.refresh(); err != nil {
		return err
	}
	if _, inPacks := packOf(from); from == nil || inPacks {
		for _, group := range append([]uint32{uint32(topology.Control)}, groupsOf(s.newest)...) {
			if err := s.visitPacks(group, from); err != nil {
				return err
			}
		}
		from = nil
	}
	for _, generation := range s.generations() {
		if err := s.visitBatches(generation, from); err != nil {
			return err
		}
	}
	if err := s.judge(); err != nil {
		return err
	}
	s.state.Findings = slices.DeleteFunc(s.state.Findings, func(f *pb.ScrubFinding) bool {
		return f.Pass < s.state.Passes
	})
	s.state.Cursor, s.state.Passes, s.state.EndedMs = nil, s.state.Passes+1, time.Now().UnixMilli()
	return s.save()
}

func (s *scrubber) visitPacks(group uint32, from *pb.ScrubObject) error {
	if group < from.GetGroup() {
		return nil
	}
	var packs []packID
	failure, err := s.try(func() (err error) {
		packs, err = s.packs(group)
		return err
	})
	if err != nil {
		return err
	}
	if batch, ok := errors.AsType[*archive.BatchError](failure); ok {
		item := &pb.ScrubObject_Batch{Batch: batch.Number}
		s.suspect(&pb.ScrubObject{Generation: s.folder.generation, Group: group, Item: item}, failure)
	}
	done, _ := packOf(from)
	for _, pack := range packs {
		if group == from.GetGroup() && pack.compare(done) <= 0 {
			continue
		}
		item := &pb.ScrubObject_Pack{Pack: pack.name}
		if err := s.visit(&pb.ScrubObject{Generation: pack.generation, Group: group, Item: item}); err != nil {
			return err
		}
	}
	return nil
}

func (s *scrubber) visitBatches(generation uint32, from *pb.ScrubObject) error {
	if generation < from.GetGeneration() {
		return nil
	} else if generation > from.GetGeneration() {
		from = nil
		if err := s.visit(&pb.ScrubObject{Generation: generation}); err != nil {
			return err
		}
	}
	var p *archive.Point
	if _, err := s.try(func() (err error) { p, err = s.point(generation); return err }); err != nil {
		return err
	}
	for _, group := range groupsOf(p) {
		first, last := batchesOf(p, group)
		if group == from.GetGroup() {
			first = max(first, from.GetBatch()+1)
		}
		for number := first; number <= last && group >= from.GetGroup(); number++ {
			item := &pb.ScrubObject_Batch{Batch: number}
			if err := s.visit(&pb.ScrubObject{Generation: generation, Group: group, Item: item}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *scrubber) visit(o *pb.ScrubObject) error {
	failure, err := s.try(func() error { return s.read(o) })
	if err != nil {
		return err
	}
	if s.state.Cursor = o; failure != nil {
		s.suspect(o, failure)
	}
	if time.Since(s.savedAt) < saveInterval {
		return nil
	}
	if err := s.judge(); err != nil {
		return err
	}
	s.recheck()
	return s.save()
}

// try returns the failure of a read that is the object's own fault. After an error the pass cannot go on for now.
func (s *scrubber) try(read func() error) (failure, err error) {
	for tries := 1; ; tries++ {
		if s.ctx.Err() != nil || !s.record.Leads() {
			return nil, errDeposed
		}
		if failure = read(); failure == nil {
			return nil, s.ctx.Err()
		}
		if err := cmp.Or(s.ctx.Err(), s.checkClaim()); err != nil {
			return nil, err
		}
		// With one loss known, the next need no patience. A store that has lost much would take days.
		if tries == scrubTries || archive.IsLoss(failure) && len(s.suspects)+len(s.state.Findings) > 0 {
			return failure, nil
		}
		pause.For(s.ctx, scrubRetry)
	}
}

func (s *scrubber) suspect(o *pb.ScrubObject, failure error) {
	problem := failure.Error()
	problem = strings.ToValidUTF8(problem[:min(len(problem), maxProblem)], "")
	s.suspects = append(s.suspects, &pb.ScrubFinding{Object: o, Problem: problem, Pass: s.state.Passes})
}

// judge makes findings of the suspects that the newest restore point still needs.
func (s *scrubber) judge() error {
	if err := s.refresh(); err != nil {
		return err
	}
	for _, found := range s.stillNeeded(s.suspects) {
		findings := s.state.Findings
		at := slices.IndexFunc(findings, func(f *pb.ScrubFinding) bool { return proto.Equal(f.Object, found.Object) })
		if at < 0 {
			s.log.Error("the archive is damaged", "problem", found.Problem)
		}
		if at < 0 && len(findings) == maxFindings { // This pass may end by dropping one that it has not seen.
			at = slices.IndexFunc(findings, func(f *pb.ScrubFinding) bool { return f.Pass < found.Pass })
		}
		if at >= 0 {
			findings[at] = found
		} else if len(findings) < maxFindings {
			s.state.Findings = append(findings, found)
		}
	}
	s.suspects = nil
	return nil
}

// recheck ends the first few findings if they have been mended, and otherwise moves them to the back.
func (s *scrubber) recheck() {
	if len(s.state.Findings) == maxFindings {
		return // There may be more, which only the next pass finds again. The alarm must last until then.
	}
	for range min(rechecksPerSave, len(s.state.Findings)) {
		first := s.state.Findings[0]
		if s.state.Findings = s.state.Findings[1:]; s.read(first.Object) != nil {
			s.state.Findings = append(s.state.Findings, first)
		}
	}
}

func (s *scrubber) save() error {
	s.state.Revision, s.savedAt = s.state.Revision+1, time.Now()
	return s.record.Save(s.ctx, proto.CloneOf(s.state))
}
