package cli_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/creack/pty"
	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding/unicode"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
)

func TestRevoke(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Colocate: true, Shards: 2}, aListFromWindows, misspeltRoots, mistakenCommands, noTerminal,
		thePreviewIsTheSet,
		interruptedAndResumed, aFinishedRevokeRunAgain, aPermitNobodyCanSettle, theWrongTrustFile, hostileIDs)
}

func aListFromWindows(s *shift) {
	// More roots than one call takes.
	const roots = 520
	list := "Owner;Root ID\r\n\r\n"
	for i := range roots {
		s.roots(fmt.Sprint("windows-", i))
		list += fmt.Sprintf("Zoë;\"windows-%d\u00a0\"\r\n;windows-0\r\n", i)
	}
	s.roots("windows-bystander")
	encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(list)
	s.must(err)
	s.write("list.csv", encoded)
	s.run("revoke", "--cluster", s.cluster.Path, "--from", "list.csv", "--reason", "leak", "--yes", "--out", "out").
		ends(0, "520 roots .* with 520 carriers, reaching payments", "520 of 520 acknowledged")
	s.verify(s.files("out/*.dsse.json", roots)[roots-1]).ends(0, "reason +leak")
	s.are("acknowledged", "windows-0", "windows-519")
	s.are("live", "windows-bystander")
}

func misspeltRoots(s *shift) {
	s.roots("spelt-1", "spelt-2")
	s.start(strings.NewReader("spelt-1\nsplet-2\n\nspelt-2\nSpelt-1\n"), "revoke", "--from", "-", "--reason", "leak",
		"--yes", "--out", "out").
		ends(1, `line 2: .*"splet-2"`, `line 5: .*"Spelt-1"`, "nothing was revoked")
	s.run("revoke", "spelt-1", "spelt-3", "--reason", "leak", "--yes").ends(1, `"spelt-3"`)
	s.are("live", "spelt-1", "spelt-2")
	s.files("*", 0)
}

func mistakenCommands(s *shift) {
	s.run("root", "create", "mistake", "--service", "payments", "--label", "scene=mistake").ends(0)
	s.write("list", "mistake\n")
	for args, cause := range map[string]string{
		"":                                    "in one way",
		"mistake --label scene=mistake":       "in one way",
		"--from list --from list":             "give it once",
		"--label scene=mistake --issuer=":     "not empty",
		"--label scene=":                      "NAME=VALUE",
		"--label scene=x --label scene=y":     "one value",
		"--label scene=typo":                  "no root that matches",
		"--from list --epoch 1":               "--epoch goes with",
		"mistake --epoch 2":                   "epoch 2",
		"mistake --reason=":                   "--reason is empty",
		"--from missing":                      "no such file",
		"--from .":                            "holds no revoke",
		"mistake --out list":                  "not a directory",
		"mistake --out out --trust missing":   "public keys",
		"mistake --key rfk_not-a-key-of-ours": "UNAUTHENTICATED",
	} {
		s.run(append([]string{"revoke", "--yes", "--reason", "leak"}, strings.Fields(args)...)...).ends(1, cause)
	}
	s.run("revoke", "--label", "scene=mistake", "--yes", "--dry-run").ends(0, `mistake +1 +live`)
	s.are("live", "mistake")
}

func noTerminal(s *shift) {
	s.roots("unasked")
	silent, keptOpen, err := os.Pipe()
	s.must(err)
	defer keptOpen.Close()
	defer silent.Close()
	for _, stdin := range []io.Reader{nil, strings.NewReader("yes\n"), silent} {
		s.start(stdin, "revoke", "unasked", "--reason", "leak").ends(1, "no terminal.*--yes", "nothing was revoked")
	}
	s.are("live", "unasked")
}

func thePreviewIsTheSet(s *shift) {
	keyboard, terminal, err := pty.Open()
	s.must(err)
	defer keyboard.Close()
	defer terminal.Close()
	ask := func() *job {
		return s.start(terminal, "revoke", "--label", "scene=preview", "--reason", "leak").await(`Revoke 1 root\?`)
	}
	press := func(keys string) {
		_, err := keyboard.WriteString(keys)
		s.must(err)
	}
	s.run("root", "create", "previewed", "--service", "payments", "--label", "scene=preview").ends(0)
	for _, keys := range []string{"\n", "no\n", "\x04"} {
		asking := ask()
		press(keys)
		asking.ends(1, "not confirmed")
	}
	asking := ask()
	s.must(asking.Process.Signal(os.Interrupt))
	asking.ends(1, "nothing was revoked")
	s.are("live", "previewed")

	asking = ask()
	s.run("root", "create", "unseen", "--service", "payments", "--label", "scene=preview").ends(0)
	press("yes\n")
	asking.ends(0, "1 of 1 acknowledged")
	s.are("acknowledged", "previewed")
	s.are("live", "unseen")
}

func interruptedAndResumed(s *shift) {
	for i, signal := range []os.Signal{os.Interrupt, os.Kill} {
		quick, slow, added := fmt.Sprint("quick-", i), fmt.Sprint("slow-", i), fmt.Sprint("added-", i)
		s.roots(quick, added)
		permit := s.permit(slow)
		// The second round keeps its set in the cache directory.
		command := []string{
			"revoke", "--from", "list", "--reason", "leak", "--yes", "--wait", "1h", "--out", "out",
		}[:10-2*i]
		s.write("list", quick+"\n"+slow+"\n")
		first := s.run(command...).await("1 of 2 acknowledged.*\n.*" + slow + "/1 waits for permit .* at crm")
		s.must(first.Process.Signal(signal))
		first.ends([]int{3, -1}[i])
		s.run("root", "reauthorize", quick, "--after-epoch", "1").ends(0)

		s.write("list", quick+"\n"+slow+"\n"+added+"\n")
		s.run(command...).ends(1, quick+"/2 began since", "nothing was revoked")
		s.write("list", "\ufeffroot,note\r\n"+slow+",x\r\n"+quick+",y\r\n")
		second := s.run(command...).await("waits for permit")
		s.run("permit", "check", permit).ends(3, "Do not act")
		s.run("permit", "settle", permit, "--outcome", "failed", "--as-holder").ends(0)
		second.ends(0, "2 of 2 acknowledged", "Left live.*"+quick+"/2")
		s.are("live", quick, added)
	}
	s.files("out/*.1.dsse.json", 2)
}

func aFinishedRevokeRunAgain(s *shift) {
	s.run("root", "create", "again", "--service", "payments", "--label", "scene=again").ends(0)
	command := []string{"revoke", "--label", "scene=again", "--reason", "leak", "--yes", "--out", "out"}
	s.run(command...).ends(0)
	s.must(os.Remove(s.files("out/*.dsse.json", 1)[0]))
	s.run(command...).ends(0, "1 final certificate")
	s.files("out/*.dsse.json", 1)

	// It must neither reach the new epoch, nor report success while that one is live.
	s.run("root", "reauthorize", "again", "--after-epoch", "1").ends(0)
	s.run(command...).ends(1, `still live \(again/2\).*--afresh`)
	s.are("live", "again")
	s.run(append(command, "--afresh")...).ends(0)
	s.are("acknowledged", "again")
	s.files("out/*.dsse.json", 2)
	s.run("revocation", "--from", "out").ends(0, "2 of 2 acknowledged")
}

func aPermitNobodyCanSettle(s *shift) {
	s.permit("stuck")
	command := []string{"revoke", "stuck", "--reason", "leak", "--yes", "--out", "out"}
	s.run(append(command, "--wait", "0s")...).ends(3, "1 provisional certificate", "not yet acknowledged")
	s.files("out/*.dsse.json", 0)
	s.verify(s.files("out/*.provisional.json", 1)[0]).ends(3, "pending")
	s.run("bundle", "--from", "out", "--out", "bundle.zip").ends(1, `pending \(stuck/1\)`)
	s.files("*bundle*", 0)

	waiting := s.run(command...).await(`permit \S+ of carrier stuck/1/1`)
	attempt := regexp.MustCompile(`permit (\S+) of`).FindStringSubmatch(waiting.stderr.String())[1]
	s.run("revocation", "stuck").ends(3, "waits for permit "+attempt)
	s.run("permit", "list", "--root", "stuck", "--due").ends(0, attempt+" +crm +stuck/1")
	s.run("permit", "abandon", attempt, "--note", "gone").ends(1, "no terminal")
	s.run("permit", "abandon", attempt, attempt+"0", "--note", "gone", "--yes").ends(1, "nothing was changed")
	s.are("fenced", "stuck")
	s.run("permit", "abandon", attempt, "--note", "gone", "--yes").ends(0, "abandoned")
	waiting.ends(3, "stuck/1 is forced", "look at stuck/1")
	s.files("out/*.provisional.json", 0)
	s.verify(s.files("out/*.dsse.json", 1)[0]).ends(3, "forced")
	s.run("bundle", "--from", "out", "--out", "bundle.zip").ends(3, "0 of 1 quiescent")
}

func theWrongTrustFile(s *shift) {
	s.roots("untrusted")
	text, err := os.ReadFile(s.cluster.File.TrustFile)
	s.must(err)
	trust, err := certificate.ParseTrust(text)
	s.must(err)
	command := []string{"revoke", "untrusted", "--reason", "leak", "--yes", "--out", "out", "--trust", "trust.json"}
	s.write("trust.json", strings.ReplaceAll(string(text), trust.Cluster, strings.Repeat("0", len(trust.Cluster))))
	s.run(command...).ends(1, "is for cluster 0000", "nothing was revoked")
	s.are("live", "untrusted")

	trust.Keys = slices.DeleteFunc(trust.Keys, func(key certificate.TrustedKey) bool {
		return key.Signer == "payments"
	})
	text, err = json.Marshal(trust)
	s.must(err)
	s.write("trust.json", string(text))
	s.run(command...).ends(1, "was not kept", "every root is cut")
	s.files("out/untrusted*", 0)
	s.run("bundle", "untrusted", "--out", "bundle.zip", "--trust", "trust.json").ends(1, "nothing was written")
	s.files("*bundle*", 0)
}

func hostileIDs(s *shift) {
	ids := []string{
		"../../escape", "=cmd|' /C calc'!A0", "a;@SUM(1)", "\u202egnp.exe", `say "hi", twice`, "Case", "case",
	}
	for _, id := range ids {
		s.run("root", "create", id, "--service", "payments", "--label", "scene=hostile",
			"--label", "-x="+strconv.Quote(id)).ends(0)
	}
	sheet := s.run("root", "list", "--label", "scene=hostile", "--csv").ends(0)
	if regexp.MustCompile(`(?m)(^|[,;])"?[=+\-@]|\x{202e}`).MatchString(sheet) {
		s.Fatalf("a cell can act:\n%s", sheet)
	}
	s.write("list.csv", sheet)
	revoke := s.run("revoke", "--from", "list.csv", "--reason", "\u202eleak", "--yes", "--out", "deep/er/out", "--json")
	var report struct{ Certificates []struct{ Root, File string } }
	s.decode(revoke.ends(0), &report)
	if len(report.Certificates) != len(ids) || revoke.lacks(`\x{202e}`) == nil {
		s.Fatalf("it printed %q", revoke.stdout.String()+revoke.stderr.String())
	}
	for _, saved := range report.Certificates {
		if !slices.Contains(ids, saved.Root) || filepath.Dir(saved.File) != "deep/er/out" {
			s.Errorf("it saved %q", saved)
		}
	}
	s.files("deep/er/out/*.dsse.json", len(ids))
	s.are("acknowledged", ids...)
}

func TestRevokeThroughOutages(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{}, aServiceThatIsDown, anAuthorityThatGoesAway, trafficAndDyingNodes)
}

// each does something to every node of the authority, or of a service.
func (s *shift) each(service string, do func(node string) error) {
	s.Helper()
	for _, node := range s.cluster.File.Nodes {
		if node.Hosts(service) || node.Role == service {
			s.must(do(node.Name))
		}
	}
}

func aServiceThatIsDown(s *shift) {
	s.roots("down")
	localtest.Carrier(s, s.api, "elsewhere", "crm")
	s.each("payments", s.cluster.Pause)
	revoke := s.run("revoke", "down", "elsewhere", "--reason", "leak", "--yes", "--out", "out", "--wait", "1h").
		await("1 of 2 acknowledged.*\n.*1 root waiting for the fence at payments")
	s.run("revocation", "down").ends(3, "down/1: cut, but effects may still land at payments", "rootfence status")
	s.run("ledger", "export", "down", "--out", "rows.jsonl").ends(1, "UNAVAILABLE")
	s.files("*rows*", 0)
	s.verify(s.files("out/*.dsse.json", 1)[0]).ends(0, "elsewhere")
	s.each("payments", s.cluster.Resume)
	revoke.ends(0, "2 of 2 acknowledged")
}

func anAuthorityThatGoesAway(s *shift) {
	permit := s.permit("orphan")
	revoke := s.run(
		"revoke", "orphan", "--reason", "leak", "--yes", "--out", "out", "--wait", "1h").await("waits for permit")
	s.each("authority", s.cluster.Kill)
	revoke.await("Trying again")
	s.each("authority", s.cluster.Restart)
	s.run("permit", "settle", permit, "--outcome", "committed", "--note", "seen in the log").ends(0)
	revoke.ends(0, "1 accepted-before-cut; 1 effect")
}

// trafficAndDyingNodes holds the exported ledger against the receipts that carriers got.
func trafficAndDyingNodes(s *shift) {
	const roots = 32
	var carriers errgroup.Group
	var receipts sync.Map
	var committed atomic.Int64
	var acknowledged atomic.Bool
	command := []string{"revoke", "--reason", "leak", "--yes", "--out", "out", "--wait", "1h"}
	for i := range roots {
		command = append(command, fmt.Sprint("busy-", i))
		token := localtest.Carrier(s, s.api, command[len(command)-1], "payments")
		carriers.Go(func() error {
			for n := 0; ; n++ {
				late := acknowledged.Load()
				answer, err := s.api.Commit(s.Context(), "payments", &apiv1.CommitRequest{
					Token: token, Key: fmt.Sprint(n), Payload: []byte(`{"to":"a","cents":1}`),
				})
				if errors.Is(err, reason.Revoked) {
					return nil
				} else if err != nil || late {
					return fmt.Errorf("a commit got %v (after the revoke had exited: %t): %w",
						answer, late, cmp.Or(err, errors.New("it was accepted")))
				}
				receipts.Store(answer.Receipt.Id, true)
				committed.Add(1)
			}
		})
	}
	localtest.Eventually(s, func() error {
		if committed.Load() < 10*roots {
			return errors.New("there is too little traffic")
		}
		return nil
	})
	s.must(errors.Join(s.cluster.Kill("authority-0"), s.cluster.Kill("payments-0")))
	s.run(command...).ends(0)
	acknowledged.Store(true)
	s.must(carriers.Wait())

	s.run("bundle", "--from", "out", "--out", "bundle.zip").ends(0, fmt.Sprintf(`digests: %d\n`, committed.Load()))
	for line := range strings.Lines(s.run("ledger", "export", "--from", "out").ends(0)) {
		var row certificate.Row
		s.decode(line, &row)
		if _, received := receipts.LoadAndDelete(row.ID); !received {
			s.Fatalf("no carrier got the receipt %s, or it was exported twice", row.ID)
		}
	}
	for id := range receipts.Range {
		s.Fatalf("the export lacks the receipt %s", id)
	}
}
