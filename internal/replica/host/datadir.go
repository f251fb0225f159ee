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
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	logDir    = "log"
	storesDir = "stores"
)

// dataDir is a locked data directory.
type dataDir struct {
	lock      io.Closer
	log       disk.FS
	lastBatch lastBatch
	volume    store.Volume
}

// onLostLog deals with stores whose log is gone, or has lost its end. They lack all that followed their last
// checkpoints, and must never be opened: with only such stores, a group would forget what it confirmed.
type onLostLog func(root disk.Dir, suffix string) error

func openDataDir(path string, m *topology.Map, options store.Options, lost onLostLog) (*dataDir, error) {
	root, err := disk.MakeDir(path)
	if err != nil {
		return nil, err
	}
	d := &dataDir{}
	if d.lock, err = root.Lock(); err != nil {
		return nil, err
	}
	if err = claim(root, m); err == nil {
		err = d.ensureLog(root, lost)
	}
	if err != nil {
		return nil, errors.Join(err, d.close())
	}
	stores, err := disk.MakeDir(filepath.Join(path, storesDir))
	if err == nil {
		d.volume, err = store.OpenVolume(string(stores), options)
	}
	if err != nil {
		return nil, errors.Join(err, d.close())
	}
	return d, nil
}

func (d *dataDir) close() error { return errors.Join(d.lastBatch.close(), d.lock.Close()) }

// ensureLog creates the log before any store, so that stores without one are proof of a loss.
func (d *dataDir) ensureLog(root disk.Dir, lost onLostLog) (err error) {
	if d.log, err = disk.MakeDir(filepath.Join(string(root), logDir)); err != nil {
		return err
	}
	end, err := wal.End(d.log)
	if err != nil {
		return err
	}
	synced, known, err := readLastBatch(root)
	if err != nil {
		return err
	}
	emptied := !known && end.Used && end.Batch == 0
	if !end.Exists || end.Unreadable || end.Batch < synced || emptied {
		if err := d.replaceLog(root, lost); err != nil {
			return err
		}
		known = false
	}
	d.lastBatch, err = openLastBatch(root, known)
	return err
}

// replaceLog begins with the stores, so that a crash leaves none beside a log that looks whole.
func (d *dataDir) replaceLog(root disk.Dir, lost onLostLog) error {
	suffix := fmt.Sprint("-without-log-", time.Now().UnixNano())
	names, err := root.List()
	if err == nil && slices.Contains(names, storesDir) {
		err = lost(root, suffix)
	}
	if err == nil {
		err = wal.SetAside(d.log, suffix)
	}
	if err == nil {
		err = forgetLastBatch(root)
	}
	if err != nil {
		return err
	}
	return wal.Create(d.log)
}

// setStoresAside makes the disk an empty one, and keeps the stores in case they are the last copy of anything.
func setStoresAside(logger *slog.Logger) onLostLog {
	return func(root disk.Dir, suffix string) error {
		logger.Error("the log is gone, or has lost its end; setting the stores aside to copy everything from the "+
			"other members; delete them, and the files in log/ with the same ending, once the node is ready",
			"directory", filepath.Join(string(root), storesDir+suffix))
		return root.Rename(storesDir, storesDir+suffix)
	}
}

func refuseStores(root disk.Dir, _ string) error {
	return fmt.Errorf("%s has been used and has lost its log, and a group is bootstrapped only once; "+
		"just start the node", root)
}
