package cli_test

import (
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
)

func TestListsAndLabelsAfterARevoke(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Colocate: true, Shards: 2}, reauthorizingMany, amendingByLabel, amendingRows,
		aCarrierInPlaceOfARoot, theStatesThatAListPrints, aCarrierThatTwoRootsShare, pagesOfIncidents)
}

func reauthorizingMany(s *shift) {
	for _, root := range []string{"back-1", "back-2", "back-3"} {
		s.labelled(root, "fleet=back")
	}
	s.run("root", "finish", "--token", s.labelled("done", "fleet=back")).ends(0)
	s.run("revoke", "back-1", "back-2", "--reason", "false alarm", "--yes", "--out", "out").ends(0)
	reauthorize := func(args ...string) *job { return s.run(append([]string{"root", "reauthorize"}, args...)...) }

	reauthorize("back-1", "back-3", "--yes").ends(1, "back-3/1", "nothing was reauthorized")
	reauthorize("--label", "fleet=back").ends(1, "nothing was changed")
	if listed := reauthorize("--label", "fleet=back", "--dry-run").ends(0); strings.Count(listed, "\n") != 2 {
		s.Fatalf("it would take:\n%s", listed)
	}
	s.are("acknowledged", "back-1", "back-2")
	tokens := reauthorize("--label", "fleet=back", "--yes").ends(0, `back-1 +2 +rft1_`, `back-2 +2 +rft1_`)
	s.are("live", "back-1", "back-2")
	s.are("acknowledged", "done")
	if again := reauthorize("--from", "out", "--yes").ends(0); again != tokens {
		s.Fatalf("the same epochs gave %s, and then %s", tokens, again)
	}
	s.run("spawn", "c", "--service", "crm", "--token", tokens[strings.LastIndex(tokens, "rft1_"):]).ends(0)

	s.run("revoke", "back-1", "--reason", "it was this one", "--yes").ends(0)
	reauthorize("--from", "out", "--yes").ends(1, "back-1/1: REVOKED", `back-2 +2 +rft1_`)
	s.are("acknowledged", "back-1")
}

// lose makes a root with effects at crm whose outcome is unknown, and one that is committed.
func (s *shift) lose(root, label string, keys ...string) {
	s.Helper()
	token := s.run("spawn", "writer", "--service", "crm", "--token", s.labelled(root, label)).ends(0)
	s.run("permit", "settle", s.admit(token, "sure").Permit, "--outcome", "committed", "--as-holder").ends(0)
	for _, key := range keys {
		s.run("permit", "settle", s.admit(token, key).Permit, "--outcome", "unknown", "--upstream-finished",
			"--as-holder").ends(0)
	}
	s.run("revoke", root, "--reason", "outage", "--yes").ends(0)
}

func (s *shift) amend(outcome string, args ...string) *job {
	s.Helper()
	return s.run(append([]string{"permit", "amend", "--outcome", outcome, "--note", "from the log"}, args...)...)
}

func amendingByLabel(s *shift) {
	s.lose("lost-1", "fleet=lost", "a", "b")
	s.lose("lost-2", "fleet=lost", "a")
	s.lose("other", "fleet=other", "a")
	s.amend("failed", "--label", "fleet=lost").ends(1, "lost-2/1/1", "nothing was changed")
	s.amend("failed", "--label", "fleet=lost", "--service", "payments", "--yes").ends(1, "nothing was amended")
	s.amend("failed", "--label", "fleet=lost", "--external-ref", "x", "--yes").ends(1, "one effect")
	s.amend("committed", "crm", "lost-1/1/1", "a").ends(0)
	s.amend("failed", "crm", "lost-1/1/1", "a").ends(1, "to committed already")
	s.amend("failed", "--label", "fleet=lost", "--yes").ends(0, `lost-1/1/1 +b +- +failed`, `lost-2/1/1 +a +- +failed`)
	s.amend("failed", "--label", "fleet=lost", "--yes").ends(1, "nothing was amended")
	s.run("certificate", "lost-1").ends(0, "quiescent")
	s.run("certificate", "lost-2").ends(0, "quiescent")
	s.run("certificate", "other").ends(3, "indeterminate")
	s.amend("failed", "other", "--yes").ends(0)
	s.run("certificate", "other").ends(0, "quiescent")
}

func amendingRows(s *shift) {
	s.lose("picked", "fleet=picked", "=first", "second", "third")
	without := func(text string, keys ...string) (kept string) {
		for line := range strings.Lines(text + "\n") {
			if !strings.Contains(line, keys[0]) && !strings.Contains(line, keys[1]) {
				kept += line
			}
		}
		return kept
	}
	sheet := without(s.run("ledger", "export", "picked", "--csv").ends(0), "second", "third")
	s.write("wrong.csv", strings.Replace(sheet, "first", "frist", 1))
	s.amend("failed", "--from", "wrong.csv", "--yes").ends(1, "line 3: .*frist", "nothing was amended")
	s.write("edited.csv", strings.Replace(sheet, "unknown", "committed", 1))
	s.amend("failed", "--from", "edited.csv", "--yes").ends(1, "one list for each outcome")
	s.write("keys.csv", "root,key\npicked,second\n")
	s.amend("failed", "--from", "keys.csv", "--yes").ends(1, "needs the columns")

	s.write("rows.csv", "\ufeff"+strings.ReplaceAll(strings.ReplaceAll(sheet, ",", ";"), "\n", "\r\n"))
	s.write("rows.jsonl", without(s.run("ledger", "export", "picked").ends(0), "first", "third"))
	s.write("typed.csv", "Service,Carrier,Key\ncrm, picked/1/1, third\n")
	for _, step := range [][3]string{
		{"rows.csv", "=first", "failed"}, {"rows.jsonl", "second", "committed"}, {"typed.csv", "third", "failed"},
	} {
		var amended struct{ Key, Outcome string }
		s.decode(s.amend(step[2], "--from", step[0], "--yes", "--json").ends(0), &amended)
		if amended.Key != step[1] || amended.Outcome != step[2] {
			s.Fatalf("%s amended %v", step[0], amended)
		}
	}
}

func aCarrierInPlaceOfARoot(s *shift) {
	s.roots("team/run")
	s.write("list", "team/run/1/1\n")
	for _, args := range [][]string{
		{"revoke", "team/run/1/1"}, {"suspend", "team/run/1/1"}, {"revoke", "--from", "list"},
	} {
		s.run(append(args, "--reason", "x")...).ends(1, `id of a carrier.*epoch 1 of the root "team/run"`)
	}
	s.run("revoke", "team/run/1", "--reason", "x").ends(1, `for an epoch of "team/run", give that id with --epoch 1`)
	s.run("revoke", "nobody/1/1", "--reason", "x").ends(1, `no root "nobody/1/1"; check its spelling`)
	s.are("live", "team/run")
}

func theStatesThatAListPrints(s *shift) {
	s.permit("state-paused")
	s.roots("state-running")
	s.run("root", "create", "state-mortal", "--service", "crm", "--ttl", "1h").ends(0)
	s.run("suspend", "state-paused", "--reason", "x", "--wait", "1ms").ends(3)
	for states, want := range map[string]int{
		"suspended": 1, "expiring": 1, "suspended, expiring": 2, "live": 3, "unconfirmed": 0,
	} {
		listed := s.run("root", "list", "--contains", "state-", "--state", states).ends(0)
		if strings.Count(listed, "\n") != want {
			s.Fatalf("%s lists:\n%s", states, listed)
		}
	}
	// A table that was pasted from a chat has non-breaking spaces.
	s.write("pasted", strings.ReplaceAll(s.run("root", "list", "--contains", "state-").ends(0)+"\n", " ", "\u00a0"))
	s.run("revoke", "--from", "pasted", "--dry-run").ends(0, "3 roots")
	localtest.Eventually(s, func() error {
		list := s.run("root", "list", "--state", "suspended")
		list.ends(0)
		return list.lacks("state-paused .* suspended .*1 call that may still land")
	})
}

func aCarrierThatTwoRootsShare(s *shift) {
	s.roots("pair-1", "pair-2")
	s.rebind("pair-2", "pair-1/1/1")
	s.run("revoke", "pair-1", "pair-2", "--dry-run").ends(0, "with 2 carriers", "\n1 shared carrier will")
	s.run("root", "activity", "pair-1").ends(0, "Not shown: the calls of 1 shared carrier")
}

func pagesOfIncidents(s *shift) {
	revoke := func(root, why string) {
		s.roots(root)
		_, err := s.api.Revoke(s.Context(), &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{{Root: root}}, Reason: why})
		s.must(err)
	}
	for _, n := range numbered(7) {
		revoke("long-"+n, "paged: the long one")
		revoke("short-"+n, "paged: "+n)
	}
	sizes := map[string]uint32{}
	for request := (&apiv1.ListIncidentsRequest{Contains: "paged", Limit: 2}); ; {
		page, err := s.api.ListIncidents(s.Context(), request)
		s.must(err)
		for _, incident := range page.Incidents {
			if sizes[incident.Reason] > 0 {
				s.Fatalf("%q is on two pages", incident.Reason)
			}
			sizes[incident.Reason] = incident.Roots
		}
		if request.PageToken = page.NextPageToken; !page.More {
			break
		}
	}
	if len(sizes) != 8 || sizes["paged: the long one"] != 7 {
		s.Fatalf("the pages have %v", sizes)
	}
	s.run("root", "reauthorize", "long-5", "--after-epoch", "1").ends(0)
	for _, text := range []string{"long-5", "long-5/1"} {
		s.run("incident", "list", "--contains", text).ends(0, "7 +paged: the long one")
	}
	root, err := s.api.GetRoot(s.Context(), &apiv1.RootEpoch{Root: "long-6"})
	s.must(err)
	s.run("incident", "show", root.IncidentId).ends(0, "7 of 7 acknowledged")
}

func TestAProxyThatRefusesTheClusterIsNamed(t *testing.T) {
	t.Parallel()
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusForbidden)
	}))
	defer proxy.Close()
	// The name is never looked up: only the proxy is dialed. A loopback address would go round it.
	command := exec.CommandContext(t.Context(), localtest.Binary(t),
		"status", "--cluster", "https://fence.invalid:7000")
	address := proxy.Listener.Addr().String()
	command.Env = []string{"HTTPS_PROXY=http://ada:secret@" + address}
	output, _ := command.CombinedOutput()
	if text := string(output); !strings.Contains(text, "HTTPS_PROXY sends the connection through "+address) ||
		!strings.Contains(text, "add fence.invalid to NO_PROXY") || strings.Contains(text, "secret") {
		t.Errorf("it says: %s", text)
	}
}
