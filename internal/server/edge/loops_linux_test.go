package edge_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/reason"
)

// callsBy returns how many calls the edge has passed on in that way.
func (s *site) callsBy(url, way string) int {
	_, _, metrics := s.send(http.MethodGet, url+"/metrics", "")
	found := regexp.MustCompile(`rootfence_edge_calls_total{way="` + way + `"} (\d+)`).FindStringSubmatch(metrics)
	if found == nil {
		return 0
	}
	return must(strconv.Atoi(found[1]))
}

func (s *site) awaitLoops(url string) {
	s.t.Helper()
	enough := s.callsBy(url, "loop") + 100
	localtest.Eventually(s.t, func() error {
		if s.callsBy(url, "loop") < enough {
			return errors.New("the calls do not take the loops' links")
		}
		return nil
	})
}

func TestAStrangersCallsNeverTakeALoopsLink(t *testing.T) {
	t.Parallel()
	s := start(t, local.Spec{TLS: true, Colocate: true})
	url, token := s.EdgeURLs("")[0], localtest.Carrier(t, s.operator, "run", "billing")
	stranger, admit := s.inFrames(url), must(admission(token, "k").MarshalVT())
	for range 50 {
		if got := stranger("wrong", "billing", framing.Admit, admit); got.Error == nil {
			t.Fatalf("a wrong key got %v", got)
		}
	}
	if direct := s.callsBy(url, "loop"); direct > 0 {
		t.Errorf("%d of a stranger's calls took a loop's link", direct)
	}
	known, key := s.inFrames(url), s.serviceKey("billing")
	localtest.Eventually(t, func() error {
		if got := known(key, "billing", framing.Admit, admit); got.Permit == "" || s.callsBy(url, "loop") == 0 {
			return fmt.Errorf("a known caller got %v, or took no loop's link", got)
		}
		return nil
	})
}

func TestEveryAnswerFromALoopIsTrueWhileLeadersFail(t *testing.T) {
	t.Parallel()
	s := start(t, local.Spec{TLS: true})
	url, token := s.EdgeURLs("")[0], localtest.Carrier(t, s.operator, "run", "payments")
	var load traffic
	var callers sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	s.web.Transport.(*http.Transport).MaxIdleConnsPerHost = 16
	for caller := range 8 {
		callers.Go(func() { load.run(ctx, s, url, token, caller) })
	}
	var sinks []client.ClusterNode
	for _, n := range s.File.Nodes {
		if n.Hosts("payments") {
			sinks = append(sinks, n)
		}
	}
	// Whichever leads at first, one of them leads when its turn comes.
	for _, fault := range [][2]func(string) error{{s.Pause, s.Resume}, {s.Kill, s.Restart}} {
		for _, n := range sinks {
			s.awaitLoops(url)
			check(fault[0](n.Name))
			s.awaitLoops(url)
			awaitMore(t, &load.committed)
			check(errors.Join(fault[1](n.Name), s.WaitReady(ctx)))
		}
	}
	stop()
	callers.Wait()

	ledger := map[string]string{}
	for row, err := range s.operator.Acceptances(t.Context(), &apiv1.RootEpoch{Root: "run", Epoch: 1}) {
		ledger[must(row, err).Key] = row.Id
	}
	for _, a := range load.attempts {
		switch row := ledger[a.key]; {
		case a.err == nil && (a.reply.Replayed || a.reply.Receipt.Id != row):
			t.Fatalf("%s got %v, and the ledger has %q", a.key, &a.reply, row)
		case a.err != nil && row != "" && reason.Of(a.err) != reason.OutcomeUnknown:
			t.Fatalf("%s took effect, and got %v", a.key, a.err)
		}
	}
}
