package authority

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/selector"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// One shard owns each set of labels, and gives each block and unblock of it a higher revision. The API then copies
// the owner's state to every shard. A copy that comes late has a lower revision, and so undoes nothing.

// blocks has the newest revision of each set of labels that was ever blocked, under blockKey.
type blocks struct {
	*store.Table[*pb.BlockRecord]
	// standing has those that stand, under the first of their labels in its canonical form, oldest first.
	standing map[label][]*pb.BlockRecord
	bytes    int
}

type label struct{ name, value string }

func (l label) canonical() label { return label{l.name, selector.Canonical(l.value)} }

func sortedLabels(labels map[string]string) []label {
	sorted := make([]label, 0, len(labels))
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		sorted = append(sorted, label{name, labels[name]})
	}
	return sorted
}

// spellLabels is stored in the audit log: never change it.
func spellLabels(labels map[string]string) string {
	var pairs []string
	for _, l := range sortedLabels(labels) {
		pairs = append(pairs, l.name+"="+l.value)
	}
	return strings.Join(pairs, ",")
}

// blockKey is stored: never change it.
func blockKey(labels map[string]string) string {
	var b []byte
	for _, l := range sortedLabels(labels) {
		b = codec.AppendBytes(codec.AppendBytes(b, l.name), l.value)
	}
	digest := sha256.Sum256(b)
	return string(digest[:])
}

// BlockSlot is the slot whose shard owns a set of labels.
func BlockSlot(labels map[string]string) ident.Slot { return ident.SlotOf(blockKey(labels)) }

func openBlocks(state store.Reader, prefix byte) *blocks {
	b := &blocks{
		Table: store.NewTable[pb.BlockRecord](state, prefix, 0), standing: map[label][]*pb.BlockRecord{},
	}
	b.Scan("", func(_ string, block *pb.BlockRecord) bool {
		b.index(block)
		return true
	})
	return b
}

func byAge(a, b *pb.BlockRecord) int {
	if a.Revision != b.Revision {
		return cmp.Compare(a.Revision, b.Revision)
	}
	return cmp.Compare(blockKey(a.Labels), blockKey(b.Labels))
}

// index takes the place of any earlier revision.
func (b *blocks) index(block *pb.BlockRecord) {
	first := sortedLabels(block.Labels)[0].canonical()
	list := b.standing[first]
	same := func(other *pb.BlockRecord) bool { return maps.Equal(other.Labels, block.Labels) }
	if at := slices.IndexFunc(list, same); at >= 0 {
		b.bytes -= proto.Size(list[at])
		list = slices.Delete(list, at, at+1)
	}
	if block.Stands {
		at, _ := slices.BinarySearchFunc(list, block, byAge)
		list, b.bytes = slices.Insert(list, at, block), b.bytes+proto.Size(block)
	}
	if b.standing[first] = list; len(list) == 0 {
		delete(b.standing, first)
	}
}

// keep stores the block unless a later revision is stored, and returns the one that is.
func (b *blocks) keep(block *pb.BlockRecord) *pb.BlockRecord {
	key := blockKey(block.Labels)
	if stored := b.Get(key); stored.GetRevision() >= block.Revision {
		return stored
	}
	b.Put(key, block)
	b.index(block)
	return block
}

// check refuses a new epoch with those labels if a block stands against it.
func (b *blocks) check(root string, labels map[string]string, version topology.Version) error {
	if len(b.standing) == 0 {
		return nil
	}
	for _, l := range sortedLabels(labels) {
		for _, block := range b.standing[l.canonical()] {
			spelledOtherwise := func(l label) bool { return labels[l.name] != l.value }
			if selector.Matches(labels, block.Labels) &&
				(version >= topology.FourthVersion || !slices.ContainsFunc(sortedLabels(block.Labels), spelledOtherwise)) {
				return reason.Forbidden.Errorf(
					"root %q has the labels %s, which are blocked since %s; an operator can lift that with Unblock",
					root, selector.Spell(block.Labels), formatTime(block.TimeMs))
			}
		}
	}
	return nil
}

func (b *blocks) list() *pb.Blocks {
	all := slices.Concat(slices.Collect(maps.Values(b.standing))...)
	slices.SortFunc(all, byAge)
	return &pb.Blocks{Blocks: all}
}

// MergeBlocks returns the blocks that are in any of the shards' lists, newest first.
func MergeBlocks(lists []*pb.Blocks) (merged []*apiv1.Block) {
	newest := map[string]*pb.BlockRecord{}
	for _, list := range lists {
		for _, b := range list.Blocks {
			if key := blockKey(b.Labels); newest[key].GetRevision() < b.Revision {
				newest[key] = b
			}
		}
	}
	for _, b := range slices.Backward(slices.SortedFunc(maps.Values(newest), byAge)) {
		merged = append(merged,
			&apiv1.Block{Labels: b.Labels, BlockedBy: b.Actor, Reason: b.Reason, BlockedAt: formatTime(b.TimeMs)})
	}
	return merged
}

// setBlock gives the labels a new revision, unless the request id has had one.
func (m *machine) setBlock(s *pb.SetBlock, timeMs int64) result {
	key := blockKey(s.Block.Labels)
	stored := m.blocks.Get(key)
	// No caller's id has a line break.
	pin := &pb.Pin{RequestId: s.RequestId + "\nblock", Selector: strconv.AppendBool([]byte(key), s.Block.Stands)}
	switch earlier := m.pins.Get(pin.RequestId); {
	case earlier != nil && !bytes.Equal(earlier.Selector, pin.Selector):
		return result{refusal: reason.KeyReused.Errorf(
			"the request id %q was used for another block or unblock; choose a new one", s.RequestId)}
	case earlier != nil:
		return result{block: stored}
	case stored == nil && !s.Block.Stands:
		return result{refusal: reason.NotFound.Errorf(
			"no block has exactly the labels %s, so nothing was lifted; see ListBlocks", selector.Spell(s.Block.Labels))}
	case s.Block.Stands && !stored.GetStands() && m.blocks.bytes+proto.Size(s.Block) > limits.Blocks:
		return result{refusal: reason.TooLarge.Errorf(
			"the blocks that stand fill their %d MiB, so nothing was blocked or revoked; "+
				"lift some, or revoke without a block", limits.Blocks>>20)}
	}
	m.pins.Put(pin.RequestId, pin)
	block := proto.CloneOf(s.Block)
	// The time keeps a revision from being given twice by a shard that was restored from an older copy than the others.
	block.Revision, block.TimeMs = max(stored.GetRevision()+1, uint64(timeMs)), timeMs
	action := "unblock"
	if block.Stands {
		action = "block"
	}
	m.note(timeMs, block.Actor, action, spellLabels(block.Labels), block.Reason)
	return result{block: m.blocks.keep(block)}
}

func (r *leadership) takeSetBlock(s *pb.SetBlock, reply replica.Answer[*pb.BlockRecord]) {
	entry := &pb.ShardEntry{Command: &pb.ShardEntry_SetBlock{SetBlock: s}}
	r.submitNow(entry, 1, func(res result) { reply(res.block, res.refusal) })
}

func (r *leadership) takeBlockCopy(block *pb.BlockRecord, reply replica.Answer[*pb.BlockRecord]) {
	entry := &pb.ShardEntry{Command: &pb.ShardEntry_CopyBlock{CopyBlock: block}}
	r.submitNow(entry, 1, func(res result) { reply(res.block, nil) })
}
