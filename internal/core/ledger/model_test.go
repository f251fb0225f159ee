package ledger

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
)

// model is the obvious ledger: every row of each root, in order.
type model map[ident.Root][]Row

func (m model) where(root ident.Root, keep func(*Row) bool) (rows []Row) {
	for i := range m[root] {
		if row := &m[root][i]; keep(row) {
			rows = append(rows, *row)
		}
	}
	return rows
}

// summary sums a root's rows the slow way. Those up to lastChained are from version 1.
func (m model) summary(root ident.Root, lastChained uint64) (s Summary) {
	chains, tallies, people := map[string]Chain{}, map[string]certificate.Tally{}, 0
	var hashed []byte
	for _, row := range m[root] {
		key := string(row.Carrier.Key())
		switch {
		case row.Sequence <= lastChained && row.Outcome.Accepted():
			c := chains[key]
			c.Carrier = row.Carrier
			*c.Of(row.Outcome)++
			certificate.Chain(&c.Digest, row.Sequence, row.Outcome, &row.PayloadDigest, row.Key)
			chains[key] = c
		case row.Sequence <= lastChained:
		case row.Amends != 0:
			s.Amendments = append(s.Amendments, Amendment{
				row.Amends, row.Attempt, row.Carrier, row.Outcome, string(row.SettledBy), string(row.Note), row.TimeMs,
			})
		case row.Outcome.Accepted():
			t := tallies[key]
			t.Carrier = row.Carrier
			*t.Of(row.Outcome)++
			tallies[key] = t
			h := certificate.HashedRow{
				PayloadDigest: &row.PayloadDigest, Key: row.AgentKey(), Sequence: row.Sequence, TimeMs: row.TimeMs,
				Outcome: row.Outcome, Carrier: row.Carrier, Attempt: row.Attempt, Operation: row.Operation,
				ExternalRef: row.ExternalRef, Declaration: row.Declaration, SettledBy: row.SettledBy, Note: row.Note,
			}
			if row.Attempt == 0 {
				h.Result = row.Result
			}
			hashed = h.Append(hashed, root)
		}
		if row.Sequence > lastChained && row.Amends == 0 && len(row.Declaration)+len(row.SettledBy) > 0 {
			people += addGroundTo(&s, &row, people < maxPersonalGrounds)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(chains)) {
		s.Chains = append(s.Chains, chains[key])
	}
	for _, key := range slices.Sorted(maps.Keys(tallies)) {
		digest := sha256.Sum256(hashed)
		s.Tallies, s.Digest = append(s.Tallies, tallies[key]), digest[:]
	}
	return s
}

// addGroundTo returns how many grounds with a person's note it has added.
func addGroundTo(s *Summary, row *Row, roomForPerson bool) int {
	g, people := Ground{Outcome: row.Outcome, Declaration: string(row.Declaration)}, 0
	if len(row.SettledBy) > 0 {
		g.Carrier, g.SettledBy, g.Note, people = row.Carrier, string(row.SettledBy), string(row.Note), 1
	}
	for i := range s.Grounds {
		g.Count = s.Grounds[i].Count
		if g == s.Grounds[i] {
			s.Grounds[i].Count++
			return 0
		}
	}
	if people == 1 && !roomForPerson {
		withoutNote := *row
		withoutNote.Carrier, withoutNote.Note = ident.Carrier{}, nil
		addGroundTo(s, &withoutNote, true)
		return 0
	}
	g.Count = 1
	s.Grounds = append(s.Grounds, g)
	return people
}

// collect returns a visitor that copies up to limit rows.
func collect(rows *[]Row, limit int) func(*Row) bool {
	return func(row *Row) bool {
		*rows = append(*rows, row.Clone())
		return len(*rows) < limit
	}
}

func memoryDB(t testing.TB) store.DB {
	t.Helper()
	db, err := store.NewMemory().Open("ledger")
	if err != nil {
		t.Fatal(err)
	}
	return db
}

func save(t testing.TB, db store.DB, l *Ledger) {
	t.Helper()
	c := l.Checkpoint()
	if err := db.Commit(c.Write); err != nil {
		t.Fatal(err)
	}
	c.Done()
}

// trial drives a ledger and the model with the same random steps.
type trial struct {
	t      *testing.T
	random *rand.Rand
	db     store.DB
	ledger *Ledger
	roots  []ident.Root
	mask   uint64
	// lastChained is the last sequence that version 1 appends.
	lastChained uint64
	// A busy trial has few roots and few checkpoints, so that a root gathers many pending rows.
	busy bool
	// youngBytes has the budgets that checkpoints draw from. Without any, each files the rows.
	youngBytes []int64
	// saved is the model as the store has it, and saving as the checkpoint in flight does.
	model, saved, saving model
	checkpoint           store.Checkpoint
	committed            chan error
	// jobs run some steps after they were planned, and before the next checkpoint begins.
	jobs []func()
}

func TestLedgerAgreesWithModel(t *testing.T) {
	for seed := range uint64(80) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			x := &trial{t: t, random: rand.New(rand.NewPCG(seed, 1)), db: memoryDB(t), saved: model{}}
			names := [...]string{"root-", strings.Repeat("too-long-to-lie-in-its-record-", 3)}
			for i := range 1 + x.random.IntN(12) {
				x.roots = append(x.roots, ident.NewRoot(fmt.Sprint(names[i/2%2], i/2), uint32(1+i%2)))
			}
			x.mask = pick(x, defaultTuning.hashMask, defaultTuning.hashMask, 0xf0_0000_0003, 0xff)
			x.busy = seed >= 40 && seed < 50 || seed >= 75
			if seed >= 50 {
				x.youngBytes = []int64{0, 4 << 10, 64 << 10, 64 << 10, 1 << 20, 1 << 20}
			}
			if x.busy {
				x.roots = x.roots[:min(2, len(x.roots))]
			}
			x.lastChained = pick[uint64](x, 0, 30, 600)
			x.reopen()
			for range 2500 {
				x.step()
			}
			for _, root := range x.roots {
				x.checkScan(root, 0, math.MaxInt)
				x.checkTallies(root)
			}
			x.reopen()
			checkPages(t, x.db)
		})
	}
}

func pick[T any](x *trial, choices ...T) T { return choices[x.random.IntN(len(choices))] }

func (x *trial) step() {
	root := x.roots[min(x.random.IntN(len(x.roots)), x.random.IntN(len(x.roots)))]
	switch n := x.random.IntN(1000); {
	case n < 60:
		var lookups []Lookup
		for range x.random.IntN(WarmBatch + 1) {
			lookups = append(lookups, Lookup{
				Carrier: ident.Carrier{Birth: pick(x, x.roots...), Ordinal: 1}, Key: fmt.Append(nil, n),
			})
		}
		rows := make([]Row, len(lookups))
		for i := range lookups {
			if i%2 == 0 {
				rows[i] = x.someRow(root)
				lookups[i] = Lookup{Carrier: rows[i].Carrier, Key: rows[i].Key}
			}
		}
		if x.random.IntN(2) == 0 {
			x.ledger.WarmFinds(lookups)
		} else {
			x.ledger.WarmAppends(lookups, func(other ident.Root) bool { return other == root })
		}
		for i := 0; i < min(len(rows), 8); i += 2 {
			x.checkFind(root, rows[i])
		}
	case n < 700:
		x.append(root)
	case n < 730:
		x.offloadFind(root, x.someRow(root))
	case n < 820:
		x.checkFind(root, x.someRow(root))
	case n < 830:
		x.checkScan(root, x.random.Uint64N(x.ledger.Rows()+2), pick(x, 1, 7, math.MaxInt))
	case n < 840:
		x.checkTallies(root)
	case n < 845:
		x.offloadRows(root)
	case n < 850:
		x.ledger.Root(root).Retire()
	case n < 853:
		x.reopen()
	case !x.busy || n >= 985:
		x.advanceCheckpoint()
	}
	if x.random.IntN(20) == 0 {
		x.runJobs()
	}
	if x.committed == nil {
		checkAccounts(x.t, x.ledger, x.checkpoint)
	}
}

// reopen is a crash. The tuning, the limit and the secret all change.
func (x *trial) reopen() {
	x.runJobs()
	if x.committed != nil {
		x.awaitCommit()
	}
	defer func() { checkDirectory(x.t, x.ledger) }()
	x.checkpoint, x.model = nil, x.saved.frozenCopy()
	x.ledger = open(x.db, pick[int64](x, 0, 3<<10, 8<<10, 1<<30), fmt.Append(nil, x.random.Int()), tuning{
		indexRows: pick[uint64](x, 1, 3, 20, 200), chunkBytes: pick(x, 1, 300, 8<<10),
		mergeEntries: pick[uint64](x, 1, 100, 1<<20), hotRows: pick[uint64](x, 1, 10, 4096), hashMask: x.mask,
	})
}

func (m model) frozenCopy() model {
	c := model{}
	for root, rows := range m {
		c[root] = slices.Clip(rows)
	}
	return c
}

// advanceCheckpoint takes one of four steps, so that other calls fall between any two.
func (x *trial) advanceCheckpoint() {
	switch {
	case x.checkpoint == nil:
		x.runJobs()
		if x.saving = x.model.frozenCopy(); x.youngBytes == nil {
			x.checkpoint = x.ledger.Checkpoint()
		} else {
			x.checkpoint = x.ledger.CheckpointWithin(pick(x, x.youngBytes...))
		}
	case x.committed != nil:
		x.awaitCommit()
	case x.saving != nil:
		x.committed = make(chan error, 1)
		go func(c store.Checkpoint, done chan<- error) { done <- x.db.Commit(c.Write) }(x.checkpoint, x.committed)
	default:
		x.checkpoint.Done()
		x.checkpoint = nil
	}
}

func (x *trial) awaitCommit() {
	if err := <-x.committed; err != nil {
		x.t.Fatal(err)
	}
	x.saved, x.saving, x.committed = x.saving, nil, nil
}

func (x *trial) someBytes(most int) []byte {
	var b []byte
	for range x.random.IntN(most + 1) {
		b = append(b, byte(x.random.Uint32()))
	}
	return b
}

// someRow often has the carrier and key of an earlier row, of this root or another.
func (x *trial) someRow(root ident.Root) Row {
	row := Row{
		Carrier: ident.Carrier{
			Birth: pick(x, root, root, pick(x, x.roots...)), Ordinal: pick(x, 1+x.random.Uint32N(20), math.MaxUint32),
		},
		Key: x.someBytes(pick(x, 2, 40)), Outcome: ident.Outcome(1 + x.random.IntN(5)),
		TimeMs: pick(x, x.random.Int64N(1000), math.MinInt64, math.MaxInt64),
		Result: x.someBytes(pick(x, 0, 0, 9, 2000)),
	}
	if x.busy {
		row.Carrier.Ordinal = 1 + row.Carrier.Ordinal%2
	}
	copy(row.PayloadDigest[:], x.someBytes(32))
	if rows := x.model[pick(x, root, pick(x, x.roots...))]; len(rows) > 0 && x.random.IntN(2) == 0 {
		earlier := pick(x, rows...)
		row.Carrier, row.Key = earlier.Carrier, earlier.Key
	}
	if x.random.IntN(3) == 0 {
		row.Attempt, row.Holder = x.random.Uint64()|1, x.someBytes(9)
		row.Operation, row.ExternalRef = x.someBytes(9), x.someBytes(9)
	}
	return row
}

// append lends the ledger buffers that it then wipes, as a log entry's would be reused.
func (x *trial) append(root ident.Root) {
	row := x.someRow(root)
	x.ledger.FirstVersion = x.ledger.Rows() < x.lastChained
	if !x.ledger.FirstVersion && row.Attempt != 0 {
		x.addNewFields(&row)
	}
	lent, name, birth := row.Clone(), []byte(root), []byte(row.Carrier.Birth)
	lent.Carrier.Birth = ident.Root(unsafe.String(&birth[0], len(birth)))
	x.ledger.Root(ident.Root(unsafe.String(&name[0], len(name)))).Append(&lent)
	for _, buffer := range [][]byte{name, birth, lent.Key, lent.Result, lent.Holder, lent.Operation, lent.ExternalRef} {
		clear(buffer)
	}
	for _, buffer := range [][]byte{lent.Declaration, lent.SettledBy, lent.Note} {
		clear(buffer)
	}
	row.Sequence = 1
	for _, rows := range x.model {
		row.Sequence += uint64(len(rows))
	}
	if lent.Sequence != row.Sequence || x.ledger.Rows() != row.Sequence {
		x.t.Fatalf("sequence %d of %d rows, want %d", lent.Sequence, x.ledger.Rows(), row.Sequence)
	}
	x.model[root] = append(x.model[root], row)
}

// addNewFields gives an external effect's row what version 1 did not have.
func (x *trial) addNewFields(row *Row) {
	row.Outcome = pick(x, row.Outcome, row.Outcome, ident.Refused, ident.Read, ident.NotProcessed)
	row.Declaration = pick(x, nil, nil, []byte("final-status=500"), []byte("finished-within=30s"))
	if x.random.IntN(2) == 0 {
		row.SettledBy, row.Note = []byte(pick(x, "ann", "bo")), fmt.Append(nil, x.random.IntN(pick(x, 2, 1000)))
		row.Amends = pick[uint64](x, 0, 0, 0, 7)
	}
}

func (x *trial) checkFind(root ident.Root, like Row) {
	want := x.model.where(root, func(row *Row) bool {
		return row.Carrier == like.Carrier && bytes.Equal(row.Key, like.Key)
	})
	var got, first []Row
	x.ledger.Root(root).Find(like.Carrier, like.Key, collect(&got, math.MaxInt))
	slices.SortFunc(got, func(a, b Row) int { return int(a.Sequence) - int(b.Sequence) })
	x.ledger.Root(root).Find(like.Carrier, like.Key, collect(&first, 1))
	if !reflect.DeepEqual(got, want) || len(first) != min(1, len(want)) {
		x.t.Fatalf("Find in %s gave %d rows when told to stop at one, and\n%v, want\n%v", root, len(first), got, want)
	}
}

func (x *trial) checkScan(root ident.Root, after uint64, limit int) {
	want := x.model.where(root, func(row *Row) bool { return row.Sequence > after })
	var got []Row
	x.ledger.Root(root).Rows().Scan(after, collect(&got, limit))
	want = want[:min(limit, len(want))]
	if !reflect.DeepEqual(got, want) {
		x.t.Fatalf("Scan of %s after %d gave\n%v, want\n%v", root, after, got, want)
	}
}

func (x *trial) checkTallies(root ident.Root) {
	got := x.ledger.Root(root).Rows().Summary()
	if want := x.model.summary(root, x.lastChained); !reflect.DeepEqual(got, want) {
		x.t.Fatalf("the summary of %s is\n%v, want\n%v", root, got, want)
	}
	clear(got.Chains)
	clear(got.Tallies)
	clear(got.Grounds)
	clear(got.Amendments)
}

// checkAccounts holds the cache's running totals against its roots.
// A checkpoint that is written and not done has yet to charge for the tails that it grew.
func checkAccounts(t *testing.T, l *Ledger, inFlight ...store.Checkpoint) {
	t.Helper()
	var used, filters int64
	for _, c := range inFlight {
		if filing, files := c.(*checkpoint); files {
			used -= filing.tailGrowth
		}
	}
	c, roots, hot := &l.cache, 0, 0
	for number := range uint64(c.lastNumber) {
		rl := c.numbered(number + 1)
		if rl.ledger == nil {
			continue
		}
		if roots++; uint64(rl.number) != number+1 || c.find(rl.name()) != rl {
			t.Fatalf("the root of %s is misplaced", rl.name())
		}
		used += rl.weight() + rl.tail.Load().Bytes() + rl.indexed().runsWeight
		if rl.hot {
			hot++
			used += c.running[rl].weight
		}
		for _, r := range rl.indexed().runs {
			for _, f := range r.filters {
				filters += f.size()
			}
		}
	}
	if c.used != used+filters || c.usedByFilters != filters {
		t.Fatalf("the cache counts %d bytes, %d in filters, but has %d and %d", c.used, c.usedByFilters, used+filters,
			filters)
	}
	if int(c.byHash.used) != roots || len(c.free) != int(c.lastNumber)-roots || len(c.running) != hot {
		t.Fatalf("of %d roots, %d hot, the cache links %d, %d hot", roots, hot, c.byHash.used, len(c.running))
	}
}

// checkPages holds that the store has the pages that its records name, and no others.
func checkPages(t *testing.T, db store.Reader) {
	t.Helper()
	want, got := map[string]bool{}, map[string]bool{}
	name := func(id, pages uint64) {
		for page := range pages {
			want[string(pageKey(id, page))], want[string(filtersKey(id, page/pagesPerGroup))] = true, true
		}
	}
	db.Scan(nil, nil, func(key, value []byte) bool {
		switch key[0] {
		case pagePrefix, filtersPrefix:
			got[string(key)] = true
		case headPrefix:
			for _, r := range decodeHead(value).runs {
				name(r.id, r.writtenPages)
			}
		case metaKey[0]:
			for _, r := range decodeMeta(value).replaced {
				name(r.id, r.pages())
			}
		}
		return true
	})
	if !maps.Equal(got, want) {
		t.Fatalf("the store has %d pages, and names %d", len(got), len(want))
	}
}
