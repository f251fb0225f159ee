package generations

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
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
	node := ourNode()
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

func ourNode() *config.Node {
	return &config.Node{
		Map:  &topology.Map{Proto: &apiv1.ClusterMap{ClusterId: "ours"}},
		Keys: &config.Keys{Trust: &certificate.Trust{Cluster: "ours"}},
	}
}

// The cluster that a signed restore point confirms is in the tests of the commands.
func TestARecordAloneStopsNoNodeAndLetsNoneWrite(t *testing.T) {
	for _, recorded := range []string{"ourz", "90c4e1f27b3a86d0"} {
		store := must.Get(objectstore.Open(t.Context(), t.TempDir()))
		keeper := &Keeper{node: ourNode(), folder: folder{store, 1}, stopped: make(chan error, 1)}
		must.Do(t, keeper.folder.claim(&Record{Version: recordVersion, Cluster: recorded}))
		if keeper.checkOwner(keeper.node.Map); len(keeper.stopped) > 0 {
			t.Errorf("%s: the node is stopped", recorded)
		}
		if (claimed{store, keeper}).Put("pack", []byte("rows")) == nil {
			t.Errorf("%s: the node has written to a folder that may not be its own", recorded)
		}
	}
}

func TestAReplacedClusterGetsNoListingThatWouldClearIt(t *testing.T) {
	store := must.Get(objectstore.Open(t.Context(), t.TempDir()))
	keeper := &Keeper{node: ourNode(), folder: folder{store, 1}, stopped: make(chan error, 1)}
	must.Do(t, keeper.folder.claim(&Record{Version: recordVersion, Cluster: "ours"}))
	must.Get(claimed{store, keeper}.List("generation-1"))
	must.Do(t, folder{store, 2}.claim(&Record{Version: recordVersion, Cluster: "next", From: &Origin{Cluster: "ours"}}))
	if _, err := (claimed{store, keeper}).List("generation-1"); err == nil || len(keeper.stopped) == 0 {
		t.Errorf("the listing got %v", err)
	}
}

type busyOnce struct {
	archive.Store
	asked bool
}

func (b *busyOnce) List(folder string) ([]string, error) {
	if !b.asked {
		b.asked = true
		return nil, errors.New("the store is busy")
	}
	return b.Store.List(folder)
}

func TestARehearsalCopiesNothingToAPlaceThatItCannotList(t *testing.T) {
	from, to := t.TempDir(), t.TempDir()
	must.Do(t, folder{must.Get(objectstore.Open(t.Context(), from)), 1}.claim(&Record{Version: recordVersion}))
	busy := &busyOnce{Store: must.Get(objectstore.Open(t.Context(), to))}
	if err := copyArchive(t.Context(), from, busy); err == nil || len(must.Get(os.ReadDir(to))) > 0 {
		t.Errorf("the copy got %v", err)
	}
}

func TestTheEmptyFolderOfAFailedClaimIsNoGeneration(t *testing.T) {
	dir := t.TempDir()
	store := must.Get(objectstore.Open(t.Context(), dir))
	must.Do(t, folder{store, 1}.claim(&Record{Version: recordVersion}))
	must.Do(t, os.Mkdir(filepath.Join(dir, "generation-2"), 0o700))
	if got := must.Get(newestGeneration(store)); got != 1 {
		t.Errorf("the newest is %d", got)
	}
}
