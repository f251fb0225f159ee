package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rootfence/rootfence/internal/replica/recovery"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// entryVersion is the type of the entry that sets the version of all the entries after it.
// Raft stores and copies a type that it does not know like any other.
const entryVersion raftpb.EntryType = 64

// TooOldError reports that a cluster or its data uses rules that this program does not know.
type TooOldError struct {
	// Subject is what has the version, such as a group.
	Subject          string
	Version, Highest topology.Version
}

func (e *TooOldError) Error() string {
	return fmt.Sprintf("%s is at version %d, and this program knows versions up to %d; "+
		"run a newer rootfence on this node", e.Subject, e.Version, e.Highest)
}

// wantedVersion is the version that a leader raises its group to.
func (r *replica) wantedVersion() topology.Version {
	return min(r.node.Map().ClusterVersion(), r.node.config.HighestVersion)
}

// proposeVersion is called between two Roles. So a Role has one version for
// its whole life, and every entry that it proposes is applied at that version.
func (r *replica) proposeVersion() {
	entry := &raftpb.Entry{Type: entryVersion.Enum(), Data: codec.AppendNumbers(nil, uint64(r.wantedVersion()))}
	r.raft.propose(entry)
}

func (r *replica) applyVersion(e *raftpb.Entry) error {
	reader := &codec.Reader{Rest: e.Data}
	version := topology.Version(reader.Uvarint())
	if err := r.checkVersion(version); err != nil {
		return err
	}
	if reader.Failed || len(reader.Rest) > 0 {
		return r.unknownEntry(e)
	}
	r.version = max(r.version, version)
	r.logger.Info("the group's version rose", "version", r.version, "index", e.GetIndex())
	return nil
}

func (r *replica) checkVersion(version topology.Version) error {
	if highest := r.node.config.HighestVersion; version > highest {
		return &TooOldError{"group " + r.group().Name, version, highest}
	}
	return nil
}

func (r *replica) unknownEntry(e *raftpb.Entry) error {
	return fmt.Errorf("entry %d of group %s is of a kind that this program does not know; "+
		"run the program that wrote it",
		e.GetIndex(), r.group().Name)
}

// halt stops the node. Until it has stopped, this replica applies nothing more.
func (r *replica) halt(err error) {
	r.note(recovery.Halts)
	r.node.shell.Fail(err)
}
