package admin_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

func TestAKilledProcessRejoinsWhileANodeIsDownAndItsBackupDoesNot(t *testing.T) {
	r := newRig(t, colocated(tickets))
	token, data, backup := r.carrier("r", "tickets"), filepath.Join(r.dir, "data", "authority-1"), t.TempDir()
	r.await("node safe-to-restart authority-2", "It is safe")
	r.must(r.Kill("authority-2"))
	// Each group that an effect needs commits something, so that the node surely has its keepsakes.
	r.run("key create auditor --role auditor")
	for _, root := range r.rootOfEachShard() {
		r.carrier(root, "tickets")
	}
	receipts := map[string]string{"first": r.commit(token, "first")}

	r.must(errors.Join(r.Kill("authority-1"), os.CopyFS(backup, os.DirFS(data)), r.Restart("authority-1")))
	receipts["second"] = r.commit(token, "second")

	r.must(errors.Join(r.Kill("authority-1"), os.RemoveAll(data), os.CopyFS(data, os.DirFS(backup))))
	r.must(r.Restart("authority-1"))
	r.await("status", "tickets.0 has no leader")
	r.await("status", "tickets.0 on authority-1 waits to hear from authority-2\n")

	r.must(r.Restart("authority-2"))
	r.certify("r")
	r.checkLedger("r", receipts)
}

func (r *rig) rootOfEachShard() map[topology.GroupID]string {
	m, roots := must.Get(topology.New(r.client.Map())), map[topology.GroupID]string{}
	for i := 0; len(roots) < len(m.Shards); i++ {
		root := fmt.Sprint("root-", i)
		roots[m.Shard(ident.SlotOf(root)).ID] = root
	}
	return roots
}
