package client

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

func audiences(text string) string {
	parsed, _ := token.Parse(text)
	var names []string
	for name := range parsed.Audiences() {
		names = append(names, name)
	}
	return strings.Join(names, " ")
}

func TestOnlyTheNeededPartOfATokenIsSent(t *testing.T) {
	_, c := newFakeCluster(t, func(n *fakeNode) {
		n.onCommit = func(service string, r *apiv1.CommitRequest) error {
			if got := audiences(r.Token); got != service {
				t.Errorf("%s was sent a token for %q", service, got)
			}
			return nil
		}
	})
	done, err := c.Commit(patient(t), "pay", commit("k"))
	if r := done.GetReceipt(); err != nil || r.Carrier != "run/1/1" || r.Service != "pay" || r.Key != "k" ||
		len(r.PayloadDigest) != 32 {
		t.Errorf("got %v, %v", done, err)
	}
	spawned, err := c.Spawn(patient(t), &apiv1.SpawnRequest{
		Token: tokenFor("pay", "mail"), Carriers: []*apiv1.CarrierSpec{{Services: []string{"mail"}}},
	})
	if err != nil || audiences(spawned.Carriers[0].Token) != "authority mail" {
		t.Errorf("the spawn sent %v, %v", spawned, err)
	}
}

func TestBadCallsAreRefusedBeforeTheyCanSpoilABatch(t *testing.T) {
	f, c := newFakeCluster(t, nil)
	for _, test := range []struct {
		service string
		request *apiv1.CommitRequest
		options Options
		want    reason.Reason
	}{
		{"pay", nil, Options{}, reason.Unauthenticated},
		{"pay", commit("not \xff UTF-8"), Options{}, reason.Invalid},
		{"pay", commit(strings.Repeat("k", maxStreamed)), Options{}, reason.TooLarge},
		{
			"pay", &apiv1.CommitRequest{Token: tokenFor("pay"), Payload: make([]byte, 1<<20+1)}, Options{},
			reason.TooLarge,
		},
		{"pay", commit("k"), Options{Node: "n9"}, reason.Invalid},
		{"tickets", commit("k"), Options{}, reason.Forbidden},
		{"authority", commit("k"), Options{}, reason.Invalid},
		{"later", commit("k"), Options{}, reason.Invalid},
	} {
		if got := <-start(patient(t), c, test.service, test.request, test.options); reason.Of(got.err) != test.want {
			t.Errorf("%s got %v, want %s", test.service, got.err, test.want)
		}
	}
	if sent := f.nodes[0].calls.Load(); sent != 0 {
		t.Errorf("%d were sent", sent)
	}
	f.addService("later")
	if got := <-start(patient(t), c, "later", commit("k"), Options{}); got.err != nil {
		t.Errorf("a service that was added got %v", got.err)
	}
}

func TestTheReasonSpeaksForEveryAttempt(t *testing.T) {
	for _, test := range []struct {
		answers []reason.Reason
		// cancel ends the call while the last answer is being repeated.
		cancel, once bool
		want         reason.Reason
	}{
		{answers: []reason.Reason{reason.StaleView, reason.Overloaded, reason.InProgress, reason.OutcomeUnknown, ""}},
		{answers: []reason.Reason{reason.StaleView, ""}, once: true, want: reason.StaleView},
		{answers: []reason.Reason{reason.Unavailable, reason.Invalid}, want: reason.Invalid},
		{answers: []reason.Reason{reason.OutcomeUnknown, reason.Revoked}, want: reason.Revoked},
		{
			answers: []reason.Reason{reason.OutcomeUnknown, reason.StaleView, reason.Unauthenticated},
			want:    reason.OutcomeUnknown,
		},
		{answers: []reason.Reason{reason.InProgress, reason.StaleView}, cancel: true, want: reason.OutcomeUnknown},
	} {
		ctx, cancel := context.WithCancel(patient(t))
		var attempts atomic.Int64
		_, c := newFakeCluster(t, func(n *fakeNode) {
			n.onCommit = func(string, *apiv1.CommitRequest) error {
				i := min(int(attempts.Add(1)), len(test.answers))
				if test.cancel && i == len(test.answers) {
					cancel()
				}
				if r := test.answers[i-1]; r != "" {
					return r.Errorf("scripted")
				}
				return nil
			}
		})
		got := <-start(ctx, c, "pay", commit("k"), Options{Once: test.once, Node: "n1"})
		_, typed := errors.AsType[*reason.Error](got.err)
		if reason.Of(got.err) != test.want || typed != (test.want != "") {
			t.Errorf("%v ended as %v, want %q", test.answers, got.err, test.want)
		}
		cancel()
	}
}

func TestCallsMoveOnWhenTheLeaderFails(t *testing.T) {
	for fault, inflict := range map[string]func(*fakeNode){
		"killed":  func(n *fakeNode) { n.cutOff.Store(true); n.kill() },
		"paused":  func(n *fakeNode) { n.paused.Store(true) },
		"cut off": func(n *fakeNode) { n.cutOff.Store(true) },
	} {
		t.Run(fault, func(t *testing.T) {
			f, c := newFakeCluster(t, nil)
			if _, err := c.Commit(patient(t), "pay", commit("before")); err != nil {
				t.Fatal(err)
			}
			inflict(f.nodes[0])
			committed, revoked := start(patient(t), c, "pay", commit("during"), Options{}), make(chan error)
			go func() {
				_, err := c.Revoke(patient(t), &apiv1.RevokeRequest{Issuer: "ci"})
				revoked <- err
			}()
			// The calls get as far as they can before the election, and are lost there.
			waitsAt, calls := f.nodes[1], int64(2)
			if fault == "cut off" {
				waitsAt, calls = f.nodes[0], 3
			}
			eventually(t, "both calls have arrived", func() bool {
				return waitsAt.calls.Load()+f.nodes[2].calls.Load() >= calls
			})
			f.elect()
			if got, err := <-committed, <-revoked; got.err != nil || err != nil {
				t.Errorf("the commit got %v, and the revoke %v", got.err, err)
			}
		})
	}
}

func TestAHintIsFollowedUnlessTheCallerChoseTheNode(t *testing.T) {
	f, c := newFakeCluster(t, nil)
	for _, n := range f.nodes {
		n.leader.Store(3)
	}
	answeredBy := func(options Options) string {
		return (<-start(patient(t), c, "pay", commit("k"), options)).response.GetReceipt().GetId()
	}
	eventually(t, "calls go to n3", func() bool { return answeredBy(Options{}) == "n3" })
	f.nodes[1].leader.Store(1)
	if chosen, next := answeredBy(Options{Node: "n2"}), answeredBy(Options{}); chosen != "n2" || next == "n1" {
		t.Errorf("the calls went to %s and %s", chosen, next)
	}
}

func TestAStuckPartitionIsBoundedAndHoldsUpNoOther(t *testing.T) {
	_, c := newFakeCluster(t, func(n *fakeNode) {
		n.onCommit = func(service string, _ *apiv1.CommitRequest) error {
			if service == "mail" {
				return errSwallow
			}
			return nil
		}
	})
	var stuck sync.WaitGroup
	var overloaded, ended atomic.Int64
	request := commit("k")
	stuck.Add(maxCalls + 10)
	for range maxCalls + 10 {
		c.CommitFunc(t.Context(), "mail", request, Options{}, func(_ *apiv1.CommitResponse, err error) {
			if r := reason.Of(err); r == reason.Overloaded {
				overloaded.Add(1)
			} else if r == reason.OutcomeUnknown || r == reason.Unavailable {
				ended.Add(1)
			}
			stuck.Done()
		})
	}
	if _, err := c.Commit(patient(t), "pay", request); err != nil {
		t.Error(err)
	}
	c.Close()
	stuck.Wait()
	if overloaded.Load() != 10 || ended.Load() != maxCalls {
		t.Errorf("%d were refused, and %d ended with the client", overloaded.Load(), ended.Load())
	}
	if _, err := c.Commit(t.Context(), "pay", request); reason.Of(err) != reason.Unavailable {
		t.Errorf("a closed client got %v", err)
	}
}

func TestAnUnansweredCallIsUnknownAndAnUnsentOneIsNot(t *testing.T) {
	f, c := newFakeCluster(t, nil)
	f.nodes[0].paused.Store(true)
	f.nodes[1].kill()
	eventually(t, "a call that times out has been sent", func() bool {
		got := <-start(t.Context(), c, "pay", commit("k"), Options{Node: "n1", Timeout: 50 * time.Millisecond})
		return reason.Of(got.err) == reason.OutcomeUnknown
	})
	if got := <-start(patient(t), c, "pay", commit("k"),
		Options{Node: "n2", Once: true}); reason.Of(got.err) != reason.Unavailable {
		t.Errorf("a dead node got %v", got.err)
	}
}

func TestEveryCallbackRunsOnceThroughFaultsAndCallsAreBatched(t *testing.T) {
	const calls = 20_000
	f, c := newFakeCluster(t, nil)
	var open sync.WaitGroup
	runs, ctx := make([]atomic.Int32, calls), patient(t)
	open.Add(calls)
	for i := range calls {
		if i == calls/2 {
			f.elect()
			f.nodes[0].kill()
		}
		c.CommitFunc(ctx, "pay", commit(strconv.Itoa(i)), Options{}, func(_ *apiv1.CommitResponse, err error) {
			if err != nil || runs[i].Add(1) != 1 {
				t.Errorf("call %d got %v, or a second answer", i, err)
			}
			open.Done()
		})
	}
	open.Wait()
	if batches := f.nodes[0].batches.Load() + f.nodes[1].batches.Load() + f.nodes[2].batches.Load(); batches >= calls {
		t.Errorf("%d calls took %d batches", calls, batches)
	}
}

func TestARevokeKeepsItsRequestIDUntilAcknowledged(t *testing.T) {
	var mu sync.Mutex
	var ids []string
	script := []error{
		reason.OutcomeUnknown.Errorf("lost"), reason.Pending.Errorf("mail"), reason.Pending.Errorf("mail"), nil,
	}
	_, c := newFakeCluster(t, func(n *fakeNode) {
		n.onRevoke = func(ctx context.Context, r *apiv1.RevokeRequest) error {
			mu.Lock()
			defer mu.Unlock()
			ids = append(ids, r.RequestId+" "+rpc.Key(ctx))
			return script[min(len(ids), len(script))-1]
		}
	})
	request := &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{{Root: "a", Epoch: 1}, {Root: "b"}}}
	if _, err := c.Revoke(patient(t), request); reason.Of(err) != reason.Pending {
		t.Errorf("Revoke got %v", err)
	}
	if _, err := c.RevokeAndWait(patient(t), request); err != nil {
		t.Errorf("RevokeAndWait got %v", err)
	}
	got := slices.Compact(ids)
	if request.RequestId == "" || !slices.Equal(got, []string{request.RequestId + " secret"}) {
		t.Errorf("the request has the id %q, and the node saw %q", request.RequestId, got)
	}
}

func TestAReusedIDDoesNotHideThatAnEarlierAttemptMayHaveStoppedRoots(t *testing.T) {
	for method, afterDoubt := range map[string]reason.Reason{
		apiv1.Authority_Revoke_FullMethodName:  reason.OutcomeUnknown,
		apiv1.Authority_Suspend_FullMethodName: reason.OutcomeUnknown,
		apiv1.Authority_Resume_FullMethodName:  reason.KeyReused,
	} {
		c, reused := &call{unary: &unary{}, method: method}, reason.KeyReused.Errorf("used")
		if err := c.verdict(reused); reason.Of(err) != reason.KeyReused {
			t.Errorf("a first attempt of %s ends as %v", method, err)
		}
		c.note(reason.OutcomeUnknown.Errorf("lost"))
		if err := c.verdict(reused); reason.Of(err) != afterDoubt || !strings.Contains(err.Error(), "used") {
			t.Errorf("a second attempt of %s ends as %v", method, err)
		}
	}
}

func TestAListOfPermitsSaysWhenItIsIncomplete(t *testing.T) {
	_, c := newFakeCluster(t, nil)
	var got []string
	for permit, err := range c.Permits(patient(t), nil) {
		got = append(got, permit.GetKey()+string(reason.Of(err)))
	}
	if want := []string{"a", "b", "c", "UNAVAILABLE"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// Each of these is refused before anything is dialed.
func TestBadConfigurationsAreRefused(t *testing.T) {
	for want, config := range map[string]Config{
		"no URL":           {},
		"plain text":       {URLs: []string{"http://rootfence.invalid:7400"}},
		"not a node's URL": {URLs: []string{"rootfence.invalid:7400"}},
		"line break":       {URLs: []string{"https://rootfence.invalid"}, Key: "secret\n"},
	} {
		_, err := New(t.Context(), config)
		if reason.Of(err) != reason.Invalid || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestNewSkipsDeadAndSilentNodes(t *testing.T) {
	f, c := newFakeCluster(t, nil)
	var urls []string
	for _, n := range c.Map().Nodes {
		urls = append(urls, n.Url)
	}
	f.nodes[0].kill()
	f.nodes[1].paused.Store(true)
	if _, err := New(t.Context(), Config{URLs: urls[:1]}); reason.Of(err) != reason.Unavailable {
		t.Errorf("a dead node alone got %v", err)
	}
	other, err := New(t.Context(), Config{URLs: urls})
	if err != nil {
		t.Fatal(err)
	}
	other.Close()
}

func TestReadClusterFile(t *testing.T) {
	dir := t.TempDir()
	read := func(text string) (*ClusterFile, error) {
		path := filepath.Join(dir, "cluster.json")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return ReadClusterFile(path)
	}
	file, err := read(
		"\uFEFF{\"operatorKey\": \"k\",\r\n" +
			"\"caFile\": \"cluster.json\", \"nodes\": [{\"url\": \"https://a\", \"services\": [\"pay\"]}]}\r\n")
	if err != nil || file.CAFile != filepath.Join(dir, "cluster.json") || !file.Nodes[0].Hosts("pay") ||
		file.Nodes[0].Hosts("") {
		t.Fatalf("got %+v, %v", file, err)
	}
	if _, err := file.Config(); err == nil || !strings.Contains(err.Error(), "no PEM certificate") {
		t.Errorf("a caFile without certificates got %v", err)
	}
	for text, want := range map[string]string{
		"": "not a cluster file", "{}": "no nodes", `{"version": 2}`: "version 2",
	} {
		if _, err := read(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q got %v, want %q", text, err, want)
		}
	}
}

// BenchmarkCommitFunc includes the fake node, which runs in the same process.
func BenchmarkCommitFunc(b *testing.B) {
	_, c := newFakeCluster(b, nil)
	request, window := commit("effect-1234567"), make(chan struct{}, 2048)
	done := func(_ *apiv1.CommitResponse, err error) {
		<-window
		if err != nil {
			b.Error(err)
		}
	}
	b.ReportAllocs()
	for b.Loop() {
		window <- struct{}{}
		c.CommitFunc(context.Background(), "pay", request, Options{}, done)
	}
	for range cap(window) {
		window <- struct{}{}
	}
}

func TestAMadeUpIDNeedsNoSecondShard(t *testing.T) {
	shards := []*apiv1.Group{
		{Id: uint32(topology.Control), Kind: topology.KindControl, Members: []uint64{1}},
		{Id: 2, Kind: topology.KindAuthority, Members: []uint64{1}, LastSlot: 32767},
		{Id: 3, Kind: topology.KindAuthority, Members: []uint64{1}, FirstSlot: 32768, LastSlot: 65535},
	}
	m, err := topology.New(&apiv1.ClusterMap{Nodes: []*apiv1.Node{{Id: 1, Name: "one"}}, Groups: shards})
	if err != nil {
		t.Fatal(err)
	}
	c := &Client{}
	c.routes.Store(&routes{Map: m})
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for range 40 {
		roots := []*apiv1.RootEpoch{{Root: "a"}}
		revoke, suspend := &apiv1.RevokeRequest{Roots: roots}, &apiv1.SuspendRequest{Roots: roots}
		resume := &apiv1.ResumeRequest{Roots: roots}
		_, _ = c.Revoke(ended, revoke)
		_, _ = c.Suspend(ended, suspend)
		_, _ = c.Resume(ended, resume)
		for _, id := range []string{
			revoke.RequestId, revocation.SuspendPin(suspend.RequestId), revocation.ResumePin(resume.RequestId),
		} {
			if id == "" || id[0] == '\n' {
				t.Fatalf("the pin %q has no id", id)
			}
			if m.Shard(ident.SlotOf(id)) != m.Shard(ident.SlotOf("a")) {
				t.Fatalf("another shard keeps %q", id)
			}
		}
	}
}
