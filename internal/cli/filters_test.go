package cli_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
)

func TestNothingIsNotSaidOfSomething(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Colocate: true}, misspeltFilters, anotherIssuersRoots, aResumeOfAReplacedSuspension,
		aPreviewWithAnUnsetVariable)
}

func misspeltFilters(s *shift) {
	revoker := s.run("key", "create", "on-call", "--role", "revoker").ends(0)
	s.labelled("run", "team=Billing")
	s.run("audit", "--action", "revoked").ends(1, `no action "revoked"`, "revoke-key")
	s.run("audit", "--actor", "oncall", "--json").ends(1, `no key has ever had the name "oncall"`)
	s.run("root", "list", "--issuer", "Operator").ends(1, `no key has ever had the name "Operator"`)
	s.run("root", "list", "--issuer", "Operator", "--key", revoker).ends(0, "Check the spelling")
	s.run("root", "list", "--label", "team=billing").ends(0, "run/1 has similar labels")
	s.run("root", "list", "--state", "").ends(1, "--state is empty")
	s.run("permit", "list", "--root", "Run").ends(1, `no root "Run"`)
	s.run("permit", "amend", "run", "--service", "crm,CRM", "--outcome", "failed", "--note", "x", "--yes").
		ends(1, `no service "CRM"`)
	s.run("incident", "list", "--since", "1h", "--until", "2h").ends(1, "is not before --until")
	for _, nothing := range []string{
		"audit --action abandon", "audit --actor on-call", "audit --actor (expiry)", "root list --issuer on-call",
		"permit list --root run",
	} {
		if j := s.run(append(strings.Fields(nothing), "--json")...); j.ends(0)+j.stderr.String() != "" {
			s.Errorf("%s prints %s%s", nothing, &j.stdout, &j.stderr)
		}
	}
}

func anotherIssuersRoots(s *shift) {
	issuer := s.run("key", "create", "ci", "--role", "issuer").ends(0)
	limited := s.run("key", "create", "limited", "--role", "revoker:ci,auditor").ends(0)
	blind := s.run("key", "create", "blind", "--role", "revoker:ci").ends(0)
	s.labelled("theirs", "proj=h")
	stop := func(key string, command ...string) *job {
		return s.run(append(command, "--label", "proj=h", "--reason", "x", "--key", key)...)
	}
	const leftOut = "may not stop 1 that match"
	stop(limited, "revoke", "--yes").ends(1, leftOut)
	stop(limited, "suspend").ends(1, leftOut)
	s.run("root", "create", "ours", "--service", "payments", "--label", "proj=h", "--key", issuer).ends(0)
	if j := stop(blind, "suspend"); j.ends(0, "1 of 1 suspended") != "" && j.lacks("may not stop") == nil {
		s.Error("a key that is no auditor has learnt of another issuer's root")
	}
	stop(limited, "suspend").ends(0, "1 of 1 suspended", leftOut)
	stop(limited, "revoke", "--dry-run").ends(0, leftOut)
	stop(limited, "revoke", "--yes").ends(0, "1 of 1 acknowledged", leftOut)
	s.are("live", "theirs")
}

func aResumeOfAReplacedSuspension(s *shift) {
	s.roots("twice")
	resume := func(number int) *job { return s.run("resume", "twice", "--suspension", fmt.Sprint(number)) }
	s.run("suspend", "twice", "--reason", "first").ends(0)
	s.run("suspend", "twice", "--reason", "second").ends(0)
	resume(1).ends(1, "INVALID")
	resume(2).ends(0)
	s.run("suspend", "twice", "--reason", "third").ends(0)
	resume(1).ends(1, "INVALID")
	resume(2).ends(1, "OVERRULED")
}

func aPreviewWithAnUnsetVariable(s *shift) {
	s.roots("previewed")
	s.run("revoke", "previewed", "--yes", "--reason", "--dry-run").ends(1, "--reason has no value before --dry-run")
	s.are("live", "previewed")
}

func TestAResumeOfAnArchivedRootSaysWhetherOneEndedItsSuspension(t *testing.T) {
	spec := payments()
	spec.ArchiveAfter = 100 * time.Millisecond
	s := startSite(t, spec)
	s.Root("run", 1, "payments")
	s.exits(0, "suspend run --reason replaced")
	s.exits(0, "suspend run --reason resumed")
	s.exits(0, "resume run")
	s.exits(0, "suspend run --reason overtaken")
	s.Acknowledge("run")
	s.awaitLeft("run")
	for number, want := range map[uint32]reason.Reason{
		1: reason.Revoked, 2: reason.Overruled, 3: reason.Revoked, 4: reason.Revoked,
	} {
		request := &apiv1.ResumeRequest{Roots: fleet.Revocation("run").Roots, Suspension: number}
		if _, err := s.Client.Resume(s.Ctx, request); reason.Of(err) != want {
			t.Errorf("suspension %d: got %v, want %s", number, err, string(want))
		}
	}
}
