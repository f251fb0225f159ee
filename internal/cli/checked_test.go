package cli_test

import (
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local"
)

func TestCommandsReportOnlyWhatTheyHaveChecked(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Shards: 1, Colocate: true},
		aTableWithASpaceInAnID, aPendingStopAmongRoots, aStopUnderARevokedRoot, flagsThatAreGivenTwice)
}

func aTableWithASpaceInAnID(s *shift) {
	s.labelled("spaced ", "table=listed")
	s.labelled("spaced", "table=other")
	s.write("table", s.run("root", "list", "--label", "table=listed").ends(0)+"\n")
	s.run("revoke", "--from", "table", "--reason", "listed", "--yes").ends(0)
	s.are("live", "spaced")
	s.are("acknowledged", "spaced ")
	s.run("top", "--root", "spaced").ends(0)
	s.run("top", "--root", "spaced/1").ends(1, "there is no root")
}

func aPendingStopAmongRoots(s *shift) {
	s.admit(s.child(s.labelled("waiting", "a=b"), "caller"), "k")
	s.labelled("ended", "a=b")
	s.labelled("paused", "a=b")
	s.run("revoke", "ended", "--reason", "over", "--yes", "--out", "mixed").ends(0)
	id := stopID.FindString(s.stop("waiting/1/1", "--wait", "0s", "--out", "mixed").ends(3))
	s.run("revocation", "--from", "mixed").ends(3, id)
	s.run("incident", "show", s.incidentID("it loops")).ends(3)
	s.run("incident", "show", s.incidentID("it loops"), "--json").ends(3)
	s.run("suspend", id, "paused", "--reason", "a look").ends(3, "paused/1 is suspended")
	s.run("resume", id, "paused").ends(0, "paused/1 is live")
}

func aStopUnderARevokedRoot(s *shift) {
	s.child(s.labelled("banned", "a=c"), "mover")
	s.labelled("refuge", "a=c")
	s.labelled("restarted", "a=c")
	s.rebind("refuge", "banned/1/1")
	s.run("revoke", "banned", "--reason", "for good", "--yes").ends(0)
	s.stop("banned/1/1", "--reason", "a slip", "--out", "slip").ends(0)
	s.run("revoke", "restarted", "--reason", "a slip", "--yes", "--out", "slip").ends(0)
	grants := s.run("root", "reauthorize", "--from", "slip", "--yes").ends(0, "restarted")
	if strings.Contains(grants, "banned") {
		s.Fatalf("a root that the directory did not revoke was started again:\n%s", grants)
	}
}

func flagsThatAreGivenTwice(s *shift) {
	s.run("audit", "--action", "revoke", "--action", "create-key").ends(1, "give it once")
	s.run("revocation", "any", "--epoch", "1", "--epoch", "2").ends(1, "give it once")
	s.run("identity", "trust", "staff", "--claim", "groups=a", "--claim", "groups=b").ends(1, "only once")
}

func TestAResumeSaysThatItsRootsServiceIsSuspended(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Shards: 1, Colocate: true}, func(s *shift) {
		for _, service := range []string{"payments", "crm"} {
			s.run("root", "create", "at-"+service, "--service", service).ends(0)
		}
		s.run("suspend", "at-payments", "at-crm", "--reason", "a look").ends(0)
		s.run("suspend", "--service", "payments", "--reason", "double charges").ends(0)
		s.run("resume", "at-crm").ends(0)
		s.run("resume", "at-payments").ends(3, "stands at payments")
	})
}
