package automation

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"golang.org/x/time/rate"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/atomicfile"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/webhooks"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/guides"
)

func TestTheGuideToWebhooks(t *testing.T) { guides.Run(t, "docs/webhooks.md") }

type event struct {
	Type string
	Data struct {
		Root, State                    string
		Epoch, Revision, Indeterminate int
		WaitingOn                      []struct{ Step, Service string }
	}
	header http.Header
	body   []byte
}

// receiver keeps the events that it accepts. Its rule gives the status of each, or 0 to never answer.
type receiver struct {
	*httptest.Server
	mu       sync.Mutex
	rule     func(event) int
	attempts []event
	accepted map[string]event
}

func always(status int) func(event) int { return func(event) int { return status } }

func newReceiver(t *testing.T, rule func(event) int) *receiver {
	r := &receiver{rule: rule, accepted: map[string]event{}}
	r.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		e := event{header: request.Header, body: body}
		if err != nil || json.Unmarshal(body, &e) != nil {
			w.WriteHeader(http.StatusBadRequest)
		} else if status := r.take(e); status != 0 {
			w.WriteHeader(status)
		} else {
			<-request.Context().Done()
		}
	}))
	t.Cleanup(r.Close)
	return r
}

func (r *receiver) take(e event) (status int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.attempts = append(r.attempts, e)
	if status = r.rule(e); status == http.StatusOK {
		r.accepted[e.Type+" "+e.Data.Root] = e
	}
	return status
}

func (r *receiver) answer(rule func(event) int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rule = rule
}

func (r *receiver) tried() []event {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.attempts)
}

func (r *receiver) await(f *fleet.Fleet, kind, root string) (e event) {
	f.Helper()
	f.Until(kind+" of "+root+" has arrived", func() (found bool) {
		r.mu.Lock()
		defer r.mu.Unlock()
		e, found = r.accepted[kind+" "+root]
		return found
	})
	return e
}

func verify(secret string, e event) error {
	verifier, err := standard.NewWebhook(secret)
	if err != nil {
		return err
	}
	return verifier.Verify(e.body, e.header)
}

func cluster(f *fleet.Fleet) apiv1.ClusterClient { return f.Client.Cluster(client.Options{}) }

func undelivered(f *fleet.Fleet, want uint64) {
	f.Helper()
	f.Until(fmt.Sprint(want, " events are undelivered"), func() bool {
		list, err := cluster(f).ListWebhooks(f.Ctx, &apiv1.ListWebhooksRequest{})
		return err == nil && len(list.Unreachable) == 0 && list.Webhooks[0].Undelivered == want
	})
}

func awaitProblem(f *fleet.Fleet, part string) {
	f.Helper()
	f.Until("the status says "+part, func() bool {
		health, _ := cluster(f).GetHealth(f.Ctx, &apiv1.GetHealthRequest{})
		return strings.Contains(strings.Join(health.GetProblems(), "\n"), part)
	})
}

// writeOnAuthorities puts a file of secrets where each authority node looks for it.
func writeOnAuthorities(f *fleet.Fleet, path func(dir, name string) string, name, text string) {
	for _, n := range f.Cluster.File.Nodes {
		f.Must(atomicfile.Write(path(filepath.Dir(n.Config), name), []byte(text), 0o600))
	}
}

// Each node is killed while it has requests open to a receiver that never answers, and then all are at once.
func TestEveryCertificateIsAnnouncedAcrossFailovers(t *testing.T) {
	r := newReceiver(t, always(0))
	f := fleet.Start(t, local.Spec{Colocate: true, Shards: 3, Services: fleet.StandIns("tickets"), Webhook: r.URL})
	var roots []string
	revoke := func(n int) {
		for range n {
			roots = append(roots, fmt.Sprint("run-", len(roots)))
			f.Root(roots[len(roots)-1], 1, "tickets")
		}
		f.Acknowledge(roots[len(roots)-n:]...)
	}
	for _, node := range f.Nodes("authority") {
		before := len(r.tried())
		revoke(40)
		f.Until("an attempt is open", func() bool { return len(r.tried()) > before })
		f.Must(f.Cluster.Kill(node))
		revoke(10)
		f.Must(f.Cluster.Restart(node))
		f.Must(f.Cluster.WaitReady(f.Ctx))
	}
	undelivered(f, uint64(len(roots)))
	f.Each(f.Cluster.Kill, f.Nodes("authority")...)
	attempts := 0
	r.answer(func(event) int { attempts++; return []int{200, 500, 200, 302, 200, 200, 410}[attempts%7] })
	f.Each(f.Cluster.Restart, f.Nodes("authority")...)
	for _, root := range roots {
		if e := r.await(f, "certificate.final", root); e.Data.Epoch != 1 || e.Data.State != "acknowledged" {
			t.Errorf("the event is %s", e.body)
		}
	}
	undelivered(f, 0)

	file, err := client.ReadClusterFile(f.Cluster.Path)
	f.Must(err)
	bodies := map[string][]byte{}
	for _, e := range r.tried() {
		f.Must(verify(file.WebhookSecret, e))
		id := e.header.Get("webhook-id")
		if first, repeated := bodies[id]; repeated && !bytes.Equal(first, e.body) {
			t.Errorf("%s was %s, and then %s", id, first, e.body)
		}
		if e.Type == "certificate.final" {
			bodies[id] = e.body
		}
	}
	if len(bodies) != len(roots) {
		t.Errorf("%d certificates have %d ids", len(roots), len(bodies))
	}
}

func TestAReceiverThatLimitsItsRateIsNotFlooded(t *testing.T) {
	limit := rate.NewLimiter(30, 30)
	r := newReceiver(t, func(event) int { return map[bool]int{true: 200, false: 429}[limit.Allow()] })
	f := fleet.Start(t, local.Spec{Colocate: true, Shards: 4, Services: fleet.StandIns("tickets"), Webhook: r.URL})
	roots := make([]string, 150)
	for i := range roots {
		roots[i] = fmt.Sprint("run-", i)
		f.Root(roots[i], 1, "tickets")
	}
	f.Acknowledge(roots...)
	for _, root := range roots {
		r.await(f, "certificate.final", root)
	}
	if t.Logf("%d requests for %d events", len(r.tried()), len(roots)); len(r.tried()) > 3*len(roots) {
		t.Error("that is too many")
	}
}

func TestAStuckRevokeItsCertificateAndItsRevisionAreAnnounced(t *testing.T) {
	r := newReceiver(t, always(http.StatusOK))
	f := fleet.Start(t, local.Spec{Colocate: true, Shards: 1, Services: fleet.StandIns("crm"), Webhook: r.URL})
	carrier := f.Root("run", 1, "crm")[0]
	admitted, err := f.Client.Sink("crm", client.Options{}).Admit(f.Ctx, &apiv1.AdmitRequest{
		Token: carrier.Token, Key: "k", Holder: "holder", PayloadDigest: make([]byte, 32),
	})
	f.Must(err)
	f.Pending(fleet.Revocation("run"))
	stuck := r.await(f, "revoke.stuck", "run")
	if waits := stuck.Data.WaitingOn; len(waits) != 1 || waits[0].Step != "permit" || waits[0].Service != "crm" {
		t.Errorf("the event is %s", stuck.body)
	}
	_, err = f.Client.SettlePermit(f.Ctx, &apiv1.SettlePermitRequest{
		Permit: admitted.Permit, Outcome: "unknown", UpstreamFinished: true, Note: "the call timed out",
	})
	f.Must(err)
	if e := r.await(f, "certificate.final", "run"); e.Data.Indeterminate != 1 || !f.Certificate("run").Final {
		t.Errorf("the event is %s", e.body)
	}
	_, err = f.Client.AmendOutcome(f.Ctx, &apiv1.AmendOutcomeRequest{
		Service: "crm", Carrier: carrier.Id, Key: "k", Outcome: "committed", Note: "the CRM has it",
	})
	f.Must(err)
	if e := r.await(f, "certificate.revised", "run"); e.Data.Indeterminate != 0 || e.Data.Revision != 1 {
		t.Errorf("the event is %s", e.body)
	}
}

func TestAWebhookIsSetMovedAndGivenANewSecret(t *testing.T) {
	refusing, r := newReceiver(t, always(http.StatusInternalServerError)), newReceiver(t, always(http.StatusOK))
	f := fleet.Start(t, local.Spec{Colocate: true, Shards: 1, Services: fleet.StandIns("tickets")})
	set := func(name, url string) error {
		_, err := cluster(f).SetWebhook(f.Ctx, &apiv1.SetWebhookRequest{Name: name, Url: url})
		return err
	}
	revoke := func(root string) {
		f.Root(root, 1, "tickets")
		f.Acknowledge(root)
	}
	f.Want(set("../keys", r.URL), reason.Invalid)
	f.Want(set("pager", strings.Replace(r.URL, "//", "//user:password@", 1)), reason.Invalid)
	revoke("before")
	f.Certificate("before")
	f.Must(set("pager", refusing.URL+"/private-path"))
	revoke("first")
	awaitProblem(f, "cannot sign the events of webhook pager")

	old, next := webhooks.NewSecret(), webhooks.NewSecret()
	writeOnAuthorities(f, webhooks.SecretPath, "pager", "\ufeff# as Notepad saves it\r\n"+old+" \r\n"+next+"\r\n")
	awaitProblem(f, "webhook pager has events that it did not accept: it answered with the status 500")
	r.answer(func(e event) int { return map[bool]int{true: 400, false: 200}[e.Data.Root == "poison"] })
	f.Must(set("pager", r.URL))
	for _, secret := range []string{old, next} {
		f.Must(verify(secret, r.await(f, "certificate.final", "first")))
	}
	writeOnAuthorities(f, webhooks.SecretPath, "pager", next)
	revoke("poison")
	revoke("second")
	if e := r.await(f, "certificate.final", "second"); verify(next, e) != nil || verify(old, e) == nil {
		t.Errorf("the signatures are %v", e.header)
	}
	undelivered(f, 1)
	if slices.ContainsFunc(r.tried(), func(e event) bool { return e.Data.Root == "before" }) {
		t.Error("a certificate from before the webhook was announced")
	}
	audit, err := cluster(f).ListAuditEvents(f.Ctx, &apiv1.ListAuditEventsRequest{Action: "set-webhook"})
	f.Must(err)
	shown := fmt.Sprint(audit)
	for _, n := range f.Cluster.File.Nodes {
		log, err := os.ReadFile(f.Cluster.LogPath(n.Name))
		f.Must(err)
		shown += string(log)
	}
	if len(audit.Events) != 2 || strings.Contains(shown, "private-path") || strings.Contains(shown, old) {
		t.Errorf("the logs have %s", shown)
	}
}
