package node

import (
	"errors"
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// minOpenFiles is the least limit at which a node starts.
	minOpenFiles = 1024
	// filesPerStore is what a store holds open besides its cached tables: a lock, a manifest, directories, and
	// the files that it is writing. A snapshot on its way is a second store.
	filesPerStore = 12
	// filesPerPeer is a connection each way on every lane.
	filesPerPeer  = 2 * replica.Lanes
	maxTables     = 1 << 16
	maxHandshakes = 512
	maxOperators  = 1024
	raiseLimit    = "raise it with `ulimit -n`, or LimitNOFILE under systemd, and start the node again"
)

// fileBudget shares out the limit on open files. What the groups and peers always need gets at most a quarter of it.
// Clients' connections get a quarter, which leaves as much for the upstream connections that they may cause.
type fileBudget struct {
	// tables are the stores' cached files, and handshakes the connections to the peer port that have proved nothing.
	tables, handshakes int
	// operators are the connections to the operator port.
	operators int
}

// budgetOpenFiles returns an error if the limit is too low to run.
func budgetOpenFiles(c *config.Node, m *topology.Map) (fileBudget, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return fileBudget{}, err
	}
	fixed := filesPerStore*len(c.Groups(m)) + filesPerPeer*len(m.Proto.Nodes)
	if needed := uint64(max(minOpenFiles, 4*fixed)); limit.Cur < needed {
		return fileBudget{}, fmt.Errorf("this node needs a limit of at least %d open files, and has %d; %s",
			needed, limit.Cur, raiseLimit)
	}
	return fileBudget{
		tables: int(min(limit.Cur/8, maxTables)), handshakes: int(min(limit.Cur/16, maxHandshakes)),
		operators: int(min(limit.Cur/16, maxOperators)),
	}, nil
}

// growFileTable has the kernel make room for many open files now. Otherwise Linux doubles the table as connections
// arrive, and each time no thread can open a file or accept an operator for tens of milliseconds.
func growFileTable() {
	const mostFiles = 1 << 16
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	// Go keeps the standard descriptors open. If this fails, the table still grows later.
	if last, err := unix.FcntlInt(0, unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, mostFiles))-1); err == nil {
		_ = unix.Close(last)
	}
}

// explainFailure adds the next step to the error that stopped the replicas.
func explainFailure(err error, dataDir string) error {
	_, foreign := errors.AsType[*replica.ForeignError](err)
	_, forked := errors.AsType[*replica.ForkedError](err)
	if _, tooOld := errors.AsType[*replica.TooOldError](err); tooOld || forked || foreign {
		return err
	}
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		return fmt.Errorf("the node has reached the limit on open files, and its disk is unharmed: %w; %s",
			err, raiseLimit)
	}
	return fmt.Errorf("the node cannot go on: %w; repair the disk of %s, and start the node again", err, dataDir)
}
