package generations

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/objectstore"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

// unmounting loses its directory just before a write.
type unmounting struct {
	archive.Store
	dir string
}

func (u unmounting) Put(name string, data []byte) error {
	return errors.Join(os.Rename(u.dir, u.dir+".away"), u.Store.Put(name, data))
}

func TestAWriteBesideAnUnmountedArchiveFails(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "archive")
	store := must.Get(objectstore.Open(t.Context(), dir))
	node := &config.Node{Map: &topology.Map{Proto: &apiv1.ClusterMap{ClusterId: "ours"}}}
	keeper := &Keeper{node: node, folder: folder{store, 1}}
	must.Do(t, keeper.folder.claim(&Record{Version: recordVersion, Cluster: "ours"}))
	must.Do(t, claimed{store, keeper}.Put("pack", []byte("rows")))

	for when, store := range []archive.Store{unmounting{store, dir}, store} {
		err := claimed{store, keeper}.Put("pack", []byte("rows"))
		if !errors.Is(err, errUnclaimed) || archive.IsLoss(err) {
			t.Errorf("write %d got %v", when, err)
		}
	}
}

func TestOnlyAnotherClustersRecordStopsANode(t *testing.T) {
	m := &topology.Map{Proto: &apiv1.ClusterMap{ClusterId: "365951ab059116d5"}}
	for recorded, stops := range map[string]bool{"365953ab059116d5": false, "90c4e1f27b3a86d0": true} {
		store := must.Get(objectstore.Open(t.Context(), t.TempDir()))
		keeper := &Keeper{node: &config.Node{Map: m}, folder: folder{store, 1}, stopped: make(chan error, 1)}
		must.Do(t, keeper.folder.claim(&Record{Version: recordVersion, Cluster: recorded}))
		if keeper.checkOwner(m); (len(keeper.stopped) > 0) != stops {
			t.Errorf("%s: stopping is %v", recorded, !stops)
		}
		if (claimed{store, keeper}).Put("pack", []byte("rows")) == nil {
			t.Errorf("%s: the node has written to a folder that may not be its own", recorded)
		}
	}
}
