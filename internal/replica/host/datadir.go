package host

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/replica/disk"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/replica/wal"
)

const (
	logDir    = "log"
	storesDir = "stores"
)

// dataDir is a locked data directory.
type dataDir struct {
	lock   io.Closer
	log    disk.FS
	volume store.Volume
}

// onLostLog deals with stores whose log is gone. They lack all that followed their last checkpoints,
// and must never be opened: if every member had only such a store, the group would forget what it confirmed.
type onLostLog func(root disk.Dir) error

func openDataDir(path string, options store.Options, lost onLostLog) (*dataDir, error) {
	root, err := disk.MakeDir(path)
	if err != nil {
		return nil, err
	}
	d := &dataDir{}
	if d.lock, err = root.Lock(); err != nil {
		return nil, err
	}
	if d.log, err = ensureLog(root, lost); err != nil {
		return nil, errors.Join(err, d.lock.Close())
	}
	stores, err := disk.MakeDir(filepath.Join(path, storesDir))
	if err == nil {
		d.volume, err = store.OpenVolume(string(stores), options)
	}
	if err != nil {
		return nil, errors.Join(err, d.lock.Close())
	}
	return d, nil
}

// ensureLog creates the log before any store, so that stores without one are proof of a loss.
func ensureLog(root disk.Dir, lost onLostLog) (disk.FS, error) {
	log, err := disk.MakeDir(filepath.Join(string(root), logDir))
	if err != nil {
		return nil, err
	}
	if exists, err := wal.Exists(log); exists || err != nil {
		return log, err
	}
	names, err := root.List()
	if err == nil && slices.Contains(names, storesDir) {
		err = lost(root)
	}
	if err != nil {
		return nil, err
	}
	return log, wal.Create(log)
}

// setStoresAside makes the disk an empty one, and keeps the stores in case they are the last copy of anything.
func setStoresAside(logger *slog.Logger) onLostLog {
	return func(root disk.Dir) error {
		aside := fmt.Sprintf("%s-without-log-%d", storesDir, time.Now().UnixNano())
		logger.Error("the log is gone; setting the stores aside to copy everything from the other members; "+
			"delete them once the node is ready",
			"directory", filepath.Join(string(root), aside))
		return root.Rename(storesDir, aside)
	}
}

func refuseStores(root disk.Dir) error {
	return fmt.Errorf("%s has been used and has lost its log, and a group is bootstrapped only once; "+
		"just start the node", root)
}
