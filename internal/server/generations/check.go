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

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/audit"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/core/ledger"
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
	// KnownUntilMs is the time before which the archive has all that the newest generation did.
	KnownUntilMs int64 `json:"knownUntilMs"`
	// Problems has the first few of ProblemCount.
	Problems     []string `json:"problems"`
	ProblemCount int      `json:"problemCount"`
}

// rowsKey names the rows of one root at one partition.
type rowsKey struct {
	generation uint32
	partition  string
	root       ident.Root
}

// itemKey names an item that the shard's notes may name many times.
type itemKey struct {
	group string
	root  ident.Root
	// digest is set for an audit block.
	digest string
}

type checker struct {
	ctx   context.Context
	store archive.Store
	trust *certificate.Trust

	mu     sync.Mutex
	report Report
	// groups has those of every generation, which keep their ids.
	groups  map[uint32]*topology.Group
	epochs  map[itemKey]*pb.Location
	blocks  map[itemKey]*pb.Location
	extents map[rowsKey][]*pb.Extent
}

// Check reads a whole archive, and holds it against the public keys alone. An error means that it could not finish.
// It keeps about 200 bytes in memory for each archived root at each of its groups.
func Check(ctx context.Context, store archive.Store, trust *certificate.Trust) (*Report, error) {
	newest, err := newestGeneration(store)
	if err != nil {
		return nil, err
	}
	c := &checker{
		ctx: ctx, store: store, trust: trust, report: Report{Problems: []string{}},
		groups: map[uint32]*topology.Group{},
		epochs: map[itemKey]*pb.Location{}, blocks: map[itemKey]*pb.Location{}, extents: map[rowsKey][]*pb.Extent{},
	}
	for generation := uint32(1); generation <= newest; generation++ {
		c.note(c.checkGeneration(folder{store, generation}))
	}
	each(c, slices.Collect(maps.Keys(c.blocks)), func(key itemKey) error {
		_, err := c.folder(key.group).Read(c.blocks[key])
		return c.count(&c.report.AuditBlocks, err)
	})
	each(c, slices.Collect(maps.Keys(c.epochs)), func(key itemKey) error {
		if err := c.checkEpoch(key); err != nil {
			return fmt.Errorf("%s: %w", key.root, err)
		}
		return nil
	})
	// What is left has no certificate in the archive yet.
	each(c, slices.Collect(maps.Keys(c.extents)), func(key rowsKey) error {
		return c.eachPackedRow(key, func(*ledger.Row) error { return nil })
	})
	slices.Sort(c.report.Problems)
	return &c.report, ctx.Err()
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

func (c *checker) checkGeneration(f folder) error {
	record, err := f.record()
	if err != nil {
		return err
	}
	trust := c.trust.Of(record.Cluster)
	if trust == nil {
		return fmt.Errorf("generation %d is the cluster %.40q, for which the trust file has no keys; "+
			"use the trust.json of the newest generation", f.generation, record.Cluster)
	}
	m, err := f.clusterMap()
	if err != nil {
		return err
	}
	// A restore needs these, though nothing here rests on them.
	_, err = f.source(record)
	if errors.Is(err, errNotRestorable) && record.From != nil {
		err = nil
	}
	c.note(err)
	c.report.Generations, c.report.KnownUntilMs = c.report.Generations+1, 0
	for _, g := range m.Groups {
		c.groups[uint32(g.ID)] = g
	}
	each(c, m.Groups, func(g *topology.Group) error { return c.checkStream(f.group(g.Name), g, trust) })
	return nil
}

func (c *checker) checkStream(f archive.Folder, g *topology.Group, trust *certificate.Trust) error {
	newest, err := f.NewestBatch()
	var sequence uint64
	for number := uint64(1); number <= newest && c.ctx.Err() == nil; number++ {
		batch, err := f.OpenSigned(number, trust, archive.SignerOf(g))
		if err == nil {
			err = c.checkBatch(batch, g, &sequence)
		}
		if c.note(c.count(&c.report.Batches, err)); err != nil {
			sequence = 0
		} else if number == newest {
			c.mu.Lock()
			known := batch.Info.KnownUntilMs
			c.report.KnownUntilMs = min(cmp.Or(c.report.KnownUntilMs, known), known)
			c.mu.Unlock()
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
	take := func(n archive.Note) error { return c.take(g, n) }
	if err := cmp.Or(err, gap, archive.EachNote(notes, take)); err != nil {
		return fmt.Errorf("batch %d of %s: %w", batch.Info.Number, g.Name, err)
	}
	return nil
}

// take remembers the item that a note names, if it names one.
func (c *checker) take(g *topology.Group, note archive.Note) error {
	block, err := audit.BlockOf(note)
	if block != nil {
		c.blocks[itemKey{group: g.Name, digest: string(block.Digest)}] = block
		return err
	}
	if g.Kind == topology.KindAuthority {
		at, err := authority.CopyOf(note)
		if at != nil {
			c.epochs[itemKey{group: g.Name, root: ident.Root(note.Key)}] = at
		}
		return err
	}
	generation, root, rows, err := sink.RowsOf(note)
	if rows.GetPacked() {
		c.extents[rowsKey{generation, g.Name, root}] = rows.Extents
	}
	return err
}

func (c *checker) checkEpoch(key itemKey) error {
	epoch, err := authority.ReadEpoch(c.folder(key.group), c.epochs[key])
	if err != nil {
		return err
	}
	d := epoch.Detail
	var verified *certificate.Certificate
	for revision := range authority.NewestRevision(d) + 1 {
		issued, _, err := authority.Certifier{}.Render(d, revision)
		if err == nil {
			verified, err = certificate.Verify([]byte(issued.Envelope), c.trust)
		}
		if err != nil {
			return err
		}
	}
	if !verified.Final || verified.Root != key.root.Name() || verified.Epoch != key.root.Epoch() {
		return errors.New("the archive has no final certificate of this epoch where it should be")
	}
	_ = c.count(&c.report.Certificates, nil)
	return c.checkLedger(key.root, d, verified)
}

// checkLedger holds an epoch's rows against its certificate, once every partition has packed them.
func (c *checker) checkLedger(root ident.Root, d *pb.RootDetail, verified *certificate.Certificate) error {
	keyOf := func(partition uint32) rowsKey { return rowsKey{d.Generation, c.groups[partition].Name, root} }
	c.mu.Lock()
	waiting := d.Loss != nil || slices.ContainsFunc(d.Partitions, func(partition uint32) bool {
		if c.groups[partition] == nil {
			return true
		}
		_, packed := c.extents[keyOf(partition)]
		return !packed
	})
	c.mu.Unlock()
	if waiting {
		return nil
	}
	rows, err := certificate.NewLedgerCheck(verified)
	for _, partition := range d.Partitions {
		names := sink.Names{Cluster: d.Cluster, Group: c.groups[partition]}
		err = errors.Join(err, c.eachPackedRow(keyOf(partition), func(row *ledger.Row) error {
			if !row.Exported() || rows == nil {
				return nil
			}
			return rows.Add(certificate.RowOf(names.Receipt(root, row)))
		}))
	}
	if err == nil {
		_, err = rows.Finish()
	}
	return c.count(&c.report.Ledgers, err)
}

// eachPackedRow visits a root's rows at one partition, and forgets where they are.
func (c *checker) eachPackedRow(key rowsKey, visit func(*ledger.Row) error) error {
	c.mu.Lock()
	extents := c.extents[key]
	delete(c.extents, key)
	c.mu.Unlock()
	for _, extent := range extents {
		rows, err := c.folder(key.partition).ReadExtent(key.root, extent, 0)
		for i := 0; err == nil && i < len(rows); i++ {
			err = visit(&rows[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
