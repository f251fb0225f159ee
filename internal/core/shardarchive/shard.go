// Package shardarchive moves a shard's final epochs to the archive, and recalls them.
//
// A final epoch is copied once its certificate is signed. It leaves the shard when it is due, no outcome is left to
// amend, and every carrier that was born under it has ended.
//
// Invariants:
//   - An epoch leaves only once the archive has the last revision of its certificate.
//   - Its tombstone is enough for all that a revoke needs. Whatever else meets the tombstone is refused as UNAVAILABLE,
//     until the leader has recalled the epoch.
//   - The Mover runs on every replica, and alone changes state. The Archivist runs on the leader, and proposes.
package shardarchive

import (
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/audit"
	"github.com/rootfence/rootfence/internal/core/manifest"
	"github.com/rootfence/rootfence/internal/core/rootindex"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// maxWanted bounds the epochs that wait to be recalled.
const maxWanted = 256

// Tables are the parts of a shard that epochs leave from and return to. The shard trims and checkpoints them.
type Tables struct {
	Stored store.Reader
	Stream *archive.Stream
	// Roots is only listed. Shard.Record and Shard.Save reach a record.
	Roots     *store.Table[*pb.RootRecord]
	Manifests *manifest.Store
	Children  *store.Table[*pb.Child]
	Evidence  *store.Table[*pb.Evidence]
	Revisions *store.Table[*pb.Revisions]
	// RecalledParts has those of the recalls that are under way, by root and number.
	RecalledParts *store.Table[[]byte]
	Audit         *audit.Log
	History       rootindex.Index
}

// Shard is what a Mover needs of the rest of a shard's state.
type Shard interface {
	// Version is that of the entry that is being applied.
	Version() topology.Version
	// Record returns a record that may be changed, if Save follows.
	Record(root ident.Root) *pb.RootRecord
	Save(root ident.Root, record *pb.RootRecord)
	NewestEpoch(name string) uint32
	NeverHadARoot() bool
	// IsEmpty reports that the shard has nothing that a restore would need.
	IsEmpty() bool
	// KeepSurvivors puts into the record what a status would otherwise read from the evidence.
	KeepSurvivors(root ident.Root, record *pb.RootRecord)
	// BriefSuspensions returns what a tombstone keeps of the record's suspensions.
	BriefSuspensions(record *pb.RootRecord) *pb.SuspensionRecord
	// Forget drops what else the shard has of an epoch that is leaving, and tells its partitions.
	Forget(root ident.Root, record *pb.RootRecord)
}

// Mover applies the archive's commands, which copy, drop and recall epochs, and notes what a restore needs.
type Mover struct {
	Tables
	shard Shard
	// wanted has tombstones that requests have met. It is a hint for the leader, and decides nothing.
	wanted []ident.Root
	// givenUp has those whose last recall has met an accepted loss. It changes only the words of a refusal.
	givenUp []ident.Root
}

// NewMover returns the Mover of one replica.
func NewMover(tables Tables, shard Shard) *Mover { return &Mover{Tables: tables, shard: shard} }
