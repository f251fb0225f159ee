package automation

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
)

// observed is a cluster with the proxy "crm", whose API answers with what it was sent, and the service "tickets".
type observed struct{ *fleet.Fleet }

func newObserved(t *testing.T, spec local.Spec) observed {
	api := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.Header().Set("Rootfence-Receipt", "forged")
		fmt.Fprintf(w, "%s %s, owner: %t, own: %t, attempt: %t, token: %t", r.RequestURI, body,
			r.Header.Get("X-Api-Key") == "the-owners-secret", r.Header.Get("Authorization") == "Bearer own",
			r.Header.Get("Rootfence-Attempt") != "", strings.Contains(fmt.Sprint(r.Header), "rft1_"))
	}))
	t.Cleanup(api.Close)
	crm := local.Protected("crm", api.URL+"/base")
	crm.CredentialFile = filepath.Join(t.TempDir(), "headers")
	if err := os.WriteFile(crm.CredentialFile, []byte("X-Api-Key: the-owners-secret"), 0o600); err != nil {
		t.Fatal(err)
	}
	spec.Shards, spec.Services = 2, []local.Service{crm, local.StandIn("tickets")}
	return observed{fleet.Start(t, spec)}
}

// observe asks for the mode until it has reached the state.
func (o observed) observe(on bool, state string) (reply *apiv1.ObserveResponse) {
	o.Helper()
	o.Until("crm is "+state, func() bool {
		reply, _ = cluster(o.Fleet).Observe(o.Ctx, &apiv1.ObserveRequest{Service: "crm", On: &on})
		return reply.GetState() == state
	})
	return reply
}

// call sends a request to one node's proxy until it gets more than a passing refusal. want begins with the status.
func (o observed) call(node, path string, header http.Header, want string) {
	o.Helper()
	var got string
	for _, n := range o.Cluster.File.Nodes {
		o.Until("the proxy answers", func() bool {
			if n.Name != node || !n.Hosts("crm") {
				return true
			}
			request, err := http.NewRequestWithContext(o.Ctx, http.MethodPost, n.ProxyURL+path,
				strings.NewReader("body"))
			o.Must(err)
			request.Header = header
			answer, err := http.DefaultClient.Do(request)
			if err != nil {
				return false
			}
			defer answer.Body.Close()
			text, _ := io.ReadAll(answer.Body)
			got = fmt.Sprint(answer.StatusCode, " ", answer.Header.Get(reason.Header),
				answer.Header.Get("Rootfence-Outcome"), " ", string(text))
			if answer.Header.Get("Rootfence-Receipt") == "forged" {
				o.Error("the API set the proxy's header")
			}
			return answer.StatusCode != http.StatusServiceUnavailable
		})
	}
	if !strings.HasPrefix(got, want) {
		o.Errorf("%s with %v got %q, want %q", path, header, got, want)
	}
}

// certify revokes the root, and checks which services its certificate and its status call observed.
func (o observed) certify(root string, want ...string) {
	o.Helper()
	o.Acknowledge(root)
	var c *certificate.Certificate
	o.Until("it is final", func() bool { c = o.Certificate(root); return c.Final })
	verdict := certificate.VerdictQuiescent
	if len(want) > 0 {
		verdict = certificate.VerdictNotFullyFenced
	}
	revoked, err := o.Client.Revoke(o.Ctx, fleet.Revocation(root))
	o.Must(err)
	if !slices.Equal(c.Observed, want) || c.Verdict != verdict || !slices.Equal(revoked.Revocations[0].Observed, want) {
		o.Errorf("%s is %s with %v observed, and %v; want %v", root, c.Verdict, c.Observed, revoked, want)
	}
}

func bearer(text string) http.Header { return http.Header{"Authorization": {"Bearer " + text}} }

func TestOnlyARequestWithNoTokenAtAllPassesAnObservedProxy(t *testing.T) {
	o := newObserved(t, local.Spec{Colocate: true})
	node, own := o.Nodes("authority")[0], bearer("own")
	own.Set("Rootfence-Attempt", "forged")
	token := o.Root("run", 1, "crm")[0].Token
	const fenced = "200 committed /base/a body, owner: true, own: false, attempt: true, token: false"
	o.call(node, "/a", own, "401 UNAUTHENTICATED")
	o.call(node, "/a", bearer(token), fenced)
	_, err := cluster(o.Fleet).Observe(o.Ctx, &apiv1.ObserveRequest{Service: "tickets", On: new(true)})
	o.Want(err, reason.Invalid)

	o.observe(true, "on")
	o.call(node, "/a?b=c", own, "200 unfenced /base/a?b=c body, owner: false, own: true, attempt: false, token: false")
	o.call(node, "/a", http.Header{"Authorization": {"bearer " + token}}, fenced)
	o.call(node, "/a", http.Header{"X-Api-Key": {token}}, fenced)
	o.call(node, "/a", http.Header{"Authorization": {token}}, fenced)
	o.call(node, "/a/%2e%2e/%2e%2e/outside", own, "401")
	o.call(node, "/a?key="+token, own, "401")
	for _, header := range []http.Header{
		{"Rootfence-Token": {""}}, {"Cookie": {"key=" + token}}, {"User-Agent": {token}}, bearer(token[:len(token)-1]),
	} {
		o.call(node, "/a", header, "401 UNAUTHENTICATED")
	}
	o.certify("run", "crm")
	o.call(node, "/a", bearer(token), "403 REVOKED")
	if reply := o.observe(false, "off"); reply.Requests != 1 {
		t.Errorf("it counted %v", reply)
	}
	o.call(node, "/a", own, "401 UNAUTHENTICATED")
}

func TestACertificateSaysSoIfAnyOfItsRootsLifeWasObserved(t *testing.T) {
	o := newObserved(t, local.Spec{Colocate: true, Archive: t.TempDir(), ArchiveAfter: 100 * time.Millisecond})
	o.Root("before", 1, "crm")
	o.certify("before")
	o.Root("across", 1, "crm", "tickets")
	o.Root("elsewhere", 1, "tickets")
	o.observe(true, "on")
	o.Root("ends-after", 1, "crm")
	o.Root("within", 1, "crm")
	o.certify("within", "crm")
	o.observe(false, "off")
	o.Each(o.Cluster.Restart, o.Nodes("authority")...)
	o.Must(o.Cluster.WaitReady(o.Ctx))
	o.Root("after", 1, "crm")
	o.Root("second-time", 1, "crm")
	o.certify("after")
	o.certify("across", "crm")
	o.certify("ends-after", "crm")
	o.certify("elsewhere")

	o.observe(true, "on")
	o.certify("second-time", "crm")
	o.Until("the ended roots have left for the archive", func() bool {
		health, err := cluster(o.Fleet).GetHealth(o.Ctx, &apiv1.GetHealthRequest{})
		return err == nil && !slices.ContainsFunc(health.Groups, func(g *apiv1.GroupHealth) bool {
			return g.Kind == "authority" && (!g.Measured || g.Archive.GetWaitingRoots() > 0)
		})
	})
	o.certify("before")
	o.certify("after")
	o.certify("within", "crm")
}

// A node that is down might come back with the mode still on, so no root is called fully fenced until it knows.
func TestObservingEndsOnlyOnceEveryNodeKnows(t *testing.T) {
	o := newObserved(t, local.Spec{})
	away, present := o.Nodes("crm")[0], o.Nodes("crm")[1]
	o.observe(true, "on")
	o.call(away, "/a", bearer("own"), "200 unfenced")
	o.Must(o.Cluster.Kill(away))
	if reply := o.observe(false, "ending"); !slices.Equal(reply.Unconfirmed, []string{away}) {
		t.Errorf("the answer is %v", reply)
	}
	o.call(present, "/a", bearer("own"), "401")
	o.Root("meanwhile", 1, "crm")
	for _, node := range o.Nodes("authority") {
		o.Must(o.Cluster.Restart(node))
		o.Must(o.Cluster.WaitReady(o.Ctx))
	}
	o.Must(o.Cluster.Restart(away))
	o.call(away, "/a", bearer("own"), "401")
	o.Until("it has ended by itself", func() bool {
		reply, _ := cluster(o.Fleet).Observe(o.Ctx, &apiv1.ObserveRequest{Service: "crm"})
		return reply.GetState() == "off"
	})
	o.Root("after", 1, "crm")
	o.certify("meanwhile", "crm")
	o.certify("after")
}
