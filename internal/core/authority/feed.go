package authority

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// feeds keeps each partition's feed in memory. A checkpoint stores only what a feed has gained, as one run of
// items under the partition and the run's offset. Under the partition alone it stores how many items are
// forgotten, where version 1 stored the whole feed.
type feeds struct {
	*store.Table[*pb.Feed]
	byPartition map[uint32]*feed
}

// feed has the items that one partition is not yet known to have applied.
type feed struct {
	// offset is how many items come before these.
	offset uint64
	items  []*pb.FeedItem
	// urgent is the length of the feed up to its last item that must not wait for others.
	// Whether a fence may wait is for the leader to say.
	urgent uint64

	// runs has the stored runs, oldest first, and stored is the length at the last checkpoint.
	runs    []storedRun
	stored  uint64
	changed bool
}

type storedRun struct{ offset, end uint64 }

func (f *feed) length() uint64 { return f.offset + uint64(len(f.items)) }

func (f *feed) add(item *pb.FeedItem) {
	f.items = append(f.items, item)
	if item.Grant == nil && item.Final == nil && item.Fence == nil {
		f.urgent = f.length()
	}
}

func feedKey(partition uint32) []byte { return binary.BigEndian.AppendUint32(nil, partition) }

func runKey(partition uint32, offset uint64) string {
	return string(binary.BigEndian.AppendUint64(feedKey(partition), offset))
}

func openFeeds(state store.Reader, prefix byte) *feeds {
	fs := &feeds{Table: store.NewTable[pb.Feed](state, prefix, 0), byPartition: map[uint32]*feed{}}
	fs.Scan("", func(key string, run *pb.Feed) bool {
		partition := binary.BigEndian.Uint32([]byte(key))
		f := fs.of(partition)
		if key == string(feedKey(partition)) {
			f.offset, f.stored = run.Offset, run.Offset
		} else {
			f.stored = run.Offset + uint64(len(run.Items))
			f.runs = append(f.runs, storedRun{run.Offset, f.stored})
		}
		for _, item := range run.Items[f.length()-run.Offset:] {
			f.add(item)
		}
		return true
	})
	return fs
}

func (fs *feeds) of(partition uint32) *feed {
	f := fs.byPartition[partition]
	if f == nil {
		f = &feed{}
		fs.byPartition[partition] = f
	}
	return f
}

func (fs *feeds) partitions() []uint32 { return slices.Sorted(maps.Keys(fs.byPartition)) }

func (fs *feeds) enqueue(partitions []uint32, item *pb.FeedItem) {
	for _, partition := range partitions {
		f := fs.of(partition)
		f.add(item)
		f.changed = true
	}
}

// dequeue forgets the items that a partition has applied. Calls and checkpoints may still read them.
func (fs *feeds) dequeue(partition uint32, applied uint64) {
	f := fs.of(partition)
	if applied <= f.offset {
		return
	}
	forgotten := int(applied - f.offset)
	f.offset, f.items, f.changed = applied, f.items[forgotten:], true
	if len(f.items) <= forgotten {
		f.items = append([]*pb.FeedItem(nil), f.items...)
	}
}

func (fs *feeds) Checkpoint() store.Checkpoint {
	for partition, f := range fs.byPartition {
		if !f.changed {
			continue
		}
		fs.Put(string(feedKey(partition)), &pb.Feed{Offset: f.offset})
		for len(f.runs) > 0 && f.runs[0].end <= f.offset {
			fs.Delete(runKey(partition, f.runs[0].offset))
			f.runs = f.runs[1:]
		}
		if from := max(f.stored, f.offset); from < f.length() {
			fs.Put(runKey(partition, from), &pb.Feed{Offset: from, Items: slices.Clip(f.items[from-f.offset:])})
			f.runs = append(f.runs, storedRun{from, f.length()})
		}
		f.stored, f.changed = f.length(), false
	}
	return fs.Table.Checkpoint()
}
