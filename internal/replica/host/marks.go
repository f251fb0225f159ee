package host

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/rootfence/rootfence/internal/replica/disk"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// ownerPrefix begins the name of an empty file that says whose data a directory holds. No damage can change a name
	// into another cluster's, as it could the content.
	ownerPrefix = "cluster-"
	// lastBatchFile has a number and its complement, and then a summary behind its length and checksum. It is synced
	// only when it is closed, so after a loss of power it may be behind, but it is never ahead.
	lastBatchFile = "last-batch"
	numberSize    = 16
	summaryAt     = numberSize + 8
	// lostFormat names an empty file.
	lostFormat = "lost-batch-%d"
)

// marks is the files behind the replica.Marks of a real directory.
type marks struct {
	root      disk.Dir
	owner     string
	unclaimed atomic.Bool

	lastBatch  *os.File
	buffer     []byte
	lastSynced uint64
	summary    []byte
	known      bool
	lost       uint64
}

// checkOwner refuses the data of another cluster, or of the one that this was restored from. Raft takes entries with
// equal terms and indexes for equal, so such a disk would join, and could lead.
func (k *marks) checkOwner(m *topology.Map) error {
	k.owner = fmt.Sprintf("%s%s-generation-%d", ownerPrefix, m.Proto.ClusterId, max(m.Proto.Generation, 1))
	names, err := k.root.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasPrefix(name, ownerPrefix) && strings.Contains(name, "-generation-") && name != k.owner {
			return fmt.Errorf("%s holds the data of %s, and this node belongs to %s; "+
				"give the node its own data directory, or a new one, and erase nothing", k.root, name, k.owner)
		}
	}
	switch {
	case slices.Contains(names, k.owner):
	case !slices.Contains(names, storesDir):
		return k.Claim()
	case m.ClusterVersion() >= topology.FifthVersion && m.Proto.Version == 1:
		return fmt.Errorf("%s names no cluster, so it is from before release 0.5.0, which this node's cluster began "+
			"with; give the node its own data directory, or a new one, and erase nothing", k.root)
	default:
		k.unclaimed.Store(true)
	}
	return nil
}

func (k *marks) Unclaimed() bool { return k.unclaimed.Load() }

func (k *marks) Claim() error {
	err := k.create(k.owner)
	if err == nil {
		k.unclaimed.Store(false)
	}
	return err
}

func (k *marks) create(name string) error {
	file, _, err := k.root.Open(name)
	if err != nil {
		return err
	}
	return file.Close()
}

// forgetLog removes the marks of a log that is gone.
func (k *marks) forgetLog() error { return errors.Join(k.remove(lastBatchFile), k.SetLost(0)) }

func (k *marks) remove(name string) error {
	if err := k.root.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// open reads the marks of the log. A last batch that is missing, as in release 0.4.0, or damaged, is not known.
func (k *marks) open(newLog bool) error {
	lost, err := k.listLost()
	if err != nil {
		return err
	}
	k.lost = slices.Max(append(lost, 0))
	b, err := k.root.ReadFile(lastBatchFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EIO) {
		return err
	}
	k.lastSynced, k.summary = 0, nil
	if k.known = err == nil && len(b) >= numberSize && order.Uint64(b) == ^order.Uint64(b[8:]); k.known {
		k.lastSynced, k.summary = order.Uint64(b), summaryIn(b)
	} else if err := k.remove(lastBatchFile); err != nil {
		return err
	}
	k.lastBatch, err = os.OpenFile(filepath.Join(string(k.root), lastBatchFile), os.O_CREATE|os.O_WRONLY, 0o600)
	if err == nil && newLog {
		err = k.Synced(0, nil)
	}
	return err
}

var order = binary.LittleEndian

func summaryIn(b []byte) []byte {
	if len(b) < summaryAt {
		return nil
	}
	size, checksum, rest := order.Uint32(b[numberSize:]), order.Uint32(b[numberSize+4:]), b[summaryAt:]
	if int64(size) > int64(len(rest)) || crc32.ChecksumIEEE(rest[:size]) != checksum {
		return nil
	}
	return rest[:size]
}

func (k *marks) LastSynced() (uint64, []byte, bool) { return k.lastSynced, k.summary, k.known }

func (k *marks) Synced(batch uint64, summary []byte) error {
	b := order.AppendUint64(order.AppendUint64(k.buffer[:0], batch), ^batch)
	b = order.AppendUint32(order.AppendUint32(b, uint32(len(summary))), crc32.ChecksumIEEE(summary))
	k.buffer = append(b, summary...)
	_, err := k.lastBatch.WriteAt(k.buffer, 0)
	return err
}

func (k *marks) Lost() uint64 { return k.lost }

func (k *marks) listLost() (batches []uint64, err error) {
	names, err := k.root.List()
	for _, name := range names {
		var batch uint64
		if _, err := fmt.Sscanf(name, lostFormat, &batch); err == nil && name == fmt.Sprintf(lostFormat, batch) {
			batches = append(batches, batch)
		}
	}
	return batches, err
}

func (k *marks) SetLost(batch uint64) error {
	earlier, err := k.listLost()
	if err == nil && batch != 0 {
		err = k.create(fmt.Sprintf(lostFormat, batch))
	}
	for _, old := range earlier {
		if err == nil && old != batch {
			err = k.remove(fmt.Sprintf(lostFormat, old))
		}
	}
	return err
}

func (k *marks) close() error {
	if k.lastBatch == nil {
		return nil
	}
	return errors.Join(k.lastBatch.Sync(), k.lastBatch.Close())
}
