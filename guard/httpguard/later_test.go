package httpguard_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/must"
)

// do has a guard of the service's own do one effect, whose upstream answers with the result.
func (r *rig) do(t *testing.T, effect guard.Effect, result guard.Result) *guardtest.Root {
	root, g := r.root(t), localtest.Connect(t, r.File).Guard(service)
	effect.Token, effect.Key = root.Token, "k"
	act := func(context.Context, guard.Attempt, []byte) (guard.Result, error) { return result, nil }
	localtest.Eventually(t, func() error {
		_, err := g.Do(t.Context(), effect, guard.Func(act))
		return err
	})
	return root
}

func TestALaterDeclarationGoesByTheCallAndNotItsLabel(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(echo), false)
	timedOut := guard.Result{Status: http.StatusGatewayTimeout}
	payout := r.do(t, guard.Effect{Operation: "POST /search", Call: "POST /payouts"}, timedOut)
	transaction := r.do(t, guard.Effect{Operation: "charge", Voidable: true}, timedOut)
	search := r.do(t, guard.Effect{Operation: "look something up", Call: "POST /search"}, timedOut)
	tool := r.do(t, guard.Effect{Operation: "find", Call: "tool:find", Voidable: true}, timedOut)
	r.declare(t, &apiv1.Declarations{NoEffects: []string{"POST /search", "tool:*"}})
	payout.RevokeAndBeHeldUp()
	transaction.RevokeAndBeHeldUp()
	r.checkLedger(t, search, "read")
	r.checkLedger(t, tool, "read")
}

func TestADeclaredTimeEndsNoTask(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(echo), false)
	r.declare(t, &apiv1.Declarations{FinishedWithinMs: 1})
	task := r.do(t, guard.Effect{}, guard.Result{Kind: guard.Started, ExternalRef: `t1 private:{"task":"t1"}`})
	r.checkLedger(t, r.do(t, guard.Effect{}, guard.Result{Kind: guard.Started, ExternalRef: "other"}), "unknown")
	task.RevokeAndBeHeldUp()
}

func TestNoRowHasThePrivatePartOfAReference(t *testing.T) {
	t.Parallel()
	const ref = "job-7 private:sesame"
	r := newRig(t, http.HandlerFunc(echo), false)
	r.set(t, followingJobs("Location"))
	r.declare(t, &apiv1.Declarations{ReadsHaveNoEffects: true})
	operator := localtest.Connect(t, r.File)

	read := r.root(t)
	request{line: "GET /?status=202&header=Location:/v1/jobs/7%3Fsesame", token: read.Token}.send(t, r.proxies[0], "")
	byHolder := r.do(t, guard.Effect{}, guard.Result{ExternalRef: ref})
	byPerson := r.do(t, guard.Effect{}, guard.Result{Kind: guard.Started})
	must.Get(operator.SettlePermit(t.Context(), &apiv1.SettlePermitRequest{
		Permit: byPerson.OpenPermits()[0], Outcome: "committed", ExternalRef: ref, Note: "seen",
	}))
	for _, root := range []*guardtest.Root{read, byHolder, byPerson} {
		root.Revoke()
		if rows := r.ledger(t, root); len(rows) != 1 || !strings.Contains(rows[0].ExternalRef, "7") ||
			strings.Contains(rows[0].ExternalRef, "sesame") {
			t.Errorf("an export has %v", rows)
		}
	}
}

func TestACallWithNoEffectsWaitsForNoHolder(t *testing.T) {
	t.Parallel()
	holds := newHolds(t)
	r := newRig(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Request-Id") == "" {
			holds.hold(r.URL.Path)
		}
	}), false)
	r.declare(t, &apiv1.Declarations{NoEffects: []string{"POST /first/*"}})
	begin := func(line, proxy string) (*guardtest.Root, request) {
		root := r.root(t)
		q := request{line: line, token: root.Token, key: "k"}
		go q.sendUntilTaken(t.Context(), proxy)
		<-holds.arrived
		return root, q
	}
	flowing, _ := begin("POST /chat/held", r.proxies[0])
	write, _ := begin("POST /orders/held", r.proxies[1])
	orphan, _ := begin("POST /chat/held", r.proxies[1])
	read, _ := begin("GET /held", r.proxies[1])
	_, retry := begin("POST /first/held", r.proxies[1])
	must.Do(t, r.Kill(r.nodes[1]))

	localtest.Eventually(t, func() error {
		_, err := localtest.Connect(t, r.File).Cluster(client.Options{}).Declare(t.Context(), &apiv1.DeclareRequest{
			Service: service, Add: true,
			Declarations: &apiv1.Declarations{NoEffects: []string{"POST /chat/*"}, ReadsHaveNoEffects: true},
		})
		return err
	})
	for _, root := range []*guardtest.Root{flowing, orphan, read} {
		r.checkLedger(t, root, "read")
	}
	write.RevokeAndBeHeldUp()
	retry.headers = []string{"X-Request-Id: 2"}
	retry.send(t, r.proxies[0], "")
}

func TestAnOutcomeDoesNotDependOnWhenTheOwnerDeclares(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(echo), false)
	cluster := localtest.Connect(t, r.File).Cluster(client.Options{})
	withdraw := func() { must.Get(cluster.Declare(t.Context(), &apiv1.DeclareRequest{Service: service})) }
	outcomeOf := func(root *guardtest.Root) string {
		root.Revoke()
		return r.ledger(t, root)[0].Outcome
	}
	for _, declarations := range []*apiv1.Declarations{
		{FinalStatuses: []int32{202, 500}}, {ReadsHaveNoEffects: true}, {NoEffects: []string{"GET /*"}},
		{FinalStatuses: []int32{500}, ReadsHaveNoEffects: true},
	} {
		for _, status := range []int{http.StatusAccepted, http.StatusInternalServerError} {
			read := func() *guardtest.Root {
				return r.do(t, guard.Effect{Operation: "GET /a", Read: true}, guard.Result{Status: status})
			}
			withdraw()
			before := read()
			r.declare(t, declarations)
			if early, late := outcomeOf(before), outcomeOf(read()); early != late {
				t.Errorf("with %v, a read's %d is %s, and %s if it came first", declarations, status, late, early)
			}
		}
	}
}

func TestACallOutlastsTheDeclarationThatItWasAdmittedWith(t *testing.T) {
	t.Parallel()
	holds := newHolds(t)
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		holds.hold(r.URL.Path)
		echo(w, r)
	}), false)
	cluster := localtest.Connect(t, r.File).Cluster(client.Options{})
	for line, want := range map[string]string{
		"GET /held?body=a": "committed", "POST /held?body=a&status=409": "refused",
	} {
		r.declare(t, &apiv1.Declarations{ReadsHaveNoEffects: true, NotProcessedStatuses: []int32{409}})
		root, answered := r.root(t), make(chan reply, 1)
		q := request{line: line, token: root.Token, key: "k"}
		go func() { answered <- q.sendUntilTaken(t.Context(), r.proxies[0]) }()
		release := <-holds.arrived
		must.Get(cluster.Declare(t.Context(), &apiv1.DeclareRequest{Service: service}))
		close(release)
		if a := <-answered; a.outcome() != want {
			t.Fatalf("%s got %v, want %s", line, a, want)
		}
		if a := q.send(t, r.proxies[1], ""); a.body != "a" || !a.replayed() {
			t.Errorf("the retry of %s got %v", line, a)
		}
		r.checkLedger(t, root, want)
	}
}

func TestAnErrorFreesTheKeyOfAReadThatHasNoEffects(t *testing.T) {
	t.Parallel()
	var status atomic.Int32
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(int(status.Load()))
	}), false)
	r.declare(t, &apiv1.Declarations{ReadsHaveNoEffects: true, NoEffects: []string{"GET /search"}})
	q := request{line: "GET /search", token: r.root(t).Token, key: "k"}
	for _, want := range []int32{503, 501, 200} {
		status.Store(want)
		if a := q.send(t, r.proxies[0], ""); a.status != int(want) || a.outcome() != "read" {
			t.Fatalf("got %v, want %d", a, want)
		}
	}
	if a := q.send(t, r.proxies[1], ""); !a.replayed() {
		t.Errorf("the retry of a success got %v", a)
	}
}

func TestTheDeclaredTimeRunsAfterAPanic(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(echo), false)
	r.declare(t, &apiv1.Declarations{FinishedWithinMs: 1})
	root, g := r.root(t), localtest.Connect(t, r.File).Guard(service)
	localtest.Eventually(t, func() (err error) {
		defer func() { _ = recover() }()
		panics := func(context.Context, guard.Attempt, []byte) (guard.Result, error) { panic("a bug") }
		_, err = g.Do(t.Context(), guard.Effect{Token: root.Token, Key: "k"}, guard.Func(panics))
		return err
	})
	r.checkLedger(t, root, "unknown")
}
