package edge_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/dev/drill/fault"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/dev/standin"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/port"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

// attempt is the only one of its key.
type attempt struct {
	key   string
	reply apiv1.CommitResponse
	err   error
	// afterAck says that it began after the revoke was acknowledged.
	afterAck bool
}

// traffic commits through one edge, and records every answer.
type traffic struct {
	acknowledged       atomic.Bool
	committed, refused atomic.Int64
	mu                 sync.Mutex
	attempts           []*attempt
}

func (l *traffic) run(ctx context.Context, s *site, url, token string, caller int) {
	sent := 0
	pause.Every(ctx, 5*time.Millisecond, func() {
		sent++
		a := &attempt{key: fmt.Sprint(caller, "-", sent), afterAck: l.acknowledged.Load()}
		commit := &apiv1.CommitRequest{Token: token, Key: a.key, Payload: []byte(`{"to":"alice","cents":1}`)}
		a.err = s.call(url+apiv1.Sink_Commit_FullMethodName, commit, &a.reply, rpc.ServiceHeader, "payments")
		if a.err == nil {
			l.committed.Add(1)
		} else if reason.Of(a.err) == reason.Revoked {
			l.refused.Add(1)
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.attempts = append(l.attempts, a)
	})
}

func awaitMore(t *testing.T, count *atomic.Int64) {
	t.Helper()
	enough := count.Load() + 50
	localtest.Eventually(t, func() error {
		if count.Load() < enough {
			return errors.New("the edge does not serve")
		}
		return nil
	})
}

func TestEveryAnswerOfAFailingEdgeIsTrue(t *testing.T) {
	t.Parallel()
	network := must(fault.StartProxy())
	t.Cleanup(func() { network.Close() })
	s := start(t, local.Spec{PeerProxy: network.Address()})
	url, token := s.EdgeURLs("")[0], localtest.Carrier(t, s.operator, "run", "payments")
	var load traffic
	var callers sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for caller := range 8 {
		callers.Go(func() { load.run(ctx, s, url, token, caller) })
	}

	for _, end := range []func(string) error{s.Kill, s.Terminate} {
		awaitMore(t, &load.committed)
		check(errors.Join(end("edge-0"), s.Restart("edge-0")))
	}
	awaitMore(t, &load.committed)
	network.Route(func(from, _ string) bool { return from != "edge-0" })
	s.awaitReadiness(url, http.StatusServiceUnavailable)
	network.Route(nil)
	s.awaitReadiness(url, http.StatusOK)
	awaitMore(t, &load.committed)

	// The revoke waits for no edge, and fences the calls that the paused one holds.
	check(s.Pause("edge-0"))
	epoch := &apiv1.RootEpoch{Root: "run", Epoch: 1}
	must(s.operator.RevokeAndWait(ctx, &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{epoch}}))
	load.acknowledged.Store(true)
	ledger := map[string]string{}
	for row, err := range s.operator.Acceptances(ctx, epoch) {
		ledger[must(row, err).Key] = row.Id
	}
	check(s.Resume("edge-0"))
	awaitMore(t, &load.refused)
	stop()
	callers.Wait()

	for _, a := range load.attempts {
		switch row := ledger[a.key]; {
		case a.err == nil && (a.afterAck || a.reply.Replayed || a.reply.Receipt.Id != row):
			t.Fatalf("%s got %v, and the ledger at the acknowledgement had %q", a.key, &a.reply, row)
		case a.err != nil && row != "" && reason.Of(a.err) != reason.OutcomeUnknown:
			t.Fatalf("%s took effect, and got %v", a.key, a.err)
		}
	}
}

func TestAnEdgeThatIsCutOffWithItsNodeIsNotReady(t *testing.T) {
	t.Parallel()
	network := must(fault.StartProxy())
	t.Cleanup(func() { network.Close() })
	s := start(t, local.Spec{Colocate: true, Edges: 2, PeerProxy: network.Address()})
	isInside := func(name string) bool { return name == "edge-0" || name == "authority-0" }
	network.Route(func(from, to string) bool { return isInside(from) == isInside(to) })
	s.awaitReadiness(s.File.Edges[0].URL, http.StatusServiceUnavailable)
	s.awaitReadiness(s.File.Edges[1].URL, http.StatusOK)
	network.Route(nil)
	s.awaitReadiness(s.File.Edges[0].URL, http.StatusOK)
}

func TestAnEdgeThatIsCutOffWhileItStartsWaits(t *testing.T) {
	t.Parallel()
	network := must(fault.StartProxy())
	t.Cleanup(func() { network.Close() })
	s := start(t, local.Spec{Colocate: true, PeerProxy: network.Address()})
	// The edge makes this directory after its first answer from a node, and before its proxies connect.
	dataDir := must(config.LoadEdge(s.File.Edges[0].Config)).DataDir
	check(errors.Join(s.Kill("edge-0"), os.RemoveAll(dataDir)))
	var stalls atomic.Int64
	network.Route(func(from, _ string) bool {
		if _, err := os.Stat(dataDir); from != "edge-0" || err != nil {
			return true
		}
		stalls.Add(1)
		return false
	})
	check(s.Restart("edge-0"))
	localtest.Eventually(t, func() error {
		if s.Crashes() == nil && stalls.Load() <= int64(2*len(s.File.Nodes)) {
			return errors.New("the edge has not tried every node twice")
		}
		return nil
	})
	if err := s.Crashes(); err != nil {
		t.Fatal(err)
	}
	network.Route(nil)
	s.awaitReadiness(s.File.Edges[0].URL, http.StatusOK)
}

func TestAStoppingEdgeAnswersItsSlowCommits(t *testing.T) {
	t.Parallel()
	s := start(t, local.Spec{Colocate: true, Services: []local.Service{local.StandIn("mail")}})
	ctx, url, token := t.Context(), s.EdgeURLs("")[0], localtest.Carrier(t, s.operator, "run", "mail")
	upstream := must(standin.DialUpstream(s.File.Upstreams[0].Address))
	defer upstream.Close()
	const delay = 2 * port.DrainTimeout
	check(upstream.Set(ctx, standin.Behavior{Median: delay, P99: delay}))
	body, status := fmt.Sprintf(`{"token":%q,"key":"slow"}`, token), make(chan int, 1)
	go func() {
		got, _, _ := s.send(http.MethodPost, url+apiv1.Sink_Commit_FullMethodName, body)
		status <- got
	}()
	localtest.Eventually(t, func() error {
		if must(upstream.Status(ctx)).Running == 0 && len(status) == 0 {
			return errors.New("the commit has not reached the upstream")
		}
		return nil
	})
	check(s.Terminate("edge-0"))
	if <-status == 0 {
		t.Error("the edge closed the connection without an answer")
	}
}

func TestAnEdgeStartsAfterItsFirstNodesHaveGone(t *testing.T) {
	t.Parallel()
	s := start(t, local.Spec{Colocate: true})
	path := s.File.Edges[0].Config
	settings := must(config.LoadEdge(path)).EdgeSettings
	localtest.Eventually(t, func() error {
		_, err := os.Stat(filepath.Join(settings.DataDir, "nodes.json"))
		return err
	})
	// Nothing answers at the edge's own URL until it has reached a node.
	settings.Nodes = map[string]string{"gone": s.File.Edges[0].URL}
	check(errors.Join(config.WriteJSON(path, &settings), s.Restart("edge-0")))
	s.awaitReadiness(s.File.Edges[0].URL, http.StatusOK)

	settings.Cluster, settings.Nodes = "0123456789abcdef", map[string]string{"other": s.File.Nodes[0].URL}
	check(config.WriteJSON(path, &settings))
	argv := s.File.Edges[0].Argv
	output, err := exec.CommandContext(t.Context(), argv[0], argv[1:]...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "this edge is of cluster 0123456789abcdef") {
		t.Errorf("an edge of another cluster ended with %v: %s", err, output)
	}
}
