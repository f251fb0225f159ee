package host

import (
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const measureEvery = 5 * time.Second

// StoreBytes returns the size that a log's stores had a few seconds ago. It never waits for the disk.
func (h *Host) StoreBytes(log topology.GroupID) int64 { return (*h.storeBytes.Load())[log] }

func (h *Host) watchStores(dataDir string) {
	stores := os.DirFS(filepath.Join(dataDir, storesDir))
	h.storeBytes.Store(new(measureStores(stores)))
	h.shell.Background(func() {
		for pause.For(h.shell.stopped, measureEvery) {
			h.storeBytes.Store(new(measureStores(stores)))
		}
	})
}

// measureStores passes over errors, since compactions delete files meanwhile.
func measureStores(stores fs.FS) map[topology.GroupID]int64 {
	sizes := map[topology.GroupID]int64{}
	paths, _ := fs.Glob(stores, "*/*")
	for _, path := range paths {
		if info, err := fs.Stat(stores, path); err == nil {
			sizes[replica.GroupOfStore(path)] += info.Size()
		}
	}
	return sizes
}
