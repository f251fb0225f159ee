package host

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/internal/replica/disk"
	"github.com/rootfence/rootfence/internal/replica/wal"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Raft takes entries with equal terms and indexes for equal, so another cluster's disk would join, and could lead.
// Two empty files therefore say whose data a directory holds, and that it is ready for this program. No damage can
// change a name into another cluster's, as it could the content.
const (
	ownerPrefix = "cluster-"
	ownerFormat = ownerPrefix + "%s-generation-%d"
	// servedFormat has the lowest version of the program that began, adopted or accepted the directory.
	servedFormat = "serves-version-%d"
)

// ErrNeedsAdoption says that a directory has data from below the lowest cluster version, which Adopt must take first.
var ErrNeedsAdoption = errors.New("it has the data of an earlier release")

// Standing is what a data directory's own marks say of it.
type Standing uint8

// The standings. A directory that names another cluster has none, and is refused.
const (
	// Unnamed data is as release 0.4.0 or an earlier one left it.
	Unnamed Standing = iota
	// Unclaimed data is unnamed too, although release 0.5.0 has run on it. That release may have found it foreign.
	Unclaimed
	// HeldBack data names this cluster, which is not known to have reached the lowest version.
	HeldBack
	// Usable is a directory that a node may start on. It may be empty or absent.
	Usable
)

func ownerFile(m *topology.Map) string {
	return fmt.Sprintf(ownerFormat, m.Proto.ClusterId, max(m.Proto.Generation, 1))
}

func servedFile() string { return fmt.Sprintf(servedFormat, topology.LowestVersion) }

// Inspect changes nothing. It refuses the data of another cluster, or of the one that this was restored from.
func Inspect(dataDir string, m *topology.Map) (Standing, error) {
	names, err := disk.Dir(dataDir).List()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Unnamed, err
	}
	owner := ownerFile(m)
	for _, name := range names {
		if strings.HasPrefix(name, ownerPrefix) && strings.Contains(name, "-generation-") && name != owner {
			return Unnamed, fmt.Errorf("%s holds the data of %s, and this node belongs to %s; "+
				"give the node its own data directory, or a new one, and erase nothing", dataDir, name, owner)
		}
	}
	switch named := slices.Contains(names, owner); {
	case !slices.Contains(names, storesDir):
		return Usable, nil
	case named && (slices.Contains(names, servedFile()) || m.RecordedVersion() >= topology.LowestVersion):
		return Usable, nil
	case named:
		return HeldBack, nil
	case slices.Contains(names, wal.MarkFile):
		return Unclaimed, nil
	}
	return Unnamed, nil
}

// Check returns the error that a start on the directory would, for whose data it holds. It changes nothing.
func Check(dataDir string, m *topology.Map) error {
	standing, err := Inspect(dataDir, m)
	if err == nil && standing != Usable {
		return fmt.Errorf("%s: %w", dataDir, ErrNeedsAdoption)
	}
	return err
}

// Adopt marks a stopped node's directory as this cluster's, if accept returns no error for its standing.
// It changes no data, so the earlier release can still run on it.
func Adopt(dataDir string, m *topology.Map, accept func(Standing) error) error {
	k := &marks{root: disk.Dir(dataDir)}
	lock, err := k.root.Lock()
	if err != nil {
		return err
	}
	standing, err := Inspect(dataDir, m)
	if err == nil {
		err = accept(standing)
	}
	if err == nil {
		err = k.markOwner(m)
	}
	return errors.Join(err, lock.Close())
}

// claim marks a usable directory, so that it stays so even if the node's map is lost.
func (k *marks) claim(m *topology.Map) error {
	if err := Check(string(k.root), m); err != nil {
		return err
	}
	return k.markOwner(m)
}

func (k *marks) markOwner(m *topology.Map) error {
	names, err := k.root.List()
	for _, name := range []string{ownerFile(m), servedFile()} {
		if err == nil && !slices.Contains(names, name) {
			err = k.create(name)
		}
	}
	return err
}
