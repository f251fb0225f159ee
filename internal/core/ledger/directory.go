package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
)

// The directory stores the head and the tail's tags of each root that is in memory, so that a start
// reads them in one scan. Opening 40,000 roots one by one would take many seconds.
//
// A root need not be listed. If it is, its listing is up to date, since the checkpoint that stores
// its rows changes the listing too. Roots are spread over buckets. A checkpoint adds one record of
// changes to each, and merges a bucket's records into one when they have outgrown the first.
const (
	directoryBuckets = 64
	maxBucketRecords = 64
	minMergeBytes    = 4 << 10
	tagBytes         = store.TagBytes
)

// A change is its kind, a root, and what the kind says.
const (
	// changeReplace has a head and the tags of the whole tail.
	changeReplace = 1
	// changeExtend has the number of tags so far, and more tags.
	changeExtend = 2
	changeRemove = 3
)

// bucketSize counts a bucket's records, the bytes of its first and the bytes of the others.
type bucketSize struct{ records, first, later int }

type directorySizes [directoryBuckets]bucketSize

func (s *bucketSize) add(record []byte) {
	if s.records == 0 {
		s.first = len(record)
	} else {
		s.later += len(record)
	}
	s.records++
}

// needsMerge has a different threshold for each bucket, so that few checkpoints merge many.
func (s *bucketSize) needsMerge(bucket int) bool {
	return s.records > maxBucketRecords || s.later > minMergeBytes+s.first+s.first*bucket/directoryBuckets
}

func directoryKey(bucket, record int) []byte {
	return []byte{directoryPrefix, byte(bucket), byte(record)}
}

func appendTag(tags []byte, f fingerprint) []byte {
	return binary.LittleEndian.AppendUint32(tags, f.tag())
}

func appendReplace(b []byte, root ident.Root, head, tags []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(append(b, changeReplace), root), head), tags)
}

// directoryChanges is one checkpoint's record for each bucket.
type directoryChanges struct {
	hasher  hasher
	records [directoryBuckets][]byte
}

// expect makes room for the changes of that many small roots.
func (d *directoryChanges) expect(roots int) {
	const commonChangeBytes = 48
	for i := range d.records {
		d.records[i] = make([]byte, 0, roots/directoryBuckets*commonChangeBytes)
	}
}

func (d *directoryChanges) recordOf(root ident.Root) *[]byte {
	return &d.records[d.hasher.sum(ident.Carrier{Birth: root}, nil)%directoryBuckets]
}

func (d *directoryChanges) replace(root ident.Root, head, tags []byte) {
	record := d.recordOf(root)
	*record = appendReplace(*record, root, head, tags)
}

func (d *directoryChanges) extend(root ident.Root, tagsSoFar uint64, tags []byte) {
	record := d.recordOf(root)
	*record = codec.AppendBytes(append(*record, changeExtend), root)
	*record = codec.AppendBytes(binary.AppendUvarint(*record, tagsSoFar), tags)
}

func (d *directoryChanges) remove(root ident.Root) {
	record := d.recordOf(root)
	*record = codec.AppendBytes(append(*record, changeRemove), root)
}

// write stores the changes, and returns the new sizes.
func (d *directoryChanges) write(w store.Writer, state store.Reader, sizes directorySizes) directorySizes {
	var merged listings
	var buffer []byte
	for bucket, record := range d.records {
		if len(record) == 0 {
			continue
		}
		size := &sizes[bucket]
		stored := size.records
		size.add(record)
		if size.needsMerge(bucket) {
			merged.read(state, bucket)
			merged.apply(record)
			buffer = merged.append(buffer[:0])
			record = buffer
			for number := 1; number < stored; number++ {
				w.Delete(directoryKey(bucket, number))
			}
			*size = bucketSize{records: 1, first: len(record)}
		}
		w.Set(directoryKey(bucket, size.records-1), record)
	}
	return sizes
}

// listing is one root's entry. That of a root which was removed has no head.
type listing struct {
	root       ident.Root
	head, tags []byte
}

// listings is the result of a bucket's changes, in the order in which roots first appeared.
type listings struct {
	all      []listing
	position map[ident.Root]int
}

// read replaces the listings with a bucket's, in the same memory.
func (l *listings) read(state store.Reader, bucket int) (size bucketSize) {
	if l.position == nil {
		l.position = map[ident.Root]int{}
	}
	clear(l.position)
	l.all = l.all[:0]
	state.Scan(directoryKey(bucket, 0), directoryKey(bucket+1, 0), func(key, record []byte) bool {
		mustHold(int(key[len(key)-1]) == size.records, "a record of the directory is missing")
		size.add(record)
		l.apply(slices.Clone(record))
		return true
	})
	return size
}

// apply keeps parts of the record.
func (l *listings) apply(record []byte) {
	for r := (codec.Reader{Rest: record}); len(r.Rest) > 0; {
		kind, root := r.Byte(), ident.Root(codec.View(r.Bytes()))
		at, known := l.position[root]
		if !known {
			at = len(l.all)
			l.all, l.position[root] = append(l.all, listing{root: root}), at
		}
		entry := &l.all[at]
		switch kind {
		case changeReplace:
			entry.head, entry.tags = r.Bytes(), slices.Clip(r.Bytes())
		case changeExtend:
			follows := len(entry.head) > 0 && r.Uvarint() == uint64(len(entry.tags)/tagBytes)
			mustHold(follows, "the directory lacks some of a root's rows")
			entry.tags = append(entry.tags, r.Bytes()...)
		case changeRemove:
			entry.head, entry.tags = nil, nil
		default:
			r.Failed = true
		}
		mustHold(!r.Failed && len(entry.tags)%tagBytes == 0, "a record of the directory is malformed")
	}
}

func (l *listings) append(record []byte) []byte {
	for _, entry := range l.all {
		if len(entry.head) > 0 {
			record = appendReplace(record, entry.root, entry.head, entry.tags)
		}
	}
	return record
}

// loadDirectory brings the listed roots into memory, as far as they fit.
func (l *Ledger) loadDirectory() {
	var listed listings
	for bucket := range directoryBuckets {
		l.directory[bucket] = listed.read(l.state, bucket)
		for _, entry := range listed.all {
			switch {
			case len(entry.head) == 0:
			case l.cache.crowded():
				l.cache.unlisted = append(l.cache.unlisted, cloneRoot(entry.root))
			default:
				rl := l.Root(entry.root)
				rl.open(entry.rootState())
				rl.listed = true
			}
		}
	}
}

func (entry *listing) rootState() rootState {
	o := rootState{head: decodeHead(entry.head), tags: entry.tags}
	o.head.makeFilterSlots()
	return o
}
