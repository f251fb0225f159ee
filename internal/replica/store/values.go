package store

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"strings"
	"sync"

	"github.com/rootfence/rootfence/internal/wire/codec"
)

// Values is a Table for raw values that are written often. A key takes one slot and one allocation without
// pointers, so a lookup waits for memory twice, and the garbage collector has little to scan.
//
// One goroutine writes it, and any may call Get meanwhile.
type Values struct {
	state    Reader
	prefix   byte
	capacity int

	mu sync.Mutex
	// The cache has two generations. A checkpoint's end drops the older, if recent has outgrown the capacity.
	recent, older *recordIndex
	// dirty has the records since the last checkpoint began, which are all in recent. saved counts those before.
	dirty []record
	saved uint64
	// noise keeps prefetching reads from being compiled away.
	noise uint64
	// observer, if set, hears of each write.
	observer func(key string, value []byte, present bool)
}

// record is a key and its value, or its deletion, as AppendWrite spells them.
type record string

// AppendWrite spells one write for Values.Apply. A nil value deletes the key.
func AppendWrite(b []byte, key string, value []byte) []byte {
	if b = codec.AppendBytes(b, key); value == nil {
		return append(b, 0)
	}
	return append(binary.AppendUvarint(b, uint64(len(value))+1), value...)
}

func readWrite(in *codec.Reader) (key string, value []byte) {
	key = codec.View(in.Bytes())
	if size := in.Uvarint(); size > 0 {
		value = in.Fixed(size - 1)
	}
	return key, value
}

func (r record) key() string {
	return codec.View((&codec.Reader{Rest: codec.BytesOf(string(r))}).Bytes())
}

func (r record) value() []byte {
	_, value := readWrite(&codec.Reader{Rest: codec.BytesOf(string(r))})
	return value
}

// maxPreloadBytes bounds the time that OpenValues takes.
const maxPreloadBytes = 32 << 20

// OpenValues returns the values under a prefix, of which it caches between capacity bytes and twice as many.
//
// It starts with as many as one scan brings in quickly. That costs far less than the reads,
// one for each key, that would otherwise slow the first seconds after a start.
func OpenValues(state Reader, prefix byte, capacity int) *Values {
	v := &Values{state: state, prefix: prefix, capacity: capacity, recent: &recordIndex{}, older: &recordIndex{}}
	bytes := 0
	state.Scan([]byte{prefix}, []byte{prefix + 1}, func(key, value []byte) bool {
		v.remember(storedRecord(codec.View(key[1:]), value))
		bytes += len(key) + len(value)
		return v.recent.bytes < capacity && bytes < maxPreloadBytes
	})
	return v
}

func storedRecord(key string, value []byte) record {
	b := make([]byte, 0, 2*binary.MaxVarintLen32+len(key)+len(value))
	if value == nil {
		value = []byte{}
	}
	return record(codec.View(AppendWrite(b, key, value)))
}

// Get returns the value, which never changes, or nil. It does not keep the writer waiting for the disk.
// No checkpoint that begins during the call may be written before it returns.
func (v *Values) Get(key string) []byte {
	hash := hashString(key)
	v.mu.Lock()
	slot := v.recent.find(hash, key)
	r := slot.record
	if r != "" {
		slot.shared = true
	} else if r = v.older.find(hash, key).record; r != "" {
		v.remember(r)
	}
	v.mu.Unlock()
	if r != "" {
		return r.value()
	}
	value, found := v.state.Get(append([]byte{v.prefix}, key...))
	if !found {
		return nil
	}
	r = storedRecord(key, value)
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.recent.bytes < 2*v.capacity && v.older.find(hash, key).record == "" {
		v.remember(r)
	}
	return r.value()
}

// remember leaves a key that is in recent as it is.
func (v *Values) remember(r record) {
	if slot := v.recent.claim(hashString(r.key()), r.key()); slot.record == "" {
		v.recent.fill(slot, r)
	}
}

// Apply makes the writes, and reports whether they were well formed. It keeps no part of them.
func (v *Values) Apply(writes []byte) (ok bool) {
	const batch = 32
	var records [batch]record
	var hashes [batch]uint64
	v.mu.Lock()
	defer v.mu.Unlock()
	for in := (codec.Reader{Rest: writes}); len(in.Rest) > 0; {
		n := 0
		for ; n < batch && len(in.Rest) > 0; n++ {
			from := in.Rest
			key, _ := readWrite(&in)
			records[n], hashes[n] = record(codec.View(from[:len(from)-len(in.Rest)])), hashString(key)
		}
		if in.Failed {
			return false
		}
		v.noise += v.recent.prefetch(hashes[:n])
		for i, r := range records[:n] {
			v.write(hashes[i], r)
			if v.observer != nil {
				v.observer(r.key(), r.value(), r.value() != nil)
			}
		}
	}
	return true
}

// write copies the record. A follower never reads, so it mostly overwrites the key's last one and allocates nothing.
func (v *Values) write(hash uint64, r record) {
	slot := v.recent.claim(hash, r.key())
	if slot.written > v.saved && !slot.shared && len(slot.record) == len(r) {
		copy(codec.BytesOf(string(slot.record)), r)
		return
	}
	slot.shared = false
	v.put(slot, record(strings.Clone(string(r))))
}

func (v *Values) put(slot *recordSlot, r record) {
	v.recent.fill(slot, r)
	if slot.written <= v.saved {
		v.dirty = append(v.dirty, "")
		slot.written = v.saved + uint64(len(v.dirty))
	}
	v.dirty[slot.written-v.saved-1] = r
}

// Checkpoint freezes the writes since the last one, in constant time.
func (v *Values) Checkpoint() Checkpoint {
	frozen := v.dirty
	v.dirty, v.saved = make([]record, 0, len(frozen)), v.saved+uint64(len(frozen))
	return &valuesCheckpoint{v, frozen}
}

type valuesCheckpoint struct {
	values *Values
	frozen []record
}

func (c *valuesCheckpoint) Write(w Writer) {
	key := []byte{c.values.prefix}
	for _, sorted := range sortedByKey(c.frozen) {
		r := c.frozen[sorted.at]
		key = append(key[:1], r.key()...)
		if value := r.value(); value != nil {
			w.Set(key, value)
		} else {
			w.Delete(key)
		}
	}
}

type sortedRecord struct {
	start uint64
	at    int
}

// sortedByKey compares the first bytes that not all keys share, since reading a record waits for memory.
func sortedByKey(records []record) []sortedRecord {
	if len(records) == 0 {
		return nil
	}
	shared := records[0].key()
	for _, r := range records {
		for key := r.key(); !strings.HasPrefix(key, shared); {
			shared = shared[:len(shared)-1]
		}
	}
	sorted := make([]sortedRecord, len(records))
	for i, r := range records {
		sorted[i] = sortedRecord{KeyStart(r.key()[len(shared):]), i}
	}
	slices.SortFunc(sorted, func(a, b sortedRecord) int {
		if a.start != b.start {
			return cmp.Compare(a.start, b.start)
		}
		return strings.Compare(records[a.at].key(), records[b.at].key())
	})
	return sorted
}

// Done is when the store has every record but the dirty ones, so that the others may be forgotten.
func (c *valuesCheckpoint) Done() {
	v := c.values
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.recent.bytes > v.capacity {
		dirty := v.dirty
		v.older, v.recent, v.dirty = v.recent, &recordIndex{}, nil
		for _, r := range dirty {
			slot := v.recent.claim(hashString(r.key()), r.key())
			slot.shared = true
			v.put(slot, r)
		}
	}
}

func hashString(key string) uint64 { return maphash.String(keySeed, key) }
