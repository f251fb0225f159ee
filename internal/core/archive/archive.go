// Package archive moves a group's history to an object store, and reads it back. Shards and partitions share it.
//
// A group writes two kinds of object. Its stream is a numbered series of signed batches that say what has
// changed, from which a lost cluster is restored. Packs hold ended roots, which then leave the nodes.
// The control group's leader writes restore points, each of which names batches that agree.
//
// Invariants:
//   - Apply never touches the object store, and a cut never waits for it. Effects and acknowledgements wait for it
//     only after a start in which no member stayed up (rollback.go).
//   - Nothing leaves the nodes before its object has been read back, and its location committed.
//   - Every read is checked against a digest that the group holds. It gives those bytes, or UNAVAILABLE.
//   - A batch is sealed in the group's log before it is uploaded, so one number has one content. A leader that
//     finds another content, or a number that it never sealed, has lost history and stops.
//   - A batch ends between two entries of the log, and a restore point is written after all that it names.
package archive

import (
	"errors"
	"fmt"
	"time"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Store holds objects under names with slashes. Its methods may block, and are safe for concurrent use.
type Store interface {
	// Put creates or replaces an object, which is whole and durable on return. After an error it may exist or not.
	Put(name string, data []byte) error
	// Create is Put for a name that must be new. If an object with other bytes has it, that stays, and the error is
	// ErrExists. So of several callers only one succeeds, and it may repeat its call.
	Create(name string, data []byte) error
	// Get reads up to length bytes of an object, or fewer if that ends first. Its error may be ErrMissing.
	Get(name string, offset, length int64) ([]byte, error)
	// List returns the names of the objects and folders in a folder, ascending and without its own.
	List(folder string) ([]string, error)
}

// ErrMissing says that the store answered, and has no such object.
var ErrMissing = errors.New("the object is missing")

// ErrExists says that another object has the name.
var ErrExists = errors.New("the object exists already")

// ErrDamaged says that an object is not the one that was written.
var ErrDamaged = errors.New("the object is damaged")

// IsLoss reports that the store has answered, and no longer has what was written. Any other error may pass.
func IsLoss(err error) bool { return errors.Is(err, ErrMissing) || errors.Is(err, ErrDamaged) }

// MaxObject bounds an object, in bytes.
const MaxObject = 1 << 30

// Config is what the groups of one node need. A nil one means that the node has no archive.
type Config struct {
	Store Store
	// Location is where the node's settings say that the Store is.
	Location string
	// After is how long an ended root stays on the nodes, and the rows of any root.
	After time.Duration
	// Signers has the key of each hosted service, and that of certificate.Authority.
	Signers map[string]certificate.Signer
	// Trust has the cluster's public keys. Only a batch that one of them has signed can stop a node.
	Trust *certificate.Trust
	// KeyChanges lead from the authority's first key to its others.
	KeyChanges []*pb.KeyChange
	// Setups says how the node runs each hosted service.
	Setups map[string]*pb.ServiceSetup
	// Added has the services that joined their logs while those ran.
	Added map[string]bool
	// A sweep is due after SweepBytes of changes or SweepBatches batches at least, and a batch is full at BatchBytes.
	// A piece of a recall is full at BatchBytes too, and an epoch stays if its children take more than ChildrenBytes.
	// Zero is the default, which only tests shrink.
	SweepBytes, SweepBatches, BatchBytes uint64
	ChildrenBytes                        int
	Sizes
	// Go runs a job that may wait for the store, beside the groups.
	Go func(job func())
	// Together runs n parts of such a job at once, and waits for them. Without it they take turns.
	Together func(n int, do func(i int))
	// Random fills a new secret.
	Random func(secret []byte)
	// Stop ends the node, because its history is not the archive's.
	Stop func(error)
}

const (
	// maxPeriod and idlePeriod bound the history that is not yet in the archive.
	maxPeriod  = 2 * time.Second
	minPeriod  = 10 * time.Millisecond
	idlePeriod = 5 * time.Second
)

// period is how often a leader seals a batch, and looks for roots to archive.
func (c *Config) period() time.Duration { return max(minPeriod, min(c.After/4, maxPeriod)) }

// SignerOf returns who signs a group's batches.
func SignerOf(g *topology.Group) string {
	if g.Kind == topology.KindSink {
		return g.Service
	}
	return certificate.Authority
}

// GenerationFolder holds all that one generation of a cluster wrote.
func GenerationFolder(generation uint32) string { return fmt.Sprintf("generation-%d", generation) }

// Folder is the part of an archive that one group wrote in one generation.
type Folder struct {
	Store      Store
	Generation uint32
	Group      string
	// trust and signer are set in a Worker's.
	trust  *certificate.Trust
	signer string
}

func (f Folder) path(format string, args ...any) string {
	return GenerationFolder(f.Generation) + "/" + f.Group + "/" + fmt.Sprintf(format, args...)
}

func damaged(name, how string) error { return fmt.Errorf("%s: %w: %s", name, ErrDamaged, how) }

// unverified counts as damage, but does not say so, since it may be the trust file that is old.
func unverified(name, why string) error {
	return fmt.Errorf("%s: the object cannot be verified%.0w: %s", name, ErrDamaged, why)
}
