package cli_test

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/reason"
)

func TestSealingCarriers(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Shards: 1, Colocate: true, ManifestLimit: 4}, aRootWithMoreJobsThanRoom)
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

	s.run("revoke", "team", "--reason", "done", "--yes", "--out", "out").ends(0)
	s.write("rows", s.run("ledger", "export", "team").ends(0))
	file := s.files("out/*.dsse.json", 1)[0]
	s.verify(file, "--ledger", "rows").ends(0, `\d+ sealed.*; 10 effects`, "digests: 10\n")
	s.verify(file, "--seals", "out").ends(1, "fetch them all with")
	s.run("certificate", "team", "--seals", "--out", "seals").ends(0)
	s.verify(file, "--seals", "seals").ends(0, "settle every sealed carrier")
	seal := regexp.MustCompile(`seal-[0-9a-f]{12}`).FindString(s.verify(file).ends(0))
	s.run("certificate", seal).ends(0, "of carriers that had finished")
	s.run("bundle", "team", seal, "--out", "both.zip").ends(0)
	s.run("bundle", seal, "--out", "seal.zip").ends(0)
}
