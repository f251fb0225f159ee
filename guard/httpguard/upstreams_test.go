package httpguard_test

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// editUpstream moves the upstream from /v1 to /v2 in each node.json, and restarts the nodes.
func (r *rig) editUpstream(t *testing.T) { r.editNodes(t, r.upstream.URL+"/v1", r.upstream.URL+"/v2") }

func (r *rig) editNodes(t *testing.T, old, next string) {
	for _, node := range r.nodes {
		path := filepath.Join(filepath.Dir(r.File.TrustFile), "nodes", node, "node.json")
		edited := strings.ReplaceAll(string(must.Get(os.ReadFile(path))), old, next)
		must.Do(t, os.WriteFile(path, []byte(edited), 0o600))
	}
	r.restartProxies(t)
}

// filesOfNodes returns those below the cluster's directory that have the name.
func (r *rig) filesOfNodes(name string) (paths []string) {
	_ = filepath.WalkDir(filepath.Dir(r.File.TrustFile), func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Base(path) == name {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func TestAnEditedUpstreamInheritsNoResolver(t *testing.T) {
	t.Parallel()
	for name, inNodeJSON := range map[string]bool{"from node.json": true, "from the settings": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, new(slowShop), inNodeJSON)
			if !inNodeJSON {
				r.set(t, &apiv1.ProxySettings{Resolver: r.upstream.URL + "/resolve"})
			}
			r.editUpstream(t)
			// This resolver would call any of these attempts failed.
			check := func() {
				root := r.root(t)
				request{line: "POST /", token: root.Token}.send(t, r.proxies[0], "")
				open := must.Get(localtest.Connect(t, r.File).ListPermits(t.Context(),
					&apiv1.ListPermitsRequest{Root: root.Name}))
				if len(open.Permits) != 1 || open.Permits[0].Voidable {
					t.Fatalf("the open permits are %v", open.Permits)
				}
				root.RevokeAndBeHeldUp()
			}
			check()
			r.set(t, &apiv1.ProxySettings{Upstream: r.upstream.URL + "/v2"})
			check()
		})
	}
}

func TestADeclarationAboutAnEditedUpstreamEndsNoOlderPermit(t *testing.T) {
	t.Parallel()
	r := newRig(t, new(slowShop), false)
	early, late := r.root(t), r.root(t)
	request{line: "POST /", token: early.Token}.send(t, r.proxies[0], "")
	r.editUpstream(t)
	request{line: "POST /", token: late.Token}.send(t, r.proxies[0], "")

	final := &apiv1.Declarations{FinalStatuses: []int32{504}}
	_, err := localtest.Connect(t, r.File).Cluster(atOneNode).Declare(t.Context(),
		&apiv1.DeclareRequest{Service: service, Declarations: final, Add: true})
	if !errors.Is(err, reason.Invalid) {
		t.Errorf("a declaration that may be about either upstream got %v", err)
	}
	r.set(t, &apiv1.ProxySettings{Upstream: r.upstream.URL + "/v2"})
	r.declare(t, final)
	r.checkLedger(t, late, "unknown")
	early.RevokeAndBeHeldUp()
}

func TestANodeNeedsNoFileOfItsOwnToNoticeAnEditedUpstream(t *testing.T) {
	t.Parallel()
	r := newRig(t, new(slowShop), false)
	r.declare(t, &apiv1.Declarations{FinalStatuses: []int32{504}})
	localtest.Eventually(t, func() error {
		stamps, states := r.filesOfNodes(service+".upstream"), r.filesOfNodes("control.state")
		if len(stamps) == 0 || len(states) == 0 {
			return errors.New("no node has noted the upstream")
		}
		digest := strings.TrimSpace(string(must.Get(os.ReadFile(stamps[0]))))
		if !strings.Contains(string(must.Get(os.ReadFile(states[0]))), digest) {
			return errors.New("the control state lacks the upstream")
		}
		return nil
	})
	for _, stamp := range r.filesOfNodes(service + ".upstream") {
		must.Do(t, os.Remove(stamp))
	}
	r.editUpstream(t)
	for _, proxy := range r.proxies {
		if a := (request{line: "POST /", token: r.root(t).Token}).send(t, proxy, ""); a.outcome() != "open" {
			t.Errorf("the new upstream's 504 is %s", a.outcome())
		}
	}
}

func TestACredentialGoesToAnotherHostOnlyIfItIsNamedAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(echo), false)
	cluster := localtest.Connect(t, r.File).Cluster(atOneNode)
	moved := &apiv1.SetServiceRequest{Service: service, Settings: &apiv1.ProxySettings{
		Upstream: strings.Replace(r.upstream.URL, "127.0.0.1", "localhost", 1),
	}}
	if _, err := cluster.SetService(t.Context(), moved); !errors.Is(err, reason.Invalid) {
		t.Errorf("with no credential file, the move got %v", err)
	}
	moved.Settings.CredentialFile = r.credentialFile
	for _, settings := range []*apiv1.ProxySettings{moved.Settings, {Resolver: moved.Settings.Upstream}} {
		_, err := cluster.SetService(t.Context(), &apiv1.SetServiceRequest{Service: service, Settings: settings})
		if !errors.Is(err, reason.Invalid) {
			t.Errorf("with a file that does not name the host, %v got %v", settings, err)
		}
	}
	must.Do(t, os.WriteFile(r.credentialFile, []byte(credentials+"\nsend_to = localhost"), 0o600))
	must.Get(cluster.SetService(t.Context(), moved))
}

func TestANodeStartsWithoutACredentialFileThatWasReplaced(t *testing.T) {
	t.Parallel()
	r := newRig(t, newShop(), false)
	rotated := filepath.Join(t.TempDir(), "rotated")
	must.Do(t, os.Rename(r.credentialFile, rotated))
	r.set(t, &apiv1.ProxySettings{CredentialFile: rotated})
	r.restartProxies(t)
	if a := order(r.root(t), "k").send(t, r.proxies[0], ""); a.status != http.StatusCreated {
		t.Errorf("got %v", a)
	}
}

func TestTheResolverGetsTheUserOfTheUpstreamsURL(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, password, _ := r.BasicAuth(); password != secret || r.URL.Path != "/resolve" {
			w.WriteHeader(http.StatusGatewayTimeout)
			return
		}
		fmt.Fprint(w, `{"outcome": "committed"}`)
	}), true, func(s *local.Service) {
		s.CredentialFile, s.Upstream = "", strings.Replace(s.Upstream, "//", "//proxy:"+secret+"@", 1)
	})
	root := r.root(t)
	request{line: "POST /", token: root.Token}.send(t, r.proxies[0], "")
	r.checkLedger(t, root, "committed")
}

// tenants is an API at which the key chooses the tenant. Only the first has any work, which ends when it is told to.
type tenants struct {
	finished atomic.Bool
	lastKey  atomic.Value
}

func (s *tenants) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	key := r.Header.Get("X-Project-Key")
	s.lastKey.Store(key)
	switch isFirst := strings.HasPrefix(key, "the-first"); {
	case r.URL.Path == "/v1/imports":
		w.Header().Set("Location", "/v1/jobs/7")
		w.WriteHeader(http.StatusAccepted)
	case r.URL.Path == "/v1/orders":
		w.WriteHeader(http.StatusGatewayTimeout)
	case !isFirst:
		fmt.Fprint(w, `{"outcome": "failed", "state": "done"}`)
	case s.finished.Load():
		fmt.Fprint(w, `{"outcome": "committed", "noJob": true, "state": "done"}`)
	default:
		fmt.Fprint(w, `{"outcome": "open", "state": "running"}`)
	}
}

func TestOnlyARequestsOwnCredentialCanSayThatItFailed(t *testing.T) {
	t.Parallel()
	api := new(tenants)
	r := newRig(t, api, false)
	settings := &apiv1.ProxySettings{Jobs: &apiv1.Jobs{Url: "Location", Field: "state", Committed: []string{"done"}}}
	for _, mark := range []string{"", "secret "} {
		api.finished.Store(false)
		file := filepath.Join(t.TempDir(), "headers")
		use := func(key string) { must.Do(t, os.WriteFile(file, []byte(mark+"X-Project-Key: "+key), 0o600)) }
		config := httpguard.Config{
			Upstream: r.upstream.URL + "/v1", Resolver: r.upstream.URL + "/resolve", CredentialFile: file,
			Settings: func() *apiv1.ProxySettings { return settings },
		}
		use("the-first-tenants-key")
		var running *httpguard.Proxy
		proxy, root := r.embed(t, config, func(p *httpguard.Proxy) { running = p }), r.root(t)
		request{line: "POST /orders", token: root.Token}.send(t, proxy, "")
		request{line: "POST /imports", token: root.Token}.send(t, proxy, "")
		open := must.Get(localtest.Connect(t, r.File).Guard(service).OpenAttempts(t.Context(), root.Name))
		check := func(what string, p *httpguard.Proxy, order, job ident.Outcome) {
			t.Helper()
			for i, want := range []ident.Outcome{order, job} {
				if found, err := p.Resolver.Resolve(t.Context(), open[i]); found.Outcome != want {
					t.Errorf("%s, %s got %v, %v", what, open[i].Operation, found.Outcome, err)
				}
			}
		}

		use("another-tenants-key")
		localtest.Eventually(t, func() error {
			request{line: "GET /", token: root.Token}.send(t, proxy, "")
			if key := api.lastKey.Load(); key != "another-tenants-key" {
				return fmt.Errorf("the API gets %s", key)
			}
			return nil
		})
		check("with the earlier key in memory", running, ident.Open, ident.Open)
		check("after a restart", must.Get(httpguard.New(config)), 0, 0)
		api.finished.Store(true)
		check("once the work is done", running, ident.Committed, ident.Committed)
		use("the-first-tenants-next-key")
		check("after a rotation and a restart", must.Get(httpguard.New(config)), ident.Committed, 0)
	}
}
