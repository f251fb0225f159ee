package admin_test

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
)

func TestStatusNamesASlowDiskAndStillSucceeds(t *testing.T) {
	binary := localtest.Binary(t, "-tags=faults")
	r := newRig(t, local.Spec{Services: []local.Service{tickets}, Colocate: true, Binary: binary})
	token, nodes := localtest.Carrier(t, r.client, "run", "tickets"), r.File.Processes()
	for _, n := range nodes { // Leaders would leave a single slow disk.
		r.must(os.WriteFile(filepath.Join(n.DataDir, "faults.json"), []byte(`{"slow_disk_ms": 60}`), 0o600))
	}
	verdict := regexp.MustCompile(`has the least room(?s:.*)is healthy, but slow:\n  - the disk of node `)
	localtest.Eventually(t, func() error {
		var err error
		for range 10 {
			effect := &apiv1.CommitRequest{Token: token, Key: rand.Text(), Payload: []byte("hello")}
			_, err = r.client.Commit(r.ctx(), "tickets", effect)
		}
		if stdout, _, code := r.try("status"); code != 0 || !verdict.MatchString(stdout) {
			return fmt.Errorf("status exited %d (%w):\n%s", code, err, stdout)
		}
		return nil
	})
}

func TestAFinishedRevokeSaysWhatItWaitedFor(t *testing.T) {
	r := newRig(t, local.Spec{Services: []local.Service{local.StandIn("crm")}, Colocate: true})
	crm, digest := r.client.Sink("crm", client.Options{}), sha256.Sum256(nil)
	timed := regexp.MustCompile(`open permits settle +crm.0 +\d{3,}\.\d`)
	// An election, or a stall of the machine, leaves a revoke without its timing.
	localtest.Eventually(t, func() error {
		root := "run-" + rand.Text()
		admitted, err := crm.Admit(r.ctx(), &apiv1.AdmitRequest{
			Token: localtest.Carrier(t, r.client, root, "crm"), Key: "k", Holder: "h", PayloadDigest: digest[:],
		})
		if err != nil {
			return err
		}
		said := make(chan string, 1)
		go func() {
			_, stderr, _ := r.try("revoke " + root + " --yes --reason test --out " + filepath.Join(r.dir, root))
			said <- stderr
		}()
		r.await("revocation "+root, "fenced")
		time.Sleep(400 * time.Millisecond)
		_, err = crm.Settle(r.ctx(), &apiv1.SettleRequest{Permit: admitted.Permit, Outcome: "committed"})
		note := <-said
		table, _, _ := r.try("revocation --timing " + root)
		if !strings.Contains(note, "ms, at crm.0: open permits settle.") || !timed.MatchString(table) {
			return fmt.Errorf("revoke said (%w):\n%s\nand revocation:\n%s", err, note, table)
		}
		t.Log(note, table, r.run("revocation --timing --json "+root))
		return nil
	})
}
