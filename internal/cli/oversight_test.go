package cli_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
)

func TestSeeingBeforeAndAfter(t *testing.T) {
	t.Parallel()
	onShift(t, local.Spec{Shards: 2}, aBusyAgent, anIncidentFoundAgain, manyOpenPermits, anExportSince,
		countsUnderTrafficAndKills)
}

func (s *shift) pay(token string, keys ...string) {
	s.Helper()
	var commits errgroup.Group
	commits.SetLimit(256)
	for _, key := range keys {
		commits.Go(func() error {
			_, err := s.api.Commit(s.Context(), "payments",
				&apiv1.CommitRequest{Token: token, Key: key, Payload: []byte(`{"to":"a","cents":1}`)})
			return err
		})
	}
	s.must(commits.Wait())
}

func numbered(n int) (keys []string) {
	for i := range n {
		keys = append(keys, fmt.Sprint(i))
	}
	return keys
}

func aBusyAgent(s *shift) {
	root := s.run("root", "create", "busy", "--service", "payments,crm").ends(0)
	tokens := strings.Fields(
		s.run("spawn", "planner", "early", "payer", "--service", "payments,crm", "--token", root).ends(0))
	s.run("root", "show", "busy").ends(0, "0 of 3 carriers made a call")
	s.pay(tokens[1], "long-ago")
	s.pay(tokens[2], numbered(6000)...)
	s.pay(tokens[2], "the-last")
	admit := func(key, operation string) string {
		return s.run("permit", "admit", "crm", key, "--holder", "h", "--operation", operation,
			"--token", tokens[1]).ends(0)
	}
	s.run("permit", "settle", admit("a", "POST /notes"), "--outcome", "unknown", "--upstream-finished",
		"--as-holder").ends(0)
	s.run("permit", "amend", "crm", "busy/1/2", "a", "--outcome", "committed", "--note", "seen").ends(0)
	admit("b", "DELETE /customers/7")
	// Another root's rows lie between this one's and the end of the ledger.
	s.pay(localtest.Carrier(s, s.api, "neighbour", "payments"), numbered(1500)...)

	const when = `\d{4}-\S+Z`
	for _, command := range []string{"show", "activity"} {
		s.run("root", command, "busy").ends(0, "2 of 3 carriers made a call",
			"early +busy/1/2 +2 committed, 1 open +crm: POST /notes, committed at "+when,
			"payer +busy/1/3 +6001 committed +payments: key the-last, committed",
			when+" +early +crm +DELETE /customers/7 +b +open\n"+when+" +early +crm +POST /notes +a +committed\n"+
				when+" +payer +payments +- +the-last +committed")
	}
	s.run("root", "tree", "busy").ends(0, `planner .* - +-\n`, "payer .*6001 committed")
	s.run("root", "activity", "busy", "--carrier", "busy/1/2").ends(0, "1 of 1 carrier", "long-ago +committed")
	s.run("root", "activity", "busy", "--carrier", "busy/1/9").ends(1, "has no carrier")

	s.each("payments", s.cluster.Pause)
	s.run("root", "activity", "busy").ends(1, "DELETE /customers/7", "incomplete, because payments.0")
	s.each("payments", s.cluster.Resume)
	s.run("revoke", "neighbour", "--reason", "done", "--yes").ends(0)
	s.run("root", "activity", "neighbour").ends(1, "its certificate")
}

func anIncidentFoundAgain(s *shift) {
	var roots []string
	for i := range 8 {
		roots = append(roots, fmt.Sprint("found/", i))
		token := s.run("root", "create", roots[i], "--service", "payments", "--label", "scene=found").ends(0)
		carriers := s.run("spawn", "payer", "planner", "--service", "payments", "--token", token).ends(0)
		s.pay(strings.Fields(carriers)[0], "k")
	}
	revoker, auditor := s.keyFor("revoker"), s.keyFor("auditor")
	for _, part := range [][]string{roots[:3], roots[3:7]} {
		s.run(append([]string{"revoke", "--reason", "INC-7: Key Leaked", "--yes", "--key", revoker}, part...)...).
			ends(0)
	}
	s.run("revoke", roots[7], "--reason", "INC-7: Key Leaked", "--yes").ends(0)
	s.run("revoke", "--label", "scene=found", "--reason", "mine", "--yes").
		ends(1, `was revoked by operator at \S+ for "INC-7: Key Leaked"`)

	list := s.run("incident", "list", "--contains", "key leaked", "--key", auditor).
		ends(0, `operator +1 +INC-7: Key Leaked\n.* the-revoker +7 +INC-7: Key Leaked\n$`)
	s.run("incident", "list", "--limit", "1").ends(0, "operator +1 +INC-7", "There are older ones")
	s.run("incident", "list", "--until", "1h").ends(0, "REASON\n$")
	id := regexp.MustCompile(`(?m)^(\S+) .* the-revoker`).FindStringSubmatch(list)[1]
	s.run("incident", "show", id, "--key", auditor).
		ends(0, "reason +INC-7", "found/6 +1 +acknowledged", "7 of 7 acknowledged", "bundle .*--incident-id "+id)
	s.run("incident", "show", "2020"+id[4:]).ends(1, "there is no incident")
	s.run("incident", "show", "leak").ends(1, "not an incident's id")
	s.run("bundle", "--incident-id", id, "--out", "bundle.zip", "--key", auditor).ends(0)
	s.run("certificate", roots[0]).ends(0, "planner .*rejected.*made no effect")

	request := &apiv1.SignIndexRequest{Incident: "INC-7: Key Leaked"}
	for _, root := range roots[:7] {
		request.Roots = append(request.Roots, &apiv1.RootEpoch{Root: root, Epoch: 1})
	}
	made, err := s.api.GetBundle(s.Context(), request)
	s.must(err)
	s.write("served.zip", string(made.Bundle))
	for _, file := range []string{"bundle.zip", "served.zip"} {
		s.verify(file).ends(0, "incident +INC-7", "7 of 7 quiescent", "digests: 7")
	}
	for len(request.Roots) <= 2000 {
		request.Roots = append(request.Roots, request.Roots...)
	}
	if _, err := s.api.GetBundle(s.Context(), request); reason.Of(err) != reason.TooLarge {
		s.Errorf("a bundle of too many roots got %v", err)
	}
}

func manyOpenPermits(s *shift) {
	token := localtest.Carrier(s, s.api, "swamped", "crm")
	settle := []string{"permit", "settle", "--outcome", "committed", "--note", "in the log"}
	for _, key := range numbered(30) {
		settle = append(settle, s.admit(token, key).AttemptId)
	}
	// Both streams go to one place, as on a terminal.
	screen, err := os.Create(filepath.Join(s.dir, "screen"))
	s.must(err)
	defer screen.Close()
	revoke := exec.CommandContext(s.Context(), s.binary, "revoke", "swamped", "--reason", "leak", "--yes",
		"--wait", "3s", "--cluster", s.cluster.Path, "--out", s.dir)
	revoke.Stdout, revoke.Stderr = screen, screen
	_ = revoke.Run()
	shown := []byte(s.read("screen"))
	if revoke.ProcessState.ExitCode() != 3 || bytes.Count(shown, []byte("\n")) > 25 ||
		!bytes.Contains(shown, []byte("waits for 30 permits at crm")) {
		s.Fatalf("the revoke printed:\n%s", shown)
	}

	s.run(append(settle, "--external-ref", "one")...).ends(1, "settle each by itself")
	s.run(append(settle[:20:20], "crm.0-999")...).ends(1, "crm.0-999: ", settle[19]+" .* committed")
	s.run(slices.Concat(settle[:6], settle[20:])...).ends(0, settle[len(settle)-1]+" .* committed")
	s.run("revoke", "swamped", "--reason", "leak", "--yes").ends(0)
}

func anExportSince(s *shift) {
	token := localtest.Carrier(s, s.api, "exported", "payments")
	s.pay(token, "before")
	var row struct {
		TimeMs int64 `json:"timeMs,string"`
	}
	s.decode(s.run("ledger", "export", "exported").ends(0), &row)
	since := time.UnixMilli(row.TimeMs + 1).Format(time.RFC3339Nano)
	s.pay(token, "after")
	rows := s.run("ledger", "export", "exported", "--since", since, "--csv").ends(0, ",after,")
	if strings.Contains(rows, "before") {
		s.Errorf("it exported:\n%s", rows)
	}
	s.run("ledger", "export", "exported", "--since", "yesterday").ends(1, "neither a time")
}

// countsUnderTrafficAndKills holds each count between the receipts before the question and the commits sent after it.
func countsUnderTrafficAndKills(s *shift) {
	token := localtest.Carrier(s, s.api, "watched", "payments")
	var sent, received atomic.Uint64
	var over atomic.Bool
	var traffic errgroup.Group
	for range 32 {
		traffic.Go(func() (err error) {
			for err == nil && !over.Load() {
				_, err = s.api.Commit(s.Context(), "payments", &apiv1.CommitRequest{
					Token: token, Key: fmt.Sprint(sent.Add(1)), Payload: []byte(`{"to":"a","cents":1}`),
				})
				received.Add(1)
			}
			return err
		})
	}
	defer func() {
		over.Store(true)
		s.must(traffic.Wait())
	}()
	watchUntil := func(receipts uint64) {
		localtest.Eventually(s, func() error {
			least := received.Load()
			seen, err := s.api.GetActivity(s.Context(), &apiv1.GetActivityRequest{Root: "watched"})
			if err != nil || len(seen.Unreachable) > 0 {
				return errors.Join(err, errors.New("the partition has not answered"))
			}
			if got, most := seen.Carriers[0].Committed, sent.Load(); got < least || got > most ||
				len(seen.Latest) < int(min(least, 20)) {
				s.Fatalf("it counts %d effects and names %d, want %d to %d", got, len(seen.Latest), least, most)
			}
			if least < receipts {
				return errors.New("there is too little traffic")
			}
			return nil
		})
	}
	s.each("payments", func(node string) error {
		watchUntil(received.Load() + 500)
		s.must(s.cluster.Kill(node))
		watchUntil(received.Load() + 500)
		return errors.Join(s.cluster.Restart(node), s.cluster.WaitReady(s.Context()))
	})
}

func TestAnIncidentOutlastsItsAuditEvents(t *testing.T) {
	t.Parallel()
	spec := local.Spec{Colocate: true, Shards: 1, Archive: t.TempDir(), ArchiveAfter: time.Second}
	onShift(t, spec, anArchivedIncident)
}

func anArchivedIncident(s *shift) {
	s.roots("first", "second")
	s.run("revoke", "first", "second", "--reason", "long ago", "--yes").ends(0)
	var filling errgroup.Group
	filling.SetLimit(256)
	for _, id := range numbered(1000) {
		filling.Go(func() error {
			_, err := s.api.CreateRoot(s.Context(), &apiv1.CreateRootRequest{Root: id, Services: []string{"crm"}})
			return err
		})
	}
	s.must(filling.Wait())
	// The block of events is full by now, so it leaves no later than a root that is revoked after it.
	s.run("revoke", "0", "--reason", "a marker", "--yes").ends(0)
	localtest.Eventually(s, func() error {
		request := &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{{Root: "0"}, {Root: "1"}}, DryRun: true}
		states, err := s.api.Revoke(s.Context(), request)
		if err == nil && !states.Revocations[0].Brief {
			return errors.New("the marker is not archived yet")
		}
		return err
	})
	var found struct{ ID string }
	s.decode(s.run("incident", "list", "--contains", "long ago", "--json").ends(0), &found)
	s.run("incident", "show", found.ID).ends(0, "first +1 +acknowledged +1 +payments\nsecond", "2 of 2 acknowledged")
	s.run("bundle", "--incident-id", found.ID, "--out", "bundle.zip").ends(0, "2 of 2 quiescent")
}
