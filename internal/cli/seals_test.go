package cli_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/reason"
)

func TestSealingCarriers(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Shards: 1, Colocate: true, ManifestLimit: 4}, aRootWithMoreJobsThanRoom)
}

func TestAnExportOfStopsThatASealHasSplit(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Shards: 1, Colocate: true, ManifestLimit: 4}, stopsThatASealHasSplit)
}

// Both stops have the middle carrier, which stays since it was rebound. Only the first has its sealed child.
func stopsThatASealHasSplit(s *shift) {
	root := s.labelled("team", "a=b")
	s.labelled("heir", "a=c")
	token := root
	for _, name := range []string{"top", "middle", "bottom"} {
		token = s.child(token, name)
		s.pay(token, name)
	}
	s.rebind("heir", "team/1/2")
	stop := func(carrier string) string {
		stopped, err := s.api.RevokeCarrier(s.Context(),
			&apiv1.RevokeCarrierRequest{Carrier: carrier, Reason: "it loops", WaitMs: new(uint32(60_000))})
		s.must(err)
		return stopped.Revocations[0].Root
	}
	narrow := stop("team/1/2")
	s.child(root, "one worker")
	s.child(root, "another") // Only the sealed child's place is left for it.
	wide := stop("team/1/1")
	for _, ids := range [][2]string{{narrow, wide}, {wide, narrow}} {
		rows := s.run("ledger", "export", ids[0], ids[1]).ends(0)
		for _, key := range []string{`"top"`, `"middle"`, `"bottom"`} {
			if n := strings.Count(rows, key); n != 1 {
				s.Fatalf("the export has the key %s %d times:\n%s", key, n, rows)
			}
		}
	}
}

func aRootWithMoreJobsThanRoom(s *shift) {
	root := s.labelled("team", "a=b")
	s.child(root, "looper")
	id := stopID.FindString(s.stop("team/1/1", "--out", "stop").ends(0))
	for i := range 10 {
		job := s.child(root, fmt.Sprint("job", i))
		s.pay(job, "invoice")
		s.run("finish", "--token", job).ends(0)
	}
	again := s.child(root, "job0")
	s.pay(again, "invoice")
	s.commits(again, "another invoice", reason.Revoked)
	s.stop("team/1/1").ends(0, id)
	got, err := s.api.GetRoot(s.Context(), &apiv1.RootEpoch{Root: "team"})
	if err != nil || len(got.StoppedCarriers) == 0 || got.StoppedCarriers[0] != "team/1/1" {
		s.Fatalf("the root has forgotten whom it stopped: %v (%v)", got, err)
	}

	s.run("root", "show", "team").ends(0, `sealed +\d+ more, which have ended`)

	s.run("revoke", "team", "--reason", "done", "--yes", "--out", "out").ends(0)
	s.write("rows", s.run("ledger", "export", "team").ends(0))
	file := s.files("out/*.dsse.json", 1)[0]
	s.verify(file, "--ledger", "rows").ends(0, `\d+ sealed.*; 10 effects`, "digests: 10\n")
	s.verify(file, "--seals", "out").ends(1, "fetch them all with")
	s.run("certificate", "team", "--seals", "--out", "seals").ends(0, "; 10 effects")
	s.verify(file, "--seals", "seals").ends(0, "settle every sealed carrier")
	seal := regexp.MustCompile(`seal-[0-9a-f]{12}`).FindString(s.verify(file).ends(0))
	s.run("certificate", seal).ends(0, "of carriers that had finished")

	// A seal has no digest of rows, so anybody could edit those that stand beside it.
	s.verify(s.files("seals/"+seal+"*.dsse.json", 1)[0], "--ledger", "rows").ends(1, "certificate of its root")
	s.run("bundle", "team", seal, "--out", "both.zip").ends(0, "; 10 effects", "digests: 10;")
	s.run("bundle", seal, "--out", "seal.zip").ends(0, "digests: 0;")
	s.verify("seal.zip").ends(3)
}
