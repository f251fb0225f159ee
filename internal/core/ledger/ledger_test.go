package ledger

import (
	"encoding/binary"
	"fmt"
	"math"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
)

// meter counts the bytes that pass to and from a store. Tests bound those, and not time.
type meter struct {
	store.DB
	reads, read, written int
}

func (m *meter) Get(key []byte) ([]byte, bool) {
	value, found := m.DB.Get(key)
	m.reads++
	m.read += len(value)
	return value, found
}

func (m *meter) Scan(from, to []byte, visit func(key, value []byte) bool) {
	m.reads++
	m.DB.Scan(from, to, func(key, value []byte) bool {
		m.read += len(value)
		return visit(key, value)
	})
}

func (m *meter) Commit(fill func(store.Writer)) error {
	return m.DB.Commit(func(w store.Writer) { fill(meteredWriter{w, m}) })
}

type meteredWriter struct {
	store.Writer
	meter *meter
}

func (w meteredWriter) Set(key, value []byte) {
	w.meter.written += len(key) + len(value)
	w.Writer.Set(key, value)
}

// costOf returns what f adds to a counter.
func costOf(counter *int, f func()) int {
	before := *counter
	f()
	return *counter - before
}

const carriersPerRoot = 300

var (
	bigRoot = ident.NewRoot("big", 1)
	secret  = []byte("secret")
)

// nthRow has a key of 36 bytes.
func nthRow(root ident.Root, n int) *Row {
	return &Row{
		Carrier: ident.Carrier{Birth: root, Ordinal: uint32(1 + n%carriersPerRoot)},
		Key:     binary.BigEndian.AppendUint64(make([]byte, 28, 36), uint64(n)),
		Outcome: ident.Committed, TimeMs: 1_800_000_000_000 + int64(n),
	}
}

func matches(l *Ledger, root ident.Root, row *Row) (count int) {
	l.Root(root).Find(row.Carrier, row.Key, func(*Row) bool {
		count++
		return true
	})
	return count
}

func appendRows(l *Ledger, root ident.Root, from, to int) {
	for n := from; n < to; n++ {
		l.Root(root).Append(nthRow(root, n))
	}
}

func TestCostsDoNotFollowHistory(t *testing.T) {
	const rows, interval = 200_000, 1000
	db := &meter{DB: memoryDB(t)}
	small := defaultTuning
	small.mergeEntries = 8 * interval
	l := open(db, 1<<30, secret, small)
	for n := 0; n < rows; n += interval {
		appendRows(l, bigRoot, n, n+interval)
		if written := costOf(&db.written, func() { save(t, db, l) }); written > 400*interval {
			t.Fatalf("the checkpoint at row %d wrote %d bytes", n, written)
		}
		if runs := len(l.Root(bigRoot).indexed().runs); runs > 16 {
			t.Fatalf("there are %d runs at row %d", runs, n)
		}
	}
	if reads := costOf(&db.reads, func() { lookUpNew(t, l, rows, 10_000) }); reads > 200 {
		t.Errorf("10,000 new keys took %d reads", reads)
	}
	if stored := costOf(&db.read, func() {
		db.Scan(nil, nil,
			func(_, _ []byte) bool { return true })
	}); stored > 90*rows {
		t.Errorf("%d rows take %d bytes", rows, stored)
	}

	if reads := costOf(&db.read, func() { l = Open(db, 1<<30, []byte("another secret")) }); reads > 8<<10 {
		t.Errorf("Open read %d bytes", reads)
	}
	read := costOf(&db.read, func() {
		if matches(l, bigRoot, nthRow(bigRoot, 0)) != 1 {
			t.Error("the oldest key was not found")
		}
		var sum uint64
		for _, tally := range l.Root(bigRoot).Rows().Summary().Tallies {
			sum += tally.Committed
		}
		if sum != rows {
			t.Errorf("the tallies add up to %d", sum)
		}
	})
	if read > 100<<10 {
		t.Errorf("a first lookup and the tallies read %d bytes", read)
	}
}

func lookUpNew(t *testing.T, l *Ledger, from, count int) {
	t.Helper()
	for n := from; n < from+count; n++ {
		if matches(l, bigRoot, nthRow(bigRoot, n)) != 0 {
			t.Fatalf("row %d was found before it was appended", n)
		}
	}
}

func TestOneHugeRootStaysWithinTheLimit(t *testing.T) {
	const limit, rows, interval = 96 << 10, 63_000, 1000
	db := &meter{DB: memoryDB(t)}
	l := Open(db, limit, secret)
	for n := 0; n < rows; n += interval {
		appendRows(l, bigRoot, n, n+interval)
		save(t, db, l)
		lookUpNew(t, l, rows, 20)
		checkAccounts(t, l)
		if l.cache.used > limit {
			t.Fatalf("%d bytes are used at row %d", l.cache.used, n)
		}
	}
	// There is room for half the filters, and the oldest of the six runs has half the pages.
	if reads := costOf(&db.reads, func() { lookUpNew(t, l, rows, 1000) }); reads < 100 || reads > 1200 {
		t.Errorf("1,000 new keys took %d reads", reads)
	}
	for n := 0; n < rows; n += 97 {
		if matches(l, bigRoot, nthRow(bigRoot, n)) != 1 {
			t.Fatalf("row %d was not found once", n)
		}
	}

	// Roots that have pending rows cannot go, so filters must.
	before := l.cache.usedByFilters
	for n := range 180 {
		lookUpNew(t, l, rows, 1)
		appendRows(l, bigRoot, rows+1+n, rows+2+n)
		appendRows(l, ident.NewRoot(fmt.Sprint(n), 1), 0, 1)
	}
	checkAccounts(t, l)
	if l.cache.usedByFilters >= before || l.cache.used > limit+4<<10 {
		t.Errorf("%d bytes are used, %d of them by filters that had %d", l.cache.used, l.cache.usedByFilters, before)
	}
}

func TestManyRootsStayWithinTheLimit(t *testing.T) {
	const limit = 128 << 10
	for _, retire := range []bool{false, true} {
		db := memoryDB(t)
		l := Open(db, limit, secret)
		for n := range 5000 {
			root := ident.NewRoot(fmt.Sprint(n), 1)
			appendRows(l, root, 0, 5)
			if retire {
				l.Root(root).Retire()
			}
			if n%50 == 49 {
				save(t, db, l)
			}
			if l.cache.used > limit {
				t.Fatalf("%d bytes are used at root %d", l.cache.used, n)
			}
		}
		if retire && l.cache.used != 0 {
			t.Errorf("retired roots hold %d bytes", l.cache.used)
		}
		if first := ident.NewRoot("0", 1); matches(l, first, nthRow(first, 0)) != 1 {
			t.Error("the oldest key was not found")
		}
	}
}

func TestTheSecretKeysTheIndex(t *testing.T) {
	row := nthRow(bigRoot, 1)
	sum := func(secret string) fingerprint {
		return Open(memoryDB(t), 0, []byte(secret)).hasher.sum(row.Carrier, row.Key)
	}
	if a, again, b := sum("a"), sum("a"), sum("b"); a != again || a == b {
		t.Errorf("the secrets a, a and b gave %x, %x and %x", a, again, b)
	}
}

func TestMissingRecordsAreReadErrors(t *testing.T) {
	for _, prefix := range []byte{chunkPrefix, talliesPrefix, pagePrefix} {
		db := memoryDB(t)
		l := Open(db, 0, secret)
		appendRows(l, bigRoot, 0, 600)
		save(t, db, l)
		err := db.Commit(func(w store.Writer) {
			db.Scan([]byte{prefix}, []byte{prefix + 1}, func(key, _ []byte) bool {
				w.Delete(key)
				return true
			})
		})
		if err != nil {
			t.Fatal(err)
		}
		if !panicsWithReadError(func() {
			matches(l, bigRoot, nthRow(bigRoot, 0))
			appendRows(l, bigRoot, 600, 1200)
			save(t, db, l)
		}) {
			t.Errorf("the loss of the records under %c went unnoticed", prefix)
		}
	}
}

// panicsWithReadError lets any other panic through.
func panicsWithReadError(f func()) (did bool) {
	defer func() {
		p := recover()
		_, did = p.(*store.ReadError)
		if p != nil && !did {
			panic(p)
		}
	}()
	f()
	return false
}

func TestScanAfterTheLastPossibleSequenceIsEmpty(t *testing.T) {
	db := memoryDB(t)
	l := Open(db, 0, secret)
	appendRows(l, bigRoot, 0, 1)
	save(t, db, l)
	l.Root(bigRoot).Rows().Scan(math.MaxUint64, func(row *Row) bool {
		t.Errorf("visited row %d", row.Sequence)
		return true
	})
}

func TestASearchBringsInTheFiltersThatItsLookupLacked(t *testing.T) {
	const rows = 20_000
	db := &meter{DB: memoryDB(t)}
	l := Open(db, 1<<30, secret)
	appendRows(l, bigRoot, 0, rows)
	save(t, db, l)
	l = Open(db, 1<<30, secret)
	var needed []*Search
	plan := func() { needed = l.WithoutReads(nil, func() { lookUpNew(t, l, rows, WarmBatch) }) }
	if reads := costOf(&db.reads, plan); reads != 0 || len(needed) != WarmBatch {
		t.Fatalf("the lookups took %d reads, and asked for %d searches", reads, len(needed))
	}
	for _, s := range needed {
		s.Run()
		l.Learn(s)
	}
	checkAccounts(t, l)
	if reads := costOf(&db.reads, func() { lookUpNew(t, l, rows, WarmBatch) }); reads != 0 {
		t.Errorf("the lookups still took %d reads", reads)
	}
}
