package front_test

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

const manifestLimit = 1200

var services = []local.Service{
	{Name: "tickets", Handler: "tickets"},
	{Name: "mail", External: true, Handler: "upstream"},
	{Name: "custom", External: true},
}

// user calls a cluster of real processes over one protocol, with the operator's key.
type user struct {
	*testing.T
	cluster *local.Cluster
	asJSON  bool
	// life ends with the test, or with its patience. ctx is life with the key.
	life, ctx context.Context

	admin                 apiv1.ClusterClient
	authority             apiv1.AuthorityClient
	tickets, mail, custom apiv1.SinkClient
}

func newUser(t *testing.T, cluster *local.Cluster, asJSON bool) *user {
	// A context's deadline would be sent with each call, and shorten its waits.
	life, giveUp := context.WithCancel(t.Context())
	time.AfterFunc(patience, giveUp)
	u := &user{T: t, cluster: cluster, asJSON: asJSON, life: life, ctx: withKey(life, cluster.File.OperatorKey)}
	authority := u.dial("")
	u.admin, u.authority = apiv1.NewClusterClient(authority), apiv1.NewAuthorityClient(authority)
	u.tickets, u.mail, u.custom = apiv1.NewSinkClient(u.dial("tickets")), apiv1.NewSinkClient(u.dial("mail")),
		apiv1.NewSinkClient(u.dial("custom"))
	return u
}

// Context is for calls without a key.
func (u *user) Context() context.Context { return u.life }

// url returns a node of the service, or with "" of the authority.
func (u *user) url(service string) string {
	nodes := u.cluster.File.Nodes
	return nodes[slices.IndexFunc(nodes, func(n client.ClusterNode) bool {
		return n.Hosts(service) || service == "" && n.Role == "authority"
	})].URL
}

func (u *user) dial(service string) wire { return dial(u, u.url(service), u.asJSON) }

// name returns a name that no other test on the cluster uses.
func (u *user) name(short string) string {
	return fmt.Sprintf("%s-%.4x", short, sha256.Sum256([]byte(u.Name())))
}

// create makes a root, with the labels "test" and "group".
func (u *user) create(short, group string, services ...string) *apiv1.RootGrant {
	u.Helper()
	return got(u.authority.CreateRoot(u.ctx, &apiv1.CreateRootRequest{
		Root: u.name(short), Services: services, Labels: u.labels(group),
	})).ok(u)
}

func (u *user) labels(group string) map[string]string {
	return map[string]string{"test": u.Name(), "group": group}
}

func (u *user) spawn(parent string, children ...*apiv1.CarrierSpec) outcome[*apiv1.SpawnResponse] {
	return got(u.authority.Spawn(u.Context(), &apiv1.SpawnRequest{Token: parent, Carriers: children}))
}

func (u *user) child(parent, name string, services ...string) *apiv1.SpawnedCarrier {
	u.Helper()
	return u.spawn(parent, task(name, services...)).ok(u).Carriers[0]
}

func (u *user) commit(sink apiv1.SinkClient, token, key, payload string) outcome[*apiv1.CommitResponse] {
	return got(sink.Commit(u.Context(), &apiv1.CommitRequest{Token: token, Key: key, Payload: []byte(payload)}))
}

func admission(token, key, holder string) *apiv1.AdmitRequest {
	digest := sha256.Sum256([]byte(key))
	return &apiv1.AdmitRequest{Token: token, Key: key, PayloadDigest: digest[:], Holder: holder}
}

func (u *user) admit(token, key, holder string) outcome[*apiv1.AdmitResponse] {
	return got(u.custom.Admit(u.ctx, admission(token, key, holder)))
}

func (u *user) revoke(r *apiv1.RevokeRequest) outcome[*apiv1.RevokeResponse] {
	if r.WaitMs == nil {
		r.WaitMs = new(uint32(deadline.Milliseconds()))
	}
	return got(u.authority.Revoke(u.ctx, r))
}

func (u *user) state(root string, epoch uint32) string {
	u.Helper()
	return got(u.authority.GetRevocation(u.ctx, epochs(epoch, root)[0])).ok(u).State
}

func (u *user) trust() *certificate.Trust {
	return got(certificate.ParseTrust(got(os.ReadFile(u.cluster.File.TrustFile)).ok(u))).ok(u)
}

func (u *user) acceptances(root string) (all []*apiv1.Receipt, pages int) {
	u.Helper()
	for request := (&apiv1.ListAcceptancesRequest{Root: root, Epoch: 1}); pages == 0 ||
		request.PageToken != ""; pages++ {
		page := got(u.authority.ListAcceptances(u.ctx, request)).ok(u)
		all, request.PageToken = append(all, page.Acceptances...), page.NextPageToken
	}
	return all, pages
}

func TestOnRealProcesses(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Spec{
		Services: services, Shards: 2, Partitions: 2, ManifestLimit: manifestLimit,
	})
	for _, scenario := range []struct {
		name string
		run  func(*user)
	}{
		{"the life of a root", lifeOfARoot},
		{"an embedded upstream", embeddedUpstream},
		{"a revoke waits for a permit", revokeWaitsForPermit},
		{"abandoning", abandoning},
		{"a wrong permit beside a guard's", wrongPermitBesideAGuards},
		{"incidents until a time", incidentsUntilATime},
		{"the incident of a finished root", incidentOfAFinishedRoot},
		{"what a certificate stands on", groundsAndAmendments},
		{"many amendments", manyAmendments},
		{"request ids", requestIDs},
		{"a block races for its request id", blockRacesForItsID},
		{"bulk revokes", bulkRevokes},
		{"rebinding", rebinding},
		{"pages of acceptances", pagesOfAcceptances},
		{"bad input", badInput},
		{"roles", roles},
		{"the wrong node", wrongNode},
	} {
		for protocol, asJSON := range map[string]bool{"JSON": true, "gRPC": false} {
			began := time.Now()
			ok := t.Run(scenario.name+"/"+protocol, func(t *testing.T) {
				scenario.run(newUser(t, cluster, asJSON))
			})
			if !ok && time.Since(began) > deadline {
				t.Fatal("the other scenarios are left out, since each might wait as long")
			}
		}
	}
	t.Run("curl", func(t *testing.T) { asCurl(newUser(t, cluster, true)) })
	t.Run("a stream of spawns", func(t *testing.T) { streamOfSpawns(newUser(t, cluster, false)) })
}

// asCurl holds the spelling of the JSON, which generated types would hide.
func asCurl(u *user) {
	call := func(service, method, body string, wantReason reason.Reason) (reply map[string]any) {
		u.Helper()
		header, text, err := post(u.ctx, u.url(service)+"/rootfence.v1."+method, []byte(body))
		if err != nil || json.Unmarshal(text, &reply) != nil || header.Get(reason.Header) != string(wantReason) {
			u.Fatalf("%s answered %s with the reason %q (%v)", method, text, header.Get(reason.Header), err)
		}
		return reply
	}
	root := call("", "Authority/CreateRoot",
		`{"root": "curl", "services": ["tickets"], "labels": {"team": "curl"}}`, "")
	equal(u, "epoch", root["epoch"], 1.0)
	spawned := call(
		"", "Authority/Spawn", fmt.Sprintf(
			`{"token": %q, "carriers": [{"name": "a", "kind": "job", "services": ["tickets"]}]}`, root["token"]), "")
	effect := fmt.Sprintf(`{"token": %q, "key": "k", "payload": "aGk="}`,
		spawned["carriers"].([]any)[0].(map[string]any)["token"])
	first := call("tickets", "Sink/Commit", effect, "")
	if replayed, spelt := first["replayed"].(bool); !spelt || replayed {
		u.Errorf("replayed is %v", first["replayed"])
	}
	equal(u, "outcome", first["receipt"].(map[string]any)["outcome"], "committed")

	call("", "Authority/Revoke", `{"labels": {"team": "curl"}, "requestId": "curl", "dry_rn": true}`, reason.Invalid)
	live := call("", "Authority/GetRevocation", `{"root": "curl", "epoch": 1}`, "")
	equal(u, "the state", fmt.Sprint(live["acknowledged"], live["forced"], live["waitingOn"]), "false false []")
	call("", "Authority/Revoke", `{"roots": [{"root": "curl", "epoch": 1}], "reason": "done", "waitMs": 60000}`, "")
	page := call("", "Authority/ListAcceptances", `{"root": "curl", "epoch": 1, "pageToken": ""}`, "")
	equal(u, "nextPageToken", page["nextPageToken"], "")
	equal(u, "the acceptance's id", page["acceptances"].([]any)[0].(map[string]any)["id"],
		first["receipt"].(map[string]any)["id"])
	envelope := call("", "Authority/GetCertificate", `{"root": "curl", "epoch": 1}`, "")["envelope"].(string)
	got(certificate.Verify([]byte(envelope), u.trust())).ok(u)
}

func TestANodeWithSeveralServicesNeverGuesses(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Spec{Services: services, Colocate: true})
	for protocol, asJSON := range map[string]bool{"JSON": true, "gRPC": false} {
		t.Run(protocol, func(t *testing.T) {
			u := newUser(t, cluster, asJSON)
			root := u.create("root", "a", "tickets", "mail", "custom")
			both := &apiv1.CommitRequest{Token: u.child(root.Token, "both", "tickets", "mail").Token, Key: "k"}
			got(u.tickets.Commit(u.ctx, both)).fails(t, reason.Invalid, rpc.ServiceHeader)
			naming := func(service string) context.Context {
				return metadata.AppendToOutgoingContext(u.ctx, rpc.ServiceHeader, service)
			}
			got(u.tickets.Commit(naming("tikets"), both)).fails(t, reason.NotFound, "tikets")
			equal(t, "the named service", got(u.tickets.Commit(naming("tickets"), both)).ok(t).Receipt.Service,
				"tickets")
			equal(t, "the token's only service",
				u.commit(u.tickets, narrow(u, both.Token, "mail"), "k", "").ok(t).Receipt.Service, "mail")
			settle := &apiv1.SettleRequest{
				Permit: u.admit(u.child(root.Token, "c", "custom").Token, "k", "h").ok(t).Permit, Outcome: "committed",
			}
			got(u.custom.Settle(naming("mail"), settle)).fails(t, reason.Invalid, "custom")
			equal(t, "the permit's service", got(u.custom.Settle(u.ctx, settle)).ok(t).Receipt.Service, "custom")
		})
	}
}

// Each authority node is paused in turn, so the leader of each shard is among them.
// The caller never retries, unless the whole machine has stalled under its call.
func TestCallsOutlastAPausedLeader(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Spec{Services: services, Colocate: true, Shards: 2})
	u, nodes := newUser(t, cluster, true), cluster.File.Nodes
	for i, paused := range nodes {
		next := dial(t, nodes[(i+1)%len(nodes)].URL, true)
		u.authority = apiv1.NewAuthorityClient(next)
		var roots []*apiv1.RootGrant
		for _, short := range numbered(paused.Name, 8) {
			roots = append(roots, u.create(short, paused.Name, "tickets"))
		}
		got(0, cluster.Pause(paused.Name)).ok(t)
		for _, root := range roots {
			u.child(root.Token, "c", "tickets")
		}
		revoked := u.revoke(&apiv1.RevokeRequest{Labels: u.labels(paused.Name), RequestId: paused.Name}).ok(t)
		equal(t, "roots acknowledged", len(revoked.Revocations), len(roots))
		got(0, cluster.Resume(paused.Name)).ok(t)
		got(0, cluster.WaitReady(u.Context())).ok(t)
	}
}
