package ledger

import (
	"encoding/hex"
	"flag"
	"fmt"
	"math"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
)

var update = flag.Bool("update", false, "rewrite the golden file, which needs a new format version")

const goldenPath = "testdata/format-2.txt"

// goldenRows has every kind of row.
func goldenRows() []Row {
	rows := make([]Row, 11)
	for n := range rows {
		rows[n] = Row{
			Sequence: uint64(n + 1), Carrier: ident.Carrier{Birth: bigRoot, Ordinal: uint32(1 + n%3*100)},
			Key:           fmt.Append(nil, "key-", n),
			PayloadDigest: [32]byte{byte(n), 31: 0xff}, Outcome: ident.Outcome(1 + n%5),
			TimeMs: 1_800_000_000_000 - int64(n%2),
		}
	}
	rows[1].Result = []byte("result")
	rows[3].Carrier.Birth = ident.NewRoot("other", 2)
	rows[4].Attempt, rows[4].Holder = 7, []byte("holder")
	rows[4].Operation, rows[4].ExternalRef = []byte("send"), []byte("ref")
	return rows
}

// laterRows follow goldenRows, and have what version 1 did not.
func laterRows() []Row {
	rows := goldenRows()[:7]
	for n := range rows {
		rows[n].Sequence, rows[n].Key, rows[n].Attempt = uint64(12+n), fmt.Append(nil, "later-", n), uint64(20+n)
	}
	rows[0].Outcome, rows[0].Declaration = ident.Read, []byte("reads-have-no-effects")
	rows[1].Outcome, rows[5].Outcome = ident.Refused, ident.NotProcessed
	rows[2].SettledBy, rows[2].Note = []byte("ann"), []byte("never sent")
	rows[4].Outcome, rows[4].Amends, rows[4].SettledBy, rows[4].Note = ident.Committed, 4, []byte("bo"), []byte("found")
	return rows
}

// goldenStore has every kind of record: runs, tallies and a tail.
func goldenStore(t testing.TB) store.DB {
	db, small := memoryDB(t), defaultTuning
	small.indexRows, small.chunkBytes = 3, 100
	l := open(db, 1<<20, secret, small)
	for n, row := range append(goldenRows(), laterRows()...) {
		l.FirstVersion = n <= 10
		l.Root(bigRoot).Append(&row)
		if n%3 == 2 || n == 10 || n == 17 {
			save(t, db, l)
		}
	}
	return db
}

func TestStoredFormatIsUnchanged(t *testing.T) {
	var got []byte
	goldenStore(t).Scan(nil, nil, func(key, value []byte) bool {
		got = fmt.Appendf(got, "%x %x\n", key, value)
		return true
	})
	if *update {
		if err := os.WriteFile(goldenPath, got, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if want, err := os.ReadFile(goldenPath); err != nil || string(got) != string(want) {
		t.Fatalf("the store has\n%swant\n%s%v", got, want, err)
	}
}

func storeOf(t *testing.T, path string) store.DB {
	text, err := os.ReadFile(path)
	db := memoryDB(t)
	if err == nil {
		err = db.Commit(func(w store.Writer) {
			for line := range strings.Lines(string(text)) {
				key, _ := hex.DecodeString(strings.Fields(line)[0])
				value, _ := hex.DecodeString(strings.Fields(line)[1])
				w.Set(key, value)
			}
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	return db
}

func checkStore(t *testing.T, db store.DB, rows []Row) {
	t.Helper()
	x := &trial{t: t, ledger: Open(db, 1<<20, nil), model: model{bigRoot: rows}, lastChained: uint64(len(goldenRows()))}
	x.checkScan(bigRoot, 0, math.MaxInt)
	x.checkTallies(bigRoot)
	for _, row := range rows {
		x.checkFind(bigRoot, row)
	}
}

func TestStoredFormatIsStillRead(t *testing.T) {
	checkStore(t, storeOf(t, goldenPath), append(goldenRows(), laterRows()...))
}

func TestRowsOfFormatOneKeepTheirDigestsBesideLaterOnes(t *testing.T) {
	db, small := storeOf(t, "testdata/format-1.txt"), defaultTuning
	checkStore(t, db, goldenRows())
	small.indexRows = 3
	l := open(db, 1<<20, nil, small)
	for n, row := range laterRows() {
		l.Root(bigRoot).Append(&row)
		save(t, db, l)
		checkStore(t, db, append(goldenRows(), laterRows()[:n+1]...))
	}
}

// The size of a page and the choice of one are part of the format, and the golden store is too small to show them.
func TestPagesAreUnchanged(t *testing.T) {
	r := run{entries: 1500}
	if r.pages() != 3 || r.pageStart(1) != 0x55_5555_5556 ||
		r.pageOf(0x55_5555_5555) != 0 || r.pageOf(0x55_5555_5556) != 1 {
		t.Errorf("there are %d pages, and the second starts at %x", r.pages(), r.pageStart(1))
	}
}

func TestNewerFormatIsNotCalledCorrupt(t *testing.T) {
	defer func() {
		if p := recover(); !strings.Contains(fmt.Sprint(p), "run a newer rootfence") {
			t.Errorf("the panic was %v", p)
		}
	}()
	panicsWithReadError(func() { decodeMeta([]byte{formatVersion + 1}) })
}

// FuzzDecoders holds that any bytes are either refused as corrupt, or decode to
// something that survives being written and read again.
func FuzzDecoders(f *testing.F) {
	goldenStore(f).Scan(nil, nil, func(_, value []byte) bool {
		f.Add([]byte(string(value)))
		f.Add([]byte(string(value[:len(value)-1])))
		return true
	})
	type tallies struct {
		set     *tallySet
		through uint64
	}
	decode := func(value []byte) tallies {
		set := newTallySet(bigRoot, new(uint64))
		return tallies{set, decodeTallies(value, set)}
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		if len(value) == 0 || value[0] <= formatVersion {
			roundTrip(t, value, decodeMeta, func(m meta) []byte { return appendMeta(nil, &m) })
		}
		roundTrip(t, value, decodeHead, func(h head) []byte { return appendHead(nil, &h) })
		roundTrip(t, value, func(b []byte) []entry { return decodePage([]entry{}, b, 5) },
			func(p []entry) []byte { return appendPage(nil, p, 5) })
		roundTrip(t, value, decodeFilters, func(filters []filter) (b []byte) {
			for _, f := range filters {
				b = appendFilter(b, f)
			}
			return b
		})
		roundTrip(t, value, func(b []byte) []byte {
			l := listings{position: map[ident.Root]int{}}
			l.apply(b)
			return l.append(nil)
		}, func(b []byte) []byte { return b })
		var first tallies
		if !panicsWithReadError(func() { first = decode(value) }) {
			second := decode(appendTallies(nil, first.set, first.through))
			if first.through != second.through || !reflect.DeepEqual(first.set.summary(), second.set.summary()) {
				t.Fatalf("the tallies %x come back changed", value)
			}
		}
		roundTrip(t, value, func(b []byte) (rows []Row) {
			scanChunk(b, bigRoot, 0, new(Row), collect(&rows, math.MaxInt))
			return rows
		}, func(rows []Row) (b []byte) {
			var previous origin
			for i := range rows {
				b, previous = appendRow(b, bigRoot, &rows[i], previous), originOf(&rows[i])
			}
			return b
		})
	})
}

func roundTrip[T any](t *testing.T, value []byte, decode func([]byte) T, encode func(T) []byte) {
	t.Helper()
	var first T
	if panicsWithReadError(func() { first = decode(value) }) {
		return
	}
	if second := decode(encode(first)); !reflect.DeepEqual(first, second) {
		t.Fatalf("%x decodes to %v, and that comes back as %v", value, first, second)
	}
}
