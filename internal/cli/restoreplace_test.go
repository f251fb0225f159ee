package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestARestoreSaysWhetherItTookTheArchiveOver(t *testing.T) {
	s := startSite(t, payments())
	s.awaitPoint()
	if said := s.exits(0, "archive set archive/ --dir "+s.spec.Dir); strings.Contains(said, "Keep") {
		t.Errorf("it moves to the same place: %s", said)
	}
	s.copyArchive("moved")
	s.Must(s.Cluster.Stop())
	s.exits(0, "archive set moved --dir "+s.spec.Dir)
	s.Must(os.RemoveAll(s.archive))
	restore := func(status int, out, place, text string) {
		s.Must(os.WriteFile(filepath.Join(s.d.dir, "next.json"), fmt.Appendf(nil,
			`{"version": 1, "dataDir": "data", "colocate": true, "machines": [{"host": "127.0.0.1"}],
			"services": [{"name": "payments", "handler": "payments"}], "archive": {"location": %q}}`,
			s.d.dir+"/"+place), 0o600))
		s.exits(status, "init next.json --restore-from moved --trust trust.json --older-point --out "+out, text)
	}
	restore(1, "refused", "archive", "from which the cluster has moved")
	restore(0, "rehearsal", "copy", "moved was NOT taken over")
	restore(0, "next", "moved/", "moved was taken over. Old nodes stop only if it is still their archive")
}
