package store

import (
	"encoding/binary"
	"iter"
	"math"
)

// Tenant is one of the state machines that share a store. Each sees only its own keys, as if it were alone there.
//
// A stored key has the tenant after its first byte, since that byte decides how the store files and filters a value.
// No key may be empty.
type Tenant uint32

const tenantBytes = 4

func (t Tenant) appendKey(b, key []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(b, key[0]), uint32(t)), key[1:]...)
}

func (t Tenant) key(key []byte) []byte {
	return t.appendKey(make([]byte, 0, len(key)+tenantBytes), key)
}

// ranges yields the stored ranges that make up the tenant's [from, to): one for each first byte.
func (t Tenant) ranges(from, to []byte) iter.Seq2[[]byte, []byte] {
	if len(from) == 0 {
		from = []byte{0}
	}
	return func(yield func(from, to []byte) bool) {
		for ; to == nil || string(from) < string(to); from = []byte{from[0] + 1} {
			if to != nil && to[0] == from[0] {
				yield(t.key(from), t.key(to))
				return
			}
			if !yield(t.key(from), (t+1).key(from[:1])) || from[0] == math.MaxUint8 {
				return
			}
		}
	}
}

// Reader returns the tenant's part of a store.
func (t Tenant) Reader(whole Reader) Reader { return tenantReader{whole, t} }

type tenantReader struct {
	Reader
	tenant Tenant
}

func (r tenantReader) Get(key []byte) ([]byte, bool) { return r.Reader.Get(r.tenant.key(key)) }
func (r tenantReader) MayHave(key []byte) bool       { return r.Reader.MayHave(r.tenant.key(key)) }

func (r tenantReader) Scan(from, to []byte, visit func(key, value []byte) bool) {
	var own []byte
	more := true
	for from, to := range r.tenant.ranges(from, to) {
		r.Reader.Scan(from, to, func(key, value []byte) bool {
			own = append(append(own[:0], key[0]), key[1+tenantBytes:]...)
			more = visit(own, value)
			return more
		})
		if !more {
			return
		}
	}
}

type tenantWriter struct {
	whole  Writer
	tenant Tenant
	key    []byte
}

func (w *tenantWriter) Set(key, value []byte) {
	w.key = w.tenant.appendKey(w.key[:0], key)
	w.whole.Set(w.key, value)
}

func (w *tenantWriter) Delete(key []byte) {
	w.key = w.tenant.appendKey(w.key[:0], key)
	w.whole.Delete(w.key)
}

func (w *tenantWriter) DeleteRange(from, to []byte) {
	for from, to := range w.tenant.ranges(from, to) {
		w.whole.DeleteRange(from, to)
	}
}

// Checkpoint returns a checkpoint that writes the changes to the tenant's part of a store.
func (t Tenant) Checkpoint(changes Checkpoint) Checkpoint { return tenantCheckpoint{changes, t} }

type tenantCheckpoint struct {
	Checkpoint
	tenant Tenant
}

func (c tenantCheckpoint) Write(w Writer) {
	c.Checkpoint.Write(&tenantWriter{whole: w, tenant: c.tenant})
}

// DB returns the tenant's part of a store. Closing it closes the whole store.
func (t Tenant) DB(whole DB) DB {
	return tenantDB{tenantSnapshot{tenantReader{whole, t}, whole}, whole}
}

type tenantSnapshot struct {
	tenantReader
	view Snapshot
}

func (s tenantSnapshot) Close() error { return s.view.Close() }

type tenantDB struct {
	tenantSnapshot
	whole DB
}

func (db tenantDB) Commit(fill func(Writer)) error {
	return db.whole.Commit(func(w Writer) { fill(&tenantWriter{whole: w, tenant: db.tenant}) })
}

func (db tenantDB) Snapshot() Snapshot {
	view := db.whole.Snapshot()
	return tenantSnapshot{tenantReader{view, db.tenant}, view}
}
