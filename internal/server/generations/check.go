package generations

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/core/shardarchive"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// maxProblems bounds those that a report names.
const maxProblems = 100

// Report is what a check of an archive found.
type Report struct {
	Generations int `json:"generations"`
	// Batches are signed and whole, and have that many Rows.
	Batches uint64 `json:"batches"`
	Rows    uint64 `json:"rows"`
	// Certificates counts the epochs whose every revision verifies. Those of Ledgers also have all their rows
	// in packs, which give the digests in their leaves.
	Certificates uint64 `json:"certificates"`
	Ledgers      uint64 `json:"ledgers"`
	AuditBlocks  uint64 `json:"auditBlocks"`
	// Point is the newest generation's newest restore point, up to which all is counted. It is 0 if there is none.
	Point uint64 `json:"point"`
	// KnownUntilMs is the time before which that has all that the cluster did.
	KnownUntilMs int64 `json:"knownUntilMs"`
	// Replaced counts the batches that are lost, and whose content their group has uploaded again.
	Replaced uint64 `json:"replaced"`
	// GivenUp counts the objects that are missing, and whose loss an operator has accepted.
	GivenUp int `json:"givenUp,omitzero"`
	// Advice is set if the problems may all be from a loss that was accepted.
	Advice string `json:"advice,omitempty"`
	// UnlistedKeys has the ids of those that the point lists and the trust file lacks. Nothing that they signed counts.
	UnlistedKeys []string `json:"unlistedKeys,omitempty"`
	// Retired counts the objects that are whole, that one of those has signed, and that no restore needs to verify.
	// RetiredCertificates of them are certificates.
	Retired             uint64 `json:"retired,omitzero"`
	RetiredCertificates uint64 `json:"retiredCertificates,omitzero"`
	// Problems has the first few of ProblemCount.
	Problems     []string `json:"problems"`
	ProblemCount int      `json:"problemCount"`
}

type checker struct {
	ctx        context.Context
	store      archive.Store
	trust      *certificate.Trust
	followKeys bool

	mu     sync.Mutex
	report Report
	// groups has those of every generation, which keep their ids.
	groups map[uint32]*topology.Group
	items  *inventory
	// readRows has the rows that were held against a certificate. A root's stops need the same ones.
	readRows map[rowsKey]bool
	// spans has the keys of each root's spans, in order.
	spans map[rowsKey][]rowsKey
	// lostGenerations has the errors of earlier ones that are missing, or lack their last point.
	// givenUp has the objects not to look for.
	lostGenerations map[string]error
	givenUp         map[string]bool
	// listed has the keys that each cluster's point lists, by the cluster. See retired.go.
	listed map[string][]certificate.TrustedKey
}

func newChecker(ctx context.Context, store archive.Store, trust *certificate.Trust, followKeys bool) *checker {
	return &checker{
		ctx: ctx, store: store, trust: trust, followKeys: followKeys, report: Report{Problems: []string{}},
		groups: map[uint32]*topology.Group{}, items: newInventory(), readRows: map[rowsKey]bool{},
		lostGenerations: map[string]error{}, givenUp: map[string]bool{},
		listed: map[string][]certificate.TrustedKey{},
	}
}

// Check reads a whole archive, and holds it against the public keys alone. An error means that it could not finish.
// It keeps about 250 bytes in memory for each archived root at each of its groups.
// FollowKeys is as in Restore.
func Check(ctx context.Context, store archive.Store, trust *certificate.Trust, followKeys bool) (*Report, error) {
	newest, err := newestGeneration(store)
	if err != nil {
		return nil, err
	}
	c := newChecker(ctx, store, trust, followKeys)
	c.readStreams(newest)
	c.passOverGivenUp(newest)
	c.spans = c.items.spans()
	isGivenUp := func(key itemKey, at *pb.Location) bool { return c.isGivenUp(key.group, at) }
	maps.DeleteFunc(c.items.blocks, isGivenUp)
	maps.DeleteFunc(c.items.epochs, isGivenUp)
	each(c, slices.Collect(maps.Keys(c.items.blocks)), func(key itemKey) error {
		_, err := c.folder(key.group).Read(c.items.blocks[key])
		return c.count(&c.report.AuditBlocks, err)
	})
	each(c, slices.Collect(maps.Keys(c.items.epochs)), func(key itemKey) error {
		if err := c.checkEpoch(key); err != nil {
			return fmt.Errorf("%s: %w", key.root, err)
		}
		return nil
	})
	// What is left has no certificate in the archive yet.
	maps.DeleteFunc(c.items.rows, func(key rowsKey, _ *pb.ArchivedRows) bool { return c.readRows[key] })
	each(c, slices.Collect(maps.Keys(c.items.rows)), func(key rowsKey) error {
		return c.eachPackedRow(key, func(*ledger.Row) error { return nil })
	})
	slices.Sort(c.report.Problems)
	return &c.report, ctx.Err()
}

// readStreams checks each generation's points and batches, and gathers what those name in packs.
func (c *checker) readStreams(newest uint32) {
	// The newest generation goes first, since its point has the keys of the others.
	points := make([]*archive.Point, newest+1)
	for generation, next := newest, (*Origin)(nil); generation > 0; generation-- {
		if next != nil && next.Generation < generation {
			continue // It was claimed, and never used.
		}
		var err error
		f, successor := folder{c.store, generation}, next
		if points[generation], next, err = c.findPoint(f, successor); err == nil {
			continue
		}
		err = fmt.Errorf("generation %d: %w", generation, err)
		switch isLost := generation < newest && errors.Is(err, archive.ErrMissing); {
		case isLost && points[generation] == nil:
			c.lostGenerations[archive.GenerationFolder(generation)] = err
		case isLost && successor != nil:
			// A backup from before a restore ends with an earlier point, up to which it is checked.
			c.lostGenerations[f.points().Name(successor.Point)] = err
		default:
			c.note(err)
		}
	}
	if p := points[newest]; p != nil {
		c.note(folder{c.store, newest}.checkMove(p))
		c.note(p.EachControlEvent(func(*apiv1.AuditEvent) {}))
		c.report.UnlistedKeys = p.Unlisted
	}
	for _, p := range points {
		if p != nil {
			c.checkGeneration(p)
		}
	}
}

func (c *checker) isGivenUp(group string, at *pb.Location) bool {
	return len(c.givenUp) > 0 && c.givenUp[archive.PackName(group, at)]
}

// each checks the items side by side, and notes their problems.
func each[T any](c *checker, items []T, check func(T) error) {
	var workers errgroup.Group
	workers.SetLimit(4 * runtime.GOMAXPROCS(0))
	for _, item := range items {
		if c.ctx.Err() == nil {
			workers.Go(func() error {
				c.note(check(item))
				return nil
			})
		}
	}
	_ = workers.Wait()
}

func (c *checker) note(problem error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if problem == nil {
		return
	}
	if c.report.ProblemCount++; c.report.ProblemCount <= maxProblems {
		c.report.Problems = append(c.report.Problems, problem.Error())
	}
}

// count adds to a total, unless there is an error, which it returns.
func (c *checker) count(total *uint64, err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil {
		*total++
	}
	return err
}

// folder is for reading items, whose locations name their generation.
func (c *checker) folder(group string) archive.Folder {
	return archive.Folder{Store: c.store, Group: group}
}

// findPoint returns the point that the next generation began from, or else the newest, and this one's origin.
// There may be a point beside an error.
func (c *checker) findPoint(f folder, next *Origin) (*archive.Point, *Origin, error) {
	record, err := f.recordByPoint(c.trust)
	if record == nil {
		return nil, nil, err
	} else if err != nil {
		c.note(fmt.Errorf("%w; %s", err, reclaimAdvice))
	}
	if c.trust.Of(record.Cluster) == nil {
		return nil, record.From, errOtherTrust(record)
	}
	number, err := f.points().Newest()
	if next != nil && next.Point != 0 {
		number = next.Point
	}
	if err != nil {
		return nil, record.From, err
	}
	if number == 0 {
		p, err := c.pieceTogether(f, record)
		return p, record.From, err
	}
	points := f.pointsByFile(c.followKeys)
	p, err := points.Open(number, c.trust)
	if archive.IsLoss(err) {
		p, _ = points.Find(c.trust, true, func(*archive.Point) error { return nil })
	}
	if p != nil && next == nil {
		c.trust = p.Keys
	}
	return p, record.From, err
}

// pieceTogether also looks for keys that a restore without a trust file would wrongly believe.
func (c *checker) pieceTogether(f folder, record *Record) (*archive.Point, error) {
	p, err := f.unsignedPoint(record, c.trust)
	if err == nil {
		err = f.findPositions(p, record, nil)
	}
	if err != nil {
		return nil, err
	}
	listed, err := f.unsignedKeys()
	for ; err == nil && listed != nil; listed = listed.Earlier {
		for _, key := range listed.Keys {
			same := func(k certificate.TrustedKey) bool {
				return k.Signer == key.Signer && k.PublicKey.Equal(key.PublicKey)
			}
			if known := c.trust.Of(listed.Cluster); known == nil || !slices.ContainsFunc(known.Keys, same) {
				err = fmt.Errorf("%s has the key %.80q, which the trust file lacks", f.name(trustFolder), key.ID)
			}
		}
	}
	return p, err
}

func (c *checker) checkGeneration(p *archive.Point) {
	c.report.Generations++
	c.report.Point, c.report.KnownUntilMs = p.Number, p.KnownUntilMs()
	for _, g := range p.Layout.Groups {
		c.groups[uint32(g.ID)] = g
	}
	if len(p.Unlisted) > 0 {
		c.listed[p.Map.ClusterId] = p.Listed.Keys
	}
	each(c, p.Positions, func(at *pb.GroupPosition) error { return c.checkStream(p, at) })
	points := folder{c.store, p.Map.Generation}.pointsByFile(c.followKeys)
	for first := uint64(1); first < p.Number; first += pointsAtOnce {
		numbers := make([]uint64, min(pointsAtOnce, p.Number-first))
		for i := range numbers {
			numbers[i] = first + uint64(i)
		}
		each(c, numbers, func(number uint64) error {
			_, err := points.Open(number, p.Keys)
			if errors.Is(err, archive.ErrDamaged) && len(p.Unlisted) > 0 {
				_, err = points.Open(number, p.Listed)
				err = c.count(&c.report.Retired, err)
			}
			return unlessMissing(err)
		})
	}
}

// pointsAtOnce bounds the memory for checking older restore points, which may have been deleted.
const pointsAtOnce = 4096

func unlessMissing(err error) error {
	if errors.Is(err, archive.ErrMissing) {
		return nil
	}
	return err
}

// checkStream counts a group's batches up to its position. The later ones only have to be sound.
func (c *checker) checkStream(p *archive.Point, at *pb.GroupPosition) error {
	g, past := c.groups[at.Group], p.Past(topology.GroupID(at.Group), 0)
	newest, err := past.NewestBatch()
	var sequence uint64
	for number := uint64(1); number <= max(newest, past.Last) && c.ctx.Err() == nil; number++ {
		batch, err := past.Open(number)
		if errors.Is(err, archive.ErrDamaged) && len(p.Unlisted) > 0 && number < at.Last.GetWholeFrom() {
			sequence = 0
			if err = c.checkRetiredBatch(past, number, p.Listed); err == nil {
				continue
			}
		} else if err == nil && number > past.Last {
			err = batch.CheckContent()
		} else if err == nil {
			err = c.checkBatch(batch, g, &sequence)
		}
		if err != nil {
			sequence = 0
		}
		switch replaced := number <= at.Last.GetLackedThrough(); {
		case number > past.Last:
			c.note(unlessMissing(err))
		case replaced && errors.Is(err, archive.ErrMissing):
			_ = c.count(&c.report.Replaced, nil)
		case replaced && errors.Is(err, archive.ErrDamaged):
			c.note(fmt.Errorf("%w; its content has been uploaded again, so you may delete it", err))
		default:
			c.note(c.count(&c.report.Batches, err))
		}
	}
	return err
}

// checkBatch checks that the rows follow the given sequence, unless that is 0, and advances it.
func (c *checker) checkBatch(batch *archive.Batch, g *topology.Group, sequence *uint64) error {
	notes, err := batch.Notes()
	if err != nil {
		return err
	}
	rows, err := batch.Rows()
	if err != nil {
		return err
	}
	var count uint64
	var gap error
	err = archive.EachRow(rows, func(_ ident.Root, row *ledger.Row) bool {
		if *sequence != 0 && row.Sequence != *sequence+1 {
			gap = fmt.Errorf("row %d follows row %d", row.Sequence, *sequence)
		}
		*sequence, count = row.Sequence, count+1
		return gap == nil
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	c.report.Rows += count
	take := func(n archive.Note) error { return c.items.take(g, n) }
	if err := cmp.Or(err, gap, archive.EachNote(notes, take)); err != nil {
		return fmt.Errorf("batch %d of %s: %w", batch.Info.Number, g.Name, err)
	}
	return nil
}

func (c *checker) checkEpoch(key itemKey) error {
	epoch, err := shardarchive.ReadEpoch(c.folder(key.group), c.items.epochs[key])
	if err != nil {
		return err
	}
	d := epoch.Detail
	verified, err := verifyRevisions(d, c.trust)
	retired := err != nil && len(c.listed) > 0
	if retired {
		verified, err = verifyRevisions(d, c.withListed(c.trust))
	}
	if err != nil {
		return err
	}
	if !verified.Final || verified.Root != key.root.Name() || verified.Epoch != key.root.Epoch() {
		return errors.New("the archive has no final certificate of this epoch where it should be")
	}
	if retired {
		_, _ = c.count(&c.report.Retired, nil), c.count(&c.report.RetiredCertificates, nil)
		return c.checkLedger(d, verified, new(uint64))
	}
	_ = c.count(&c.report.Certificates, nil)
	return c.checkLedger(d, verified, &c.report.Ledgers)
}

// verifyRevisions returns the newest.
func verifyRevisions(d *pb.RootDetail, trust *certificate.Trust) (verified *certificate.Certificate, _ error) {
	for revision := range authority.NewestRevision(d) + 1 {
		issued, _, err := authority.Certifier{}.Render(d, revision)
		if err == nil {
			verified, err = certificate.Verify([]byte(issued.Envelope), trust)
		}
		if err != nil {
			return nil, err
		}
	}
	return verified, nil
}

// checkLedger holds an epoch's rows against its certificate, once every partition has packed them.
func (c *checker) checkLedger(d *pb.RootDetail, verified *certificate.Certificate, total *uint64) error {
	root := authority.RootBehind(d)
	keysOf := func(partition uint32) []rowsKey {
		key := rowsKey{sink.RowsName{Generation: d.Generation, Root: root}, c.groups[partition].Name}
		return append(slices.Clip(c.spans[key]), key)
	}
	c.mu.Lock()
	// A seal's rows are held against its root's certificate.
	waiting := d.Loss != nil || d.Stop.IsSeal() || slices.ContainsFunc(d.Partitions, func(partition uint32) bool {
		if c.groups[partition] == nil {
			return true
		}
		return slices.ContainsFunc(keysOf(partition), func(key rowsKey) bool {
			return !c.items.rows[key].GetPacked() || slices.ContainsFunc(c.items.rows[key].Extents,
				func(extent *pb.Extent) bool { return c.isGivenUp(key.partition, extent.Index) })
		})
	})
	c.mu.Unlock()
	if waiting {
		return nil
	}
	rows, err := certificate.NewLedgerCheck(verified)
	for _, partition := range d.Partitions {
		names := sink.Names{Cluster: d.Cluster, Group: c.groups[partition]}
		for _, key := range keysOf(partition) {
			err = errors.Join(err, c.eachPackedRow(key, func(row *ledger.Row) error {
				if !row.Exported() || rows == nil {
					return nil
				}
				return rows.Add(certificate.RowOf(names.Receipt(root, row)))
			}))
		}
	}
	if err == nil {
		_, err = rows.Finish()
	}
	return c.count(total, err)
}

// eachPackedRow visits the rows that a key names, and notes that they have been read.
func (c *checker) eachPackedRow(key rowsKey, visit func(*ledger.Row) error) error {
	c.mu.Lock()
	extents, pages := c.items.rows[key].GetExtents(), c.items.rows[key].GetIndexPages()
	moved := c.items.rows[key].GetMovedThrough()
	c.readRows[key] = true
	c.mu.Unlock()
	for _, page := range pages {
		if _, err := c.folder(key.partition).Read(page); err != nil && !c.isGivenUp(key.partition, page) {
			return err
		}
	}
	for _, extent := range extents {
		if c.isGivenUp(key.partition, extent.Index) {
			continue
		}
		rows, err := c.folder(key.partition).ReadExtent(key.Root, extent, moved)
		for i := 0; err == nil && i < len(rows); i++ {
			err = visit(&rows[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
