package mcpguard_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/spool"
	"github.com/rootfence/rootfence/guard/mcpguard"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/must"
)

const service = "tools"

// setup is a kind of tool server.
type setup struct {
	stdio   bool
	version string
	// withoutIDs makes an HTTP server give its sessions no ids.
	withoutIDs bool
}

func (s setup) String() string {
	return map[bool]string{true: "stdio", false: "http"}[s.stdio] + "-" + s.version +
		map[bool]string{true: "-without-ids"}[s.withoutIDs]
}

var (
	httpSessions, httpStateless   = setup{version: sessions}, setup{version: stateless}
	stdioSessions, stdioStateless = setup{stdio: true, version: sessions}, setup{stdio: true, version: stateless}
	httpWithoutIDs                = setup{version: sessions, withoutIDs: true}

	httpSetups  = []setup{httpSessions, httpStateless}
	stdioSetups = []setup{stdioSessions, stdioStateless}
	allSetups   = slices.Concat(httpSetups, stdioSetups)
)

// rig is a scripted server and a gateway to it.
type rig struct {
	setup
	cluster *local.Cluster
	server  *scripted
	// upstream is nil for a stdio server.
	upstream *httptest.Server
	config   mcpguard.Config
	// lock names the one that the next gateway holds, if any.
	lock string

	gateway     *mcpguard.Gateway
	url         string
	stopGateway func()
}

func startCluster(t testing.TB) *local.Cluster {
	return localtest.Start(t, local.Spec{Services: []local.Service{local.StandIn(service)}, Shards: 1})
}

// forEach runs a test against each kind of server.
func forEach(t *testing.T, cluster *local.Cluster, name string, setups []setup, test func(*testing.T, *rig)) {
	for _, s := range setups {
		t.Run(name+"/"+s.String(), func(t *testing.T) { test(t, newRig(t, cluster, s)) })
	}
}

func newRig(t testing.TB, cluster *local.Cluster, s setup) *rig {
	r := &rig{setup: s, cluster: cluster, server: &scripted{version: s.version, dir: t.TempDir()}}
	r.server.withoutIDs = s.withoutIDs
	r.config.Log = slog.New(slog.DiscardHandler)
	// Rigs share a service, and its declarations.
	r.config.ServerName = "scripted"
	r.config.Hosts = []string{"tools.example"}
	if s.stdio {
		r.config.Command = []string{must.Get(os.Executable()), stdioArgument, s.version, r.server.dir}
	} else {
		r.upstream = httptest.NewServer(r.server)
		t.Cleanup(r.upstream.Close)
		r.config.URL, r.config.CredentialFile = r.upstream.URL, filepath.Join(r.server.dir, "headers")
		must.Do(t, os.WriteFile(r.config.CredentialFile, []byte("Authorization: Bearer "+secret), 0o600))
	}
	r.startGateway(t)
	return r
}

func (r *rig) startGateway(t testing.TB) {
	var lock *guard.Lock
	if r.lock != "" {
		lock = guard.HeldLock(r.lock)
	}
	effects := guard.NewUnderLock(localtest.Connect(t, r.cluster.File).GuardSink(service), nil, lock)
	gateway, err := mcpguard.New(t.Context(), effects, r.config)
	must.Do(t, err)
	r.gateway = gateway
	front := httptest.NewServer(gateway)
	r.url, r.stopGateway = front.URL, sync.OnceFunc(func() {
		gateway.EndStreams()
		front.Close()
		gateway.Close()
		must.Do(t, effects.Close(context.Background()))
	})
	t.Cleanup(r.stopGateway)
}

// received returns the messages that have reached the server with this method, or all of them for "".
func (r *rig) received(method string) (messages []mcpwire.Object) {
	text, _ := os.ReadFile(filepath.Join(r.server.dir, "received"))
	for line := range bytes.Lines(text) {
		if message := mcpwire.AsObject(line); method == "" || message.Method() == method {
			messages = append(messages, message)
		}
	}
	return messages
}

func (r *rig) expectCalls(t *testing.T, n int) {
	t.Helper()
	if got := len(r.received("tools/call")); got != n {
		t.Errorf("the tool was called %d times, want %d", got, n)
	}
}

// agent is a carrier of a root of its own, and its client.
type agent struct {
	*guardtest.Root
	t                testing.TB
	rig              *rig
	version, session string
	// authority, if set, is sent in place of Rootfence-Token.
	authority http.Header
	// capabilities are those of its stateless requests.
	capabilities mcpwire.Fields
}

var roots atomic.Int32

func (r *rig) agent(t testing.TB, version string) *agent {
	a := &agent{t: t, rig: r, version: version}
	a.Root = guardtest.NewRoot(t, r.cluster, fmt.Sprint("root-", roots.Add(1)), service)
	if version == sessions {
		a.initialize()
	}
	return a
}

func (a *agent) initialize() {
	const hello = `{"protocolVersion":"2025-11-25","capabilities":{"sampling":{},"elicitation":{},"roots":{}}}`
	a.session = ""
	a.session = a.start(a.t.Context(), "initialize", hello).header.Get(mcpwire.SessionHeader)
}

// rows returns the root's rows of the ledger.
func (a *agent) rows() (rows []*apiv1.Receipt) {
	operator := localtest.Connect(a.t, a.rig.cluster.File)
	for request := (&apiv1.ListAcceptancesRequest{Root: a.Name, Epoch: 1}); ; {
		page, err := operator.ListAcceptances(a.t.Context(), request)
		must.Do(a.t, err)
		rows, request.PageToken = append(rows, page.Acceptances...), page.NextPageToken
		if request.PageToken == "" {
			return rows
		}
	}
}

// expectOutcomes revokes the root, which must need no person, and checks the outcomes of its rows in any order.
func (a *agent) expectOutcomes(want ...string) {
	a.t.Helper()
	a.Revoke()
	var got []string
	for _, row := range a.rows() {
		got = append(got, row.Outcome)
	}
	slices.Sort(got)
	if !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		a.t.Errorf("the ledger has %v, want %v", got, want)
	}
}

// exchange is an HTTP answer of the gateway, whose messages arrive on a channel that is closed after the last.
type exchange struct {
	status   int
	header   http.Header
	messages chan mcpwire.Object
}

var web = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

func newBody() *spool.Body { return spool.NewRoom(slog.Default()).NewBody(0) }

// send returns once the answer's headers have come. Its status is 0 if they never did.
func send(ctx context.Context, method, url string, header http.Header, body []byte) exchange {
	request := must.Get(http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body)))
	request.Header = http.Header{
		"Content-Type": {"application/json"}, "Accept": {"application/json, text/event-stream"},
	}
	maps.Copy(request.Header, header)
	request.Host = header.Get("Host")
	x := exchange{messages: make(chan mcpwire.Object, 16)}
	response, err := web.Do(request) //nolint:bodyclose // The goroutine closes it.
	if err != nil {
		close(x.messages)
		return x
	}
	x.status, x.header = response.StatusCode, response.Header
	go func() {
		defer close(x.messages)
		defer response.Body.Close()
		if response.Header.Get("Content-Type") != mcpwire.EventStream {
			text, _ := io.ReadAll(response.Body)
			x.messages <- mcpwire.AsObject(text)
			return
		}
		(&mcpwire.Events{NewBody: newBody}).Read(response.Body, func(text mcpwire.Text) bool {
			x.messages <- text.Load().Message()
			return true
		})
	}()
	return x
}

// finish returns the last message, and those before it.
func (x exchange) finish() (last reply, before []mcpwire.Object) {
	for message := range x.messages {
		before = append(before, message)
	}
	if len(before) == 0 {
		return reply{}, nil
	}
	return reply{before[len(before)-1]}, before[:len(before)-1]
}

func (a *agent) header() http.Header {
	header := http.Header{"Rootfence-Token": {a.Token}, mcpwire.VersionHeader: {a.version}, "Cookie": {"agent"}}
	if a.authority != nil {
		header.Del("Rootfence-Token")
		maps.Copy(header, a.authority)
	}
	if a.session != "" {
		header.Set(mcpwire.SessionHeader, a.session)
	}
	return header
}

func (a *agent) start(ctx context.Context, method, paramsText string) exchange {
	params, header := mcpwire.AsObject([]byte(paramsText)), a.header()
	if params == nil {
		panic("bad params: " + paramsText)
	}
	if a.version == stateless {
		params["_meta"] = mcpwire.Encode(params.Object("_meta").With(mcpwire.Fields{
			mcpwire.MetaVersion: stateless, mcpwire.MetaCapabilities: a.capabilities.Object(),
		}))
		name, _ := mcpwire.Name(method, params)
		header.Set(mcpwire.MethodHeader, method)
		header.Set(mcpwire.NameHeader, name)
	}
	message := mcpwire.Notification(method, params).With(mcpwire.Fields{"id": json.RawMessage("9007199254740993")})
	return send(ctx, http.MethodPost, a.rig.url, header, mcpwire.Encode(message))
}

// ask makes a request, and repeats it only while the sink turns it away for now.
func (a *agent) ask(method, params string) (got reply) {
	a.t.Helper()
	localtest.Eventually(a.t, func() error {
		got, _ = a.start(a.t.Context(), method, params).finish()
		if got.reason().Temporary() && !strings.Contains(got.String(), "tool server") {
			return errors.New(got.String())
		}
		return nil
	})
	return got
}

// toolCall returns the params of a call. With an empty key it has none.
func toolCall(key, arguments string) string {
	if key == "" {
		return fmt.Sprintf(`{"name":"do","arguments":%s,"_meta":{"progressToken":7}}`, arguments)
	}
	return fmt.Sprintf(`{"name":"do","arguments":%s,"_meta":{"progressToken":7,"rootfence/key":%q}}`, arguments, key)
}

// call calls the tool, and checks the gateway's reason, which is "" for the server's own answer.
func (a *agent) call(key, arguments string, want reason.Reason) reply {
	a.t.Helper()
	return a.ask("tools/call", toolCall(key, arguments)).expect(a.t, want)
}

// warm returns once the sink admits the agent's calls, for a test that cannot repeat one. It leaves one row.
func (a *agent) warm() *agent {
	a.call("", "{}", "")
	return a
}

type reply struct{ message mcpwire.Object }

func (r reply) String() string { return string(mcpwire.Encode(r.message)) }

func (r reply) result() mcpwire.Object { return r.message.Object("result") }

// meta has the gateway's names, of a result or of its own error.
func (r reply) meta() mcpwire.Object {
	if r.message.Has("error") {
		return r.message.Object("error").Object("data")
	}
	return r.result().Object("_meta")
}

func (r reply) reason() reason.Reason { return reason.Reason(r.meta().Text("rootfence/reason")) }

// answer is the response without what differs between a first answer and its replay.
func (r reply) answer() string {
	result := r.result().With(mcpwire.Fields{"_meta": r.meta().WithoutPrefix("rootfence/")})
	failure := strings.Replace(string(r.message["error"]), `"rootfence/replayed":true`, `"rootfence/replayed":false`, 1)
	return fmt.Sprintf("%s %s", failure, mcpwire.Encode(result))
}

func (r reply) expect(t testing.TB, want reason.Reason) reply {
	t.Helper()
	isError := r.message.Has("error") || r.result().True("isError")
	if string(r.message["id"]) != "9007199254740993" || r.reason() != want || want != "" && !isError {
		t.Fatalf("got %.500s, want the reason %q", r, string(want))
	}
	return r
}

func (r reply) says(t testing.TB, texts ...string) reply {
	t.Helper()
	for _, text := range texts {
		if !strings.Contains(r.String(), text) {
			t.Errorf("%.500s lacks %s", r, text)
		}
	}
	return r
}
