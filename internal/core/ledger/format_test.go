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

const goldenPath = "testdata/format-1.txt"

// goldenRows has every kind of row.
func goldenRows() []Row {
	rows := make([]Row, 11)
	for n := range rows {
		rows[n] = Row{
			Sequence: uint64(n + 1), Carrier: ident.Carrier{Birth: bigRoot, Ordinal: uint32(1 + n%3*100)}, Key: fmt.Append(nil, "key-", n),
			PayloadDigest: [32]byte{byte(n), 31: 0xff}, Outcome: ident.Outcome(1 + n%5), TimeMs: 1_800_000_000_000 - int64(n%2),
		}
	}
	rows[1].Result = []byte("result")
	rows[3].Carrier.Birth = ident.NewRoot("other", 2)
	rows[4].Attempt, rows[4].Holder, rows[4].Operation, rows[4].ExternalRef = 7, []byte("holder"), []byte("send"), []byte("ref")
	return rows
}

// goldenStore has every kind of record: two runs, tallies and a tail.
func goldenStore(t testing.TB) store.DB {
	db, small := memoryDB(t), defaultTuning
	small.sealRows, small.chunkBytes = 3, 100
	l := open(db, 1<<20, secret, small)
	for n, row := range goldenRows() {
		if l.Book(bigRoot).Append(&row); n%3 == 2 || n == 10 {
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

func TestStoredFormatIsStillRead(t *testing.T) {
	text, err := os.ReadFile(goldenPath)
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
	x := &trial{t: t, ledger: Open(db, 1<<20, nil), model: model{bigRoot: goldenRows()}}
	x.checkScan(bigRoot, 0, math.MaxInt)
	x.checkTallies(bigRoot)
	for _, row := range goldenRows() {
		x.checkFind(bigRoot, row)
	}
}

// The size of a page and the choice of one are part of the format, and the golden store is too small to show them.
func TestPagesAreUnchanged(t *testing.T) {
	r := run{entries: 1500}
	if r.pages() != 3 || r.pageStart(1) != 0x55_5555_5556 || r.pageOf(0x55_5555_5555) != 0 || r.pageOf(0x55_5555_5556) != 1 {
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
		list    []Tally
		through uint64
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		if len(value) == 0 || value[0] <= formatVersion {
			roundTrip(t, value, decodeMeta, func(m meta) []byte { return appendMeta(nil, &m) })
		}
		roundTrip(t, value, decodeHead, func(h head) []byte { return appendHead(nil, &h) })
		roundTrip(t, value, func(b []byte) []entry { return decodePage([]entry{}, b, 5) }, func(p []entry) []byte { return appendPage(nil, p, 5) })
		roundTrip(t, value, func(b []byte) (all tallies) {
			all.list, all.through = decodeTallies(b, bigRoot)
			return all
		}, func(all tallies) []byte { return appendTallies(nil, bigRoot, all.list, all.through) })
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
