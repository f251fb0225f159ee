// Package mcpguard is an MCP gateway that makes each request to an unchanged server one guarded effect.
//
// No request of an agent is sent twice, or without an open permit unless it only asks how a task of its own
// is doing. A caller with no token is answered from what the server told the gateway itself. Cancelling a call
// settles nothing, so it is never passed on. Values pass as they were written, and no agent sees another's messages.
//
// The one exception is observe mode, in which requests without a token pass unfenced. See unfenced.go.
package mcpguard

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/guard/internal/recent"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/toolserver"
	"github.com/rootfence/rootfence/internal/wire/inflight"
)

// DefaultTimeout is how long the tool server has to answer a call.
const DefaultTimeout = 5 * time.Minute

// DefaultMaxProcesses is how many roots can have a process of a Command at once.
const DefaultMaxProcesses = 64

// lastLookTimeout bounds how long Close asks about tasks.
const lastLookTimeout = 10 * time.Second

const sessionEnded = "this session has ended, and the request was not run; send initialize again"

// Config says which tool server a gateway protects. It has either a URL or a Command.
type Config struct {
	// URL is the server's Streamable HTTP endpoint. A user and password in it are sent as Basic authentication.
	URL string
	// CredentialFile has headers, one to a line, that are set on every request to the URL.
	CredentialFile string
	// Store, if set, keeps a secret note over a restart, so that the URL's former secrets stay masked.
	// Load returns nil if there is none.
	Store interface {
		Load() ([]byte, error)
		Save(note []byte) error
	}
	// Command starts a server that speaks on its standard input and output, and starts it again if it ends.
	// It gets this process's environment without the ROOTFENCE_ variables.
	Command []string
	// ServerName stands for the server in place of its URL or Command, since declarations hold for one server only.
	// Set it if gateways reach one server at several URLs, or if its Command changes with each version.
	ServerName string
	// MaxProcesses bounds the processes of the Command that serve one root each. It is DefaultMaxProcesses if zero.
	MaxProcesses int
	// SharedProcess is the owner's word that one process may serve all roots, so that each sees what the others store.
	// That saves a start for each root. It is off since no revoke can end that process, and each waits for its helpers.
	// Turn it on for a server that keeps and starts nothing, if more roots are busy than MaxProcesses.
	// See journal/bugs/mcp/mcp-unseen-helpers.md.
	SharedProcess bool
	// NoHelpers is the owner's word that the Command leaves nothing running after an answer or a task. It allows one
	// whose processes cannot be seen: off Linux, or behind a client such as docker or ssh. It is off since those could
	// act after an acknowledgement. Turn it on if the gateway cannot run beside the server, and that starts none.
	// See journal/bugs/mcp/mcp-unseen-helpers.md.
	NoHelpers bool
	// Inherit is an open file that the Command gets as its descriptor 3, such as a lock for it to hold. It may be nil.
	Inherit *os.File
	// Notes is a directory, or "". On Linux it has a file for each run of the Command, until that and every process
	// that it started are known to have ended. So a file that a dead gateway has left means that some may still run.
	Notes string
	// Hosts has further names by which agents reach the gateway, through a sidecar that connects to it on loopback.
	Hosts []string
	// Timeout is DefaultTimeout if it is zero.
	Timeout time.Duration
	// Log is slog.Default if it is nil.
	Log *slog.Logger
}

// Gateway serves agents over Streamable HTTP. Several may serve one service,
// but a session for which the server keeps state works only at the gateway that began it.
type Gateway struct {
	http.Handler
	guard   *guard.Guard
	effects *gate.Gate
	server  *toolserver.Server
	sink    *sinkView
	tasks   *taskResolver
	timeout time.Duration
	hosts   []string

	place      *place
	stopNoting func()

	// watchesHelpers is true of a stdio server, unless its owner has ruled helpers out.
	watchesHelpers bool
	warnOfOldReads func()

	listeners *listeners
	// questions maps the id under which an agent was asked for input to a chan mcpwire.Object.
	questions sync.Map
	known     knownTasks
	starts    taskStarts
	// askingSince has when a fence first waited for the answer to a task's question, by the task's attempt.
	askingSince recent.Map[time.Time]
	// These bound the large requests that are being read: those with a valid token in a header, and all others.
	knownSenders *inflight.Places
	otherSenders chan struct{}

	streaming  context.Context
	endStreams context.CancelFunc
}

// New connects to the tool server, and begins to resolve the service's tasks. ctx bounds only this call.
func New(ctx context.Context, g *guard.Guard, config Config) (*Gateway, error) {
	timeout := cmp.Or(config.Timeout, DefaultTimeout)
	gateway := &Gateway{
		guard: g, effects: gate.New(g, timeout), timeout: timeout, hosts: config.Hosts,
		knownSenders: inflight.New(maxKnownSenders), otherSenders: make(chan struct{}, maxOtherSenders),
	}
	log := cmp.Or(config.Log, slog.Default())
	gateway.watchesHelpers = len(config.Command) > 0 && !config.NoHelpers
	gateway.warnOfOldReads = sync.OnceFunc(func() {
		log.Warn("reads count as effects, since --reads-have-no-effects was declared before cluster version 8; " +
			"if they also start no helper process, declare it again with `rootfence service declare`")
	})
	gateway.listeners = newListeners(&gateway.known)
	processes := cmp.Or(max(config.MaxProcesses, 0), DefaultMaxProcesses)
	if config.SharedProcess {
		processes, gateway.starts.shared = 0, true
	}
	sink := &sinkView{guard: g, place: newPlace(config)}
	server, err := toolserver.Connect(ctx, toolserver.Config{
		URL: config.URL, CredentialFile: config.CredentialFile, Command: config.Command, Inherit: config.Inherit,
		Notes: config.Notes, Audience: gateway.listeners, Sink: sink, Log: log,
		Processes: processes, Timeout: timeout, NoHelpers: config.NoHelpers, Store: config.Store,
		NoteSecrets: g.NoteSecrets,
	})
	if err != nil {
		return nil, err
	}
	gateway.server, gateway.Handler = server, http.HandlerFunc(gateway.serve)
	gateway.streaming, gateway.endStreams = context.WithCancel(context.Background())
	gateway.place, gateway.stopNoting = sink.place, sink.place.note(ctx, g)
	gateway.sink = sink
	gateway.tasks = startResolver(sink, gateway)
	return gateway, nil
}

// EndStreams ends the requests that only wait for notifications, which would keep an
// http.Server from shutting down. Give it to RegisterOnShutdown. Calls go on.
func (g *Gateway) EndStreams() { g.endStreams() }

// Close waits for the calls under way, settles the tasks that have ended, and then leaves or ends the tool server.
// Close the guard after it.
func (g *Gateway) Close() {
	g.endStreams()
	defer time.AfterFunc(g.timeout, g.server.Abort).Stop()
	g.effects.Close()
	looking, cancel := context.WithTimeout(context.Background(), lastLookTimeout)
	defer cancel()
	g.tasks.settleOwn(looking)
	g.tasks.stop()
	g.stopNoting()
	g.server.Close()
}

func (g *Gateway) serve(w http.ResponseWriter, r *http.Request) {
	if g.fromForeignPage(r) {
		http.Error(w, "the Origin or the Host is not this gateway's; call it from a program, "+
			"by its own address or by a name that it was given with --host",
			http.StatusForbidden)
		return
	}
	gate.TakeToken(r, nil)
	client, known := readSession(r.Header)
	if !known || g.listeners.HasLeft(client.Agent) || client.Session != "" && client.Stamp.Run != g.server.Run() {
		http.Error(w, sessionEnded, http.StatusNotFound)
		return
	}
	switch {
	case r.Method == http.MethodPost:
		g.post(w, r, client)
	case r.Method == http.MethodGet && client.Session != "" && r.Header.Get(gate.TokenHeader) != "":
		g.streamSession(w, r, client)
	case r.Method == http.MethodDelete && client.Session != "":
		g.listeners.leave(client.Session)
		w.WriteHeader(http.StatusNoContent)
	default:
		w.Header().Set("Allow", http.MethodPost)
		http.Error(w, "send messages with POST; GET needs a session and a token", http.StatusMethodNotAllowed)
	}
}

// fromForeignPage reports whether a web page of another origin may have made the request. After DNS
// rebinding the Origin matches the Host, which then is not a name for the loopback address that it reached.
func (g *Gateway) fromForeignPage(r *http.Request) bool {
	for _, origin := range r.Header.Values("Origin") {
		if page, err := url.Parse(origin); err != nil || !strings.EqualFold(page.Host, r.Host) {
			return true
		}
	}
	local, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	if r.TLS != nil || local == nil || !local.IP.IsLoopback() {
		return false
	}
	host := (&url.URL{Host: r.Host}).Hostname()
	address, _ := netip.ParseAddr(host)
	isHost := func(name string) bool { return strings.EqualFold(host, (&url.URL{Host: name}).Hostname()) }
	return !isHost("localhost") && !address.IsLoopback() && !slices.ContainsFunc(g.hosts, isHost)
}

func (g *Gateway) post(w http.ResponseWriter, r *http.Request, client toolserver.Client) {
	message, rejected := g.readMessage(w, r)
	out := newResponder(w, r, message["id"])
	if rejected != nil {
		out.reject(rejected)
		return
	}
	if !message.IsRequest() {
		if message.IsResponse() {
			g.takeResponse(message)
		}
		w.WriteHeader(http.StatusAccepted)
		return
	}
	offer := g.server.Offer()
	q, rejected := newRequest(message, r.Header, client, offer)
	if rejected != nil {
		out.reject(rejected)
		return
	}
	if q.token == "" {
		q.client = g.server.WithoutToken(q.client, r.Header)
	}
	out.stateless = q.stateless()
	switch {
	case q.method == "initialize" && !q.stateless():
		result, session := initialize(offer, g.server.NewStamp(), q.params)
		w.Header().Set(mcpwire.SessionHeader, session)
		g.respondFromOffer(out, q, offer, mcpwire.Encode(result))
	case q.method == "ping" && !q.stateless():
		out.respond(mcpwire.Success(mcpwire.Fields{}))
	case q.method == "server/discover" && q.stateless() && (offer.Discovered != nil || !offer.PrivateSessions):
		// Otherwise a client falls back to a session, in which it can be told that the server's state is lost.
		g.respondFromOffer(out, q, offer, mcpwire.Encode(discover(offer)))
	case q.method == "tools/list" && (q.token == "" || !g.server.HasOwnTools(q.client.Agent)):
		g.listTools(out, q, offer)
	case q.method == "subscriptions/listen" && q.stateless():
		g.streamChanges(r.Context(), out, q)
	case passes(offer, q):
		g.relay(r.Context(), out, q)
	default:
		out.respond(mcpwire.Failure(mcpwire.CodeMethodNotFound,
			"the gateway does not pass this method to this server", nil))
	}
}
