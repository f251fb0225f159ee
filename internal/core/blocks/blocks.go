// Package blocks is a shard's record of the labels under which no root may be created.
//
// One shard owns each set of labels, and gives each block and unblock of it a higher revision. The API then copies
// the owner's state to every shard. A copy that comes late has a lower revision, and so undoes nothing.
package blocks

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/audit"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/selector"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// Blocks has the newest revision of each set of labels that was ever blocked, under blockKey.
type Blocks struct {
	*store.Table[*pb.BlockRecord]
	// standing has those that stand, under the first of their labels in its canonical form, oldest first.
	standing map[label][]*pb.BlockRecord
	bytes    int
}

type label struct{ name, value string }

func (l label) canonical() label {
	return label{selector.CanonicalNameAt(topology.HighestVersion, l.name), selector.Canonical(l.value)}
}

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

// Slot is the slot whose shard owns a set of labels.
func Slot(labels map[string]string) ident.Slot { return ident.SlotOf(blockKey(labels)) }

// Prefix is that of its table in the store, and of its notes in the archive.
const Prefix = 'b'

// Open reads them from the shard's store.
func Open(state store.Reader) *Blocks {
	b := &Blocks{
		Table: store.NewTable[pb.BlockRecord](state, Prefix, 0), standing: map[label][]*pb.BlockRecord{},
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
func (b *Blocks) index(block *pb.BlockRecord) {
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

// Keep stores the block unless a later revision is stored, and returns the one that is.
func (b *Blocks) Keep(block *pb.BlockRecord) *pb.BlockRecord {
	key := blockKey(block.Labels)
	if stored := b.Get(key); stored.GetRevision() >= block.Revision {
		return stored
	}
	b.Put(key, block)
	b.index(block)
	return block
}

// Check refuses a new epoch with those labels if a block stands against it.
func (b *Blocks) Check(root string, labels map[string]string, version topology.Version) error {
	if len(b.standing) == 0 {
		return nil
	}
	err := b.check(root, labels, version)
	// A root of an earlier release may have a secret in a label.
	if hidden := HideSecrets(labels); err == nil && version >= topology.SeventhVersion && !maps.Equal(hidden, labels) {
		return b.check(root, hidden, version)
	}
	return err
}

// HideSecrets returns the labels as a new block has them from version 7.
func HideSecrets(given map[string]string) map[string]string {
	labels := make(map[string]string, len(given))
	for _, l := range sortedLabels(given) {
		labels[revocation.Blot(l.name)] = revocation.Blot(l.value)
	}
	return labels
}

func (b *Blocks) check(root string, labels map[string]string, version topology.Version) error {
	for _, l := range sortedLabels(labels) {
		for _, block := range b.standing[l.canonical()] {
			if selector.MatchesAt(version, labels, block.Labels) {
				return reason.Forbidden.Errorf(
					"root %q has the labels %s, which are blocked since %s; an operator can lift that with Unblock",
					root, selector.Spell(block.Labels), revocation.Time(block.TimeMs))
			}
		}
	}
	return nil
}

// Any reports that a block stands.
func (b *Blocks) Any() bool { return len(b.standing) > 0 }

// List returns those that stand, oldest first.
func (b *Blocks) List() *pb.Blocks {
	all := slices.Concat(slices.Collect(maps.Values(b.standing))...)
	slices.SortFunc(all, byAge)
	return &pb.Blocks{Blocks: all}
}

// Merge returns the blocks that are in any of the shards' lists, newest first.
func Merge(lists []*pb.Blocks) (merged []*apiv1.Block) {
	newest := map[string]*pb.BlockRecord{}
	for _, list := range lists {
		for _, b := range list.Blocks {
			if key := blockKey(b.Labels); newest[key].GetRevision() < b.Revision {
				newest[key] = b
			}
		}
	}
	for _, b := range slices.Backward(slices.SortedFunc(maps.Values(newest), byAge)) {
		merged = append(merged, &apiv1.Block{
			Labels: b.Labels, BlockedBy: b.Actor, Reason: revocation.Reason(b.Reason),
			BlockedAt: revocation.Time(b.TimeMs),
			Revision:  b.Revision,
		})
	}
	return merged
}

// Set gives the labels a new revision, unless pins says that the request id has had one.
func (b *Blocks) Set(
	s *pb.SetBlock, timeMs int64, version topology.Version, pins *store.Table[*pb.Pin], log *audit.Log,
) (*pb.BlockRecord, error) {
	key := blockKey(s.Block.Labels)
	stored := b.Get(key)
	// No caller's id has a line break.
	pin := &pb.Pin{RequestId: s.RequestId + "\nblock", Selector: strconv.AppendBool([]byte(key), s.Block.Stands)}
	if version >= topology.SeventhVersion {
		pin.Actor = s.Block.Actor
	}
	switch earlier := pins.Get(pin.RequestId); {
	case earlier != nil && !pin.Repeats(earlier):
		return nil, reason.KeyReused.Errorf(
			"the request id %q was used for another block or unblock, or by another key; choose a new one", s.RequestId)
	case earlier != nil:
		return stored, nil
	case stored == nil && !s.Block.Stands:
		return nil, reason.NotFound.Errorf(
			"no block has exactly the labels %s, so nothing was lifted; see ListBlocks", selector.Spell(s.Block.Labels))
	case s.Revision != 0 && stored.GetStands() && stored.Revision != s.Revision:
		return nil, reason.Invalid.Errorf("nothing was lifted, since %s has blocked these labels again: %.80q; "+
			"look at that block first", stored.Actor, revocation.Reason(stored.Reason))
	case s.Block.Stands && !stored.GetStands() && b.bytes+proto.Size(s.Block) > limits.Blocks:
		return nil, reason.TooLarge.Errorf(
			"the blocks that stand fill their %d MiB, so nothing was blocked or revoked; "+
				"lift some, or revoke without a block", limits.Blocks>>20)
	}
	pins.Put(pin.RequestId, pin)
	block := proto.CloneOf(s.Block)
	// The time keeps a revision from being given twice by a shard that was restored from an older copy than the others.
	block.Revision, block.TimeMs = max(stored.GetRevision()+1, uint64(timeMs)), timeMs
	action := "unblock"
	if block.Stands {
		action = "block"
	}
	log.Append(&apiv1.AuditEvent{
		TimeMs: timeMs, Actor: block.Actor, Action: action, Target: spellLabels(block.Labels), Detail: block.Reason,
	})
	return b.Keep(block), nil
}
