package sink_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// objects is an archive.Store in memory.
type objects struct {
	data map[string][]byte
	down bool
	// packsDown fails only the reads of packs.
	packsDown bool
	// itemReads counts the reads of packs' items. The leader's checks read one byte, or all.
	itemReads int
}

var errDown = errors.New("the store is down")

func (o *objects) Put(name string, data []byte) error {
	if o.down {
		return errDown
	}
	o.data[name] = data
	return nil
}

func (o *objects) Create(name string, data []byte) error { return o.Put(name, data) }

func (o *objects) Get(name string, offset, length int64) ([]byte, error) {
	if strings.Contains(name, "/packs/") && 1 < length && length < archive.MaxObject {
		o.itemReads++
	}
	data, found := o.data[name]
	if o.down || o.packsDown && strings.Contains(name, "/packs/") {
		return nil, errDown
	} else if !found {
		return nil, archive.ErrMissing
	}
	return slices.Clone(data[offset:min(offset+length, int64(len(data)))]), nil
}

func (o *objects) List(folder string) ([]string, error) {
	names := map[string]bool{}
	for name := range o.data {
		if rest, inside := strings.CutPrefix(name, folder+"/"); inside {
			names[strings.Split(rest, "/")[0]] = true
		}
	}
	return slices.Sorted(maps.Keys(names)), nil
}

// archivingWorld has partitions with an archive, whose packs are tiny.
type archivingWorld struct {
	*coretest.World
	store *objects
}

const archiveAfter = 2 * time.Second

func newArchivingWorld(t *testing.T) archivingWorld {
	w := archivingWorld{coretest.NewWorld(t), &objects{data: map[string][]byte{}}}
	w.Layout.Proto.Generation = 1
	w.SinkArchive = &archive.Config{
		Store: w.store, After: archiveAfter, Signers: w.Signers, Trust: w.Trust,
		Sizes: archive.Sizes{ExtentBytes: 2048},
		Go:    func(job func()) { job() }, Stop: w.Must, Random: func(secret []byte) { copy(secret, "secret") },
	}
	w.Restart()
	return w
}

func (w archivingWorld) partition(service string, c ident.Carrier) *topology.Group {
	return w.Layout.Partition(service, c.Home())
}

// archive revokes the carrier's root, and tells its partition what a shard would once it has archived that.
func (w archivingWorld) archive(service string, c ident.Carrier) {
	w.Acknowledge(c.Birth)
	w.Run(archiveAfter / 2)
	const unusedShard = 1000
	w.Ask(w.partition(service, c), &pb.Deliver{Shard: unusedShard, Items: []*pb.FeedItem{{Final: []byte(c.Birth)}}})
	w.Run(2 * archiveAfter)
}

// commitAll returns the keys' sequences.
func (w archivingWorld) commitAll(c ident.Carrier, keys []string) (sequences []uint64) {
	for some := range slices.Chunk(keys, 200) {
		var ops []sink.Op
		for _, key := range some {
			ops = append(ops, coretest.Commit(c, key))
		}
		for _, result := range w.StartOps(ops...).Results() {
			w.Check(result.Status == sink.Recorded, "a new key got status %d (%v)", result.Status, result.Err())
			sequences = append(sequences, result.Row.Sequence)
		}
	}
	return sequences
}

// cold runs an operation under a new leader, and returns how many reads of the archive it took.
func (w archivingWorld) cold(op sink.Op) (result *sink.Result, reads int) {
	w.Restart()
	w.store.itemReads = 0
	result = w.Do(op)
	return result, w.store.itemReads
}

func plainKeys(count int) (keys []string) {
	for i := range count {
		keys = append(keys, fmt.Sprint("invoice-", i))
	}
	return keys
}

func TestAKeyOfALargeArchivedRootTakesThreeReads(t *testing.T) {
	w := newArchivingWorld(t)
	c, keys := w.Carrier(w.Root("r", 0, "pay"), "c", "pay"), plainKeys(3000)
	// The index is made from two runs, a stored tail and rows in memory, and takes several packs.
	var sequences []uint64
	for _, end := range []int{2000, 2600, 2900, len(keys)} {
		w.Restart()
		sequences = append(sequences, w.commitAll(c, keys[len(sequences):end])...)
	}
	w.archive("pay", c)

	for i, key := range keys {
		got := w.Expect(coretest.Commit(c, key), sink.Replayed).Row.Sequence
		w.Check(got == sequences[i], "%s got the receipt of row %d, and had %d", key, got, sequences[i])
	}
	result, reads := w.cold(coretest.Commit(c, keys[7]))
	w.Check(result.Status == sink.Replayed && 0 < reads && reads <= 3, "a replay: %v after %d reads", result, reads)
	result, reads = w.cold(coretest.Commit(c, "new"))
	w.Check(reason.Of(result.Err()) == reason.Revoked && reads == 1, "a new key: %v after %d reads", result, reads)

	w.store.down = true
	result, _ = w.cold(coretest.Commit(c, "new"))
	w.Want(result.Err(), reason.Unavailable)
}
