package cli_test

import (
	"archive/zip"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/guides"
)

func TestTheExampleOfTheConcepts(t *testing.T) { guides.Run(t, "docs/concepts.md") }

func TestIncidentGuide(t *testing.T) { guides.Run(t, "docs/incident.md") }

func TestCommandsCoverTheAPI(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Colocate: true}, aRootsLife, anExternalEffect, evidenceForAnAuditor, completion)
}

func aRootsLife(s *shift) {
	root := s.run("root", "create", "life", "--service", "payments,crm", "--label", "team=a,b").ends(0)
	s.run("root", "create", "heir", "--service", "payments,crm").ends(0)
	parent := s.run("spawn", "planner", "--service", "payments,crm", "--token", root).ends(0)
	children := strings.Fields(
		s.run("spawn", "payer", "survivor", "--kind", "job", "--service", "payments", "--token", parent).ends(0))
	narrowed := s.run("token", "narrow", "--service", "crm", "--token", parent).ends(0)
	commit := func(token, key, payload string) *job {
		return s.start(strings.NewReader(payload), "commit", "payments", key, "--payload-file", "-", "--token", token)
	}
	const deposit = `{"to":"alice","cents":500}`
	commit(narrowed, "k", deposit).ends(1, "FORBIDDEN")
	commit("", "k", deposit).ends(1, "token is missing")
	commit(children[0], "k", deposit).ends(0, "outcome +committed", "result .*500")
	commit(children[0], "k", deposit).ends(0, "replayed +yes")
	commit(children[0], "k", "{}").ends(1, "KEY_REUSED")
	commit(children[0], "overdraft", `{"from":"alice","cents":501}`).ends(3, "outcome +declined")
	commit(children[0], "large", strings.Repeat("x", 2<<20)).ends(1, "TOO_LARGE")

	s.run("rebind", "life/1/3", "--to-root", "heir", "--to-epoch", "1").ends(0, "life/1/3 is rebound to heir/1")
	s.run("root", "tree", "life").ends(0,
		`\nplanner +life/1/1 +task.*\n  payer +life/1/2 +job.*\n  survivor +life/1/3 +job +payments +yes`)
	s.run("root", "tree", "heir").ends(0, `\nsurvivor +life/1/3`)
	s.run("certificate", "life").ends(1, "live root has no certificate")
	s.run("revoke", "--issuer", "operator", "--label", "team=a,b", "--reason", "done", "--yes", "--out", "out").ends(0,
		"look at life/1 .*1 rebound")
	commit(children[0], "late", deposit).ends(1, "REVOKED")
	commit(children[1], "late", deposit).ends(0, "root +heir")

	s.run("root", "reauthorize", "life", "--after-epoch", "1", "--json").ends(0, `"epoch":2`)
	s.run("root", "list", "--contains", "lif").ends(0,
		`life +1 +acknowledged +3 .*team=a,b +1 rebound carrier\nlife +2 +live +0`)
	s.run("root", "show", "life", "--epoch", "1").ends(0, "revoked .* by operator", "reason +done")
	s.run("revocation", "life").ends(3, "live")
	s.run("certificate", "life", "--epoch", "1").ends(0, "payer .*accepted-before-cut, 1 effect")
	s.run("certificate", "--label", "team=a,b", "--out", "again").ends(0, "1 final certificate")
	name := filepath.Base(s.files("again/*", 1)[0])
	envelope := s.run("certificate", "life", "--epoch", "1", "--json").ends(0)
	if envelope != s.read("out/"+name) || envelope != s.read("again/"+name) {
		s.Fatal("the three commands give different bytes for one certificate")
	}
}

func anExternalEffect(s *shift) {
	token := localtest.Carrier(s, s.api, "external", "crm")
	admit := func(key, holder string, more ...string) *job {
		return s.run(
			append([]string{"permit", "admit", "crm", key, "--payload", "x", "--holder", holder, "--token", token},
				more...)...)
	}
	permit := admit("k", "first", "--operation", "update").ends(0)
	var open struct{ Permit, Operation string }
	s.decode(s.run("permit", "list", "--service", "crm", "--json").ends(0), &open)
	if open.Permit != permit || open.Operation != "update" {
		s.Fatalf("the open permit is %v, want %s", open, permit)
	}
	s.run("permit", "check", permit).ends(0, "Proceed")
	s.run("permit", "settle", permit, "--outcome", "unknown", "--as-holder").ends(1, "INVALID")
	s.run("permit", "settle", permit, "--outcome", "committed", "--as-holder", "--external-ref", "crm-7").ends(0,
		"reference +crm-7")
	s.run("permit", "settle", permit, "--outcome", "failed", "--as-holder").ends(3, "outcome +committed")
	admit("k", "second").ends(3, "replayed +yes")

	permit = admit("other", "third").ends(0)
	admit("other", "third", "--give-up").ends(0)
	s.run("permit", "check", permit).ends(3)
}

func evidenceForAnAuditor(s *shift) {
	// The first root has several pages of rows, and the last has none.
	ids, rows := []string{"audited-1", "audited-2", "audited-3"}, []int{12_000, 2, 0}
	var commits errgroup.Group
	commits.SetLimit(256)
	for i, id := range ids {
		token := localtest.Carrier(s, s.api, id, "payments")
		for n := range rows[i] {
			commits.Go(func() error {
				_, err := s.api.Commit(s.Context(), "payments", &apiv1.CommitRequest{
					Token: token, Key: fmt.Sprint("=\u202e", n), Payload: []byte(`{"to":"a","cents":1}`),
				})
				return err
			})
		}
	}
	s.must(commits.Wait())
	s.run(append([]string{"revoke", "--reason", "leak", "--yes", "--out", "out"}, ids...)...).ends(0)
	s.run("root", "reauthorize", ids[1], "--after-epoch", "1").ends(0)
	auditor := s.run("key", "create", "auditor", "--role", "auditor").ends(0)
	s.run("revoke", ids[1], "--reason", "x", "--yes", "--key", auditor).ends(1, "FORBIDDEN", "nothing was revoked")

	s.run("bundle", ids[1], "--out", "bundle.zip").ends(1, `live root .*audited-2/2`)
	s.run("bundle", "--from", "out", "--out", "out").ends(1, "plain file")
	s.run("bundle", "--from", "out", "--out", "bundle.zip", "--key", auditor).ends(0)
	s.verify("bundle.zip").ends(0, "incident +leak", "for auditor", "3 of 3 quiescent", "digests: 12002")
	s.write("short.zip", s.withoutFile("bundle.zip", "certificates/audited-3"))
	s.verify("short.zip").ends(1, "audited-3.* is missing")

	s.run("ledger", "export", "--from", "out", "--out", "rows.jsonl", "--key", auditor).ends(0)
	s.verify("bundle.zip", "--ledger", "rows.jsonl").ends(0, "export .*digests: 12002")
	s.run("ledger", "export", "--from", "out", "--out", "rows.csv").ends(0)
	sheet, err := csv.NewReader(strings.NewReader(s.read("rows.csv"))).ReadAll()
	if err != nil || len(sheet) != 12003 || !strings.HasPrefix(sheet[1][5], `'=\u202e`) ||
		strings.Contains(s.read("rows.jsonl"), "\u202e") {
		s.Fatalf("the export has %d rows (%v), from %q", len(sheet), err, sheet[:min(len(sheet), 2)])
	}
	s.run("revocation", "--from", "rows.csv").ends(0, "2 of 2 acknowledged")
}

// withoutFile unpacks a zip file with the standard library, as another tool would, and leaves one file out.
func (s *shift) withoutFile(name, prefix string) string {
	whole := s.read(name)
	archive, err := zip.NewReader(strings.NewReader(whole), int64(len(whole)))
	s.must(err)
	var short bytes.Buffer
	w := zip.NewWriter(&short)
	for _, f := range archive.File {
		if !strings.HasPrefix(f.Name, prefix) {
			content, readErr := fs.ReadFile(archive, f.Name)
			file, createErr := w.Create(f.Name)
			s.must(errors.Join(readErr, createErr))
			_, err := file.Write(content)
			s.must(err)
		}
	}
	s.must(w.Close())
	return short.String()
}

func completion(s *shift) {
	s.roots("tab-1", "tab-$(id)", "not-tab-1")
	offers := func(want string, args ...string) {
		// Completion gives up quickly on a busy machine.
		localtest.Eventually(s, func() error {
			if got, _, _ := strings.Cut(s.run(append([]string{"__complete"}, args...)...).ends(0), "\n:"); got != want {
				return fmt.Errorf("%q offers %q, want %q", args, got, want)
			}
			return nil
		})
	}
	offers("tab-1", "revoke", "tab")
	offers("crm\npayments", "commit", "")
	offers("crm\npayments", "spawn", "x", "--service", "")
	s.run("completion", "bash").ends(0, "complete .*rootfence")
}
