//go:build integration

package sdksuite

import (
	"crypto/sha256"
	"fmt"
	"syscall"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/token"
)

// answered is an effect whose upstream answers with the status, or times out if it is 0.
func (w *world) answered(key string, status int) request {
	return request{Op: "answer", Token: w.token, Service: externalService, Key: key, Status: status}
}

// permits returns the open permits by their keys.
func (w *world) permits() map[string]*apiv1.Permit {
	permits := map[string]*apiv1.Permit{}
	for permit, err := range w.operator.Permits(w.t.Context(), &apiv1.ListPermitsRequest{}) {
		must.Do(w.t, err)
		permits[permit.Key] = permit
	}
	return permits
}

func outsideAnswers(w *world) {
	a := w.agent()
	parsed, err := token.Parse(w.token)
	must.Do(w.t, err)
	digest := sha256.Sum256(nil)
	for status, want := range map[int]struct{ first, sameKey, wouldEnd string }{
		201: {"committed", "replayed committed", ""},
		404: {"refused", "replayed refused", ""},
		429: {"not_processed", "committed", ""},
		501: {"unknown", "replayed unknown", ""},
		202: {"open", "replayed open", "final-status=202"},
		500: {"open", "IN_PROGRESS", "final-status=500"},
		0:   {"OUTCOME_UNKNOWN", "IN_PROGRESS", "finished-within"},
	} {
		key := fmt.Sprint(status)
		first := w.expect(a.begin(w.answered(key, status))(), want.first)
		inGo := guard.Attempt{
			Service: externalService, Carrier: parsed.Carrier, Key: key, PayloadDigest: digest[:],
			KeyScope: guard.ServiceScope,
		}.UpstreamKey()
		if first.Reason == "" && first.UpstreamKey != inGo {
			w.t.Errorf("%d: the upstream's key is %s, and in Go %s", status, first.UpstreamKey, inGo)
		}
		again := a.begin(w.answered(key, 200))()
		told := again.told()
		if again.Replayed {
			told = "replayed " + told
		}
		if told != want.sameKey || again.Replayed && again.Result != "the answer" {
			w.t.Errorf("%d: the same key got %+v, want %s", status, again, want.sameKey)
		}
		permit := w.permits()[key]
		if permit.GetWouldEnd() != want.wouldEnd || permit != nil && permit.HolderState != "stopped" {
			w.t.Errorf("%d: the permit is %v, want one that %q would end", status, permit, want.wouldEnd)
		}
	}
	w.expect(a.begin(w.answered("no body", 202))(), "open")
	if again := w.expect(a.begin(w.answered("no body", 200))(), "open"); !again.Replayed || again.Result != "" {
		w.t.Errorf("after a 202 with no body, the same key got %+v", again)
	}
	w.cut()
}

func declaredAnswers(w *world) {
	_, err := w.operator.Cluster(client.Options{}).Declare(w.t.Context(), &apiv1.DeclareRequest{
		Service: externalService,
		Declarations: &apiv1.Declarations{
			FinalStatuses:      []int32{202, 500},
			ReadsHaveNoEffects: true,
			FinishedWithinMs:   500,
		},
	})
	must.Do(w.t, err)
	a, probes := w.agent(), 0
	localtest.Eventually(w.t, func() error {
		probes++
		read := w.answered(fmt.Sprint("read ", probes), 200)
		read.Read = true
		if got := a.decide(read); got.Outcome != "read" {
			return fmt.Errorf("the sink does not know the declarations yet: %+v", got)
		}
		return nil
	})
	for status, outcome := range map[int]string{202: "committed", 500: "unknown"} {
		got := w.expect(a.decide(w.answered(fmt.Sprint(status), status)), outcome)
		if got.Declaration != fmt.Sprint("final-status=", status) {
			w.t.Errorf("%d relies on %q", status, got.Declaration)
		}
	}
	lostRead := w.answered("a read that times out", 0)
	lostRead.Read = true
	w.expect(a.begin(lostRead)(), "OUTCOME_UNKNOWN")
	// The declared time ends this one, since its holder reports that it has stopped sending.
	w.expect(a.begin(w.answered("timeout", 0))(), "OUTCOME_UNKNOWN")
	w.revoke()
}

func unvoidable(w *world) {
	holder := w.agent()
	w.expect(holder.begin(w.answered("mail", 0))(), "OUTCOME_UNKNOWN")
	w.upstream.catch(holder, w.guarded("row"), "/before")
	holder.signal(syscall.SIGKILL)
	w.resolver()
	w.cut()
	localtest.Eventually(w.t, func() error {
		if w.permits()["row"] != nil {
			return fmt.Errorf("the resolver has not voided %v", w.permits()["row"])
		}
		return nil
	})
	w.cut()
	if w.permits()["mail"] == nil {
		w.t.Error("the resolver settled an attempt that is not voidable")
	}
}
