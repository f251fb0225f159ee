package toolserver

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/ident"
)

// noticeTimeout bounds sending a message that gets no response.
const noticeTimeout = 5 * time.Second

var identity = mcpwire.Fields{"name": "rootfence", "version": "1"}

// Request is one call to the server.
type Request struct {
	Method string
	Params mcpwire.Object
	// Attempt is the id of the fenced attempt, if this is one.
	Attempt string
	// HoldsRevoke means that a revoke waits for this call, and so must wait for the helpers that it leaves.
	HoldsRevoke bool
	// MayWorkOn reports an answer after which the server may still be at work. It is needed with HoldsRevoke.
	MayWorkOn func(Reply) bool
	// EndedAsRead reports that the call's permit ended with no word that its work is over. It goes with MayWorkOn.
	EndedAsRead func(context.Context) bool
	// Vouch returns nil if a process has given the task's id to no other call. It is needed with CallAboutTask.
	Vouch func(context.Context) error
	// Confirm is called once there is a connection. If it fails, the request is not sent. It may be nil.
	Confirm func(context.Context) error
	// own means that the answer is for the gateway, which reads it whole.
	own bool
	// root pays for the room of any other large answer.
	root ident.Slot
	// ParamHeaders has the Mcp-Param headers of a stateless call.
	ParamHeaders http.Header
	// Notify gets the notifications that belong to this call, and must not block. It may be nil.
	Notify func(mcpwire.Object)
	// Fenced returns a context that ends at a fence on the agent's root. It may be nil.
	Fenced func() context.Context
	// Ask returns the agent's response to a request that the server makes during this call. It may be nil.
	// It returns nil if the call has ended before the agent could be asked.
	Ask func(context.Context, mcpwire.Object) mcpwire.Object
}

func ownRequest(method string, params mcpwire.Fields) Request {
	return Request{Method: method, Params: params.Object(), own: true}
}

// conn speaks one protocol version over a transport, and decides whom each message of the server is for.
type conn struct {
	transport transport
	version   string
	// session is empty unless an HTTP server gave one.
	session string
	// private means that one agent has this conn to itself, so that every message on it is for that agent.
	private bool
	// unrelated gets the notifications that belong to no call.
	unrelated func(mcpwire.Object)

	mu sync.Mutex
	// calls are those under way, by the text of their ids.
	calls map[string]*call
}

type call struct {
	Request
	// progressToken is the agent's own. The server gets the call's id in its place, since agents' tokens collide.
	progressToken json.RawMessage
	// deadline is zero if it has none.
	deadline time.Time
	// inquiries are those that may be this call's. They need the conn's lock.
	inquiries []*inquiry
}

// inquiry is a request of the server that an agent has been asked. It lasts while a call that may have made it does.
type inquiry struct {
	calls atomic.Int32
	end   context.CancelFunc
	// responded is closed once the server has been sent the response.
	responded chan struct{}
}

// leave ends the inquiry if this is its last call, so that no response reaches the server without a permit.
func (q *inquiry) leave() {
	if q.calls.Add(-1) == 0 {
		q.end()
		<-q.responded
	}
}

// newID returns an id that JavaScript can hold and no agent can guess. An agent
// might get a server to print a line of its choice, and so answer another's call.
func newID() json.RawMessage {
	var random [8]byte
	rand.Read(random[:])
	return strconv.AppendUint(nil, binary.BigEndian.Uint64(random[:])>>15, 10)
}

func (c *conn) header() http.Header {
	header := http.Header{}
	if c.version != "" {
		header.Set(mcpwire.VersionHeader, c.version)
	}
	if c.session != "" {
		header.Set(mcpwire.SessionHeader, c.session)
	}
	return header
}

// call sends a request once. It returns after the last of the agent's responses has been passed on.
func (c *conn) call(ctx context.Context, request Request) (Reply, error) {
	id := newID()
	running := &call{Request: request}
	running.deadline, _ = ctx.Deadline()
	message, header := c.prepare(running, id)
	c.mu.Lock()
	if c.calls == nil {
		c.calls = map[string]*call{}
	}
	c.calls[string(id)] = running
	c.mu.Unlock()

	related := func(message mcpwire.Object) { c.dispatch(message, running) }
	reply, err := c.transport.exchange(ctx, request.root, message, header, related, request.Confirm)
	if request.own {
		reply = reply.Loaded()
	}

	c.mu.Lock()
	delete(c.calls, string(id))
	inquiries := running.inquiries
	c.mu.Unlock()
	for _, q := range inquiries {
		q.leave()
	}
	reply.looked = string(reply.Response["id"]) == string(id)
	return reply, err
}

// lostSession reports whether a reply is the server's answer to a session that it does not know: 404 by the
// protocol, and 400 or 401 at some servers. A tool can cause each of them too, but not the same answer to a ping.
func (c *conn) lostSession(ctx context.Context, reply Reply) bool {
	unknownSession := []int{http.StatusNotFound, http.StatusBadRequest, http.StatusUnauthorized}
	if c.session == "" || !slices.Contains(unknownSession, reply.Status) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, noticeTimeout)
	defer cancel()
	pong, _ := c.call(ctx, ownRequest("ping", nil))
	return pong.Status == reply.Status && pong.looked == reply.looked &&
		pong.Response.Object("error").Int("code") == reply.Response.Object("error").Int("code")
}

// prepare gives a request the _meta and the headers of this conn's protocol version.
func (c *conn) prepare(running *call, id json.RawMessage) (mcpwire.Object, http.Header) {
	method, params := running.Method, running.Params.With(nil)
	meta, header := params.Object("_meta").With(nil), c.header()
	if meta.Has("progressToken") {
		running.progressToken, meta["progressToken"] = meta["progressToken"], id
	}
	if running.Attempt != "" {
		header.Set(gate.AttemptHeader, running.Attempt)
	}
	if c.version == mcpwire.Stateless {
		meta = meta.WithDefaults(mcpwire.Fields{
			mcpwire.MetaCapabilities: mcpwire.Fields{}, mcpwire.MetaClient: identity,
		})
		meta[mcpwire.MetaVersion] = mcpwire.Encode(c.version)
		maps.Copy(header, running.ParamHeaders)
		header.Set(mcpwire.MethodHeader, method)
		if name, named := mcpwire.Name(method, params); named {
			header.Set(mcpwire.NameHeader, mcpwire.EncodeHeader(name))
		}
	} else {
		for _, name := range []string{
			mcpwire.MetaVersion, mcpwire.MetaCapabilities, mcpwire.MetaClient, mcpwire.MetaLogLevel,
		} {
			delete(meta, name)
		}
	}
	delete(params, "_meta")
	if len(meta) > 0 {
		params["_meta"] = mcpwire.Encode(meta)
	}
	return mcpwire.Notification(method, params).With(mcpwire.Fields{"id": id}), header
}

// dispatch takes a request or a notification of the server. owner is the call on whose stream it came, or nil.
func (c *conn) dispatch(message mcpwire.Object, owner *call) {
	method, params := message.Method(), message.Object("params")
	c.mu.Lock()
	defer c.mu.Unlock()
	if owner == nil && !message.IsRequest() {
		owner = c.ownerOf(params)
	}
	_, listChanged := mcpwire.ListChanges[method]
	switch {
	case message.IsRequest():
		c.answer(message, owner)
	case method == "notifications/cancelled":
		// It names one of the server's ids, which agents never see.
	case method == "notifications/progress":
		if about := c.calls[string(params["progressToken"])]; about != nil && about.progressToken != nil {
			params["progressToken"] = about.progressToken
			about.notify(message.With(mcpwire.Fields{"params": params}))
		}
	case owner == nil || listChanged:
		c.unrelated(message)
	default:
		owner.notify(message)
	}
}

// ownerOf returns a call whose agent may see a message that came on no call's stream, or nil.
func (c *conn) ownerOf(params mcpwire.Object) *call {
	if !c.private {
		return c.calls[string(params.Object("_meta")[mcpwire.MetaSubscription])]
	}
	for _, running := range c.calls {
		return running
	}
	return nil
}

func (running *call) notify(message mcpwire.Object) {
	if running.Notify != nil {
		running.Notify(message)
	}
}

// askThroughAny passes over the calls whose streams have ended before they could carry the request.
func askThroughAny(ctx context.Context, calls []*call, request mcpwire.Object) mcpwire.Object {
	for _, running := range calls {
		if response := running.ask(ctx, request); response != nil {
			return response
		}
	}
	return mcpwire.Failure(mcpwire.CodeInvalidRequest, "the agent's calls have ended", nil)
}

func (running *call) ask(ctx context.Context, request mcpwire.Object) mcpwire.Object {
	if !running.deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, running.deadline)
		defer cancel()
	}
	return running.Ask(ctx, request)
}

// answer responds to a request of the server. Only a call under way can pass one
// to its agent, so that nothing of the agent's reaches the server without a permit.
func (c *conn) answer(request mcpwire.Object, owner *call) {
	header := c.header()
	respond := func(response mcpwire.Object) {
		ctx, cancel := context.WithTimeout(context.Background(), noticeTimeout)
		defer cancel()
		_ = c.transport.send(ctx, response.With(mcpwire.Fields{"id": request["id"]}), header)
	}
	method := request.Method()
	forAgent := slices.Contains([]string{"sampling/createMessage", "elicitation/create"}, method)
	askers := []*call{owner}
	if owner == nil {
		// On the session's own stream, nothing says which call asks. The newest leaves the agent the most time.
		askers = slices.SortedFunc(maps.Values(c.calls), func(a, b *call) int { return b.deadline.Compare(a.deadline) })
	}
	askers = slices.DeleteFunc(askers, func(running *call) bool { return running.Ask == nil })
	switch {
	case method == "ping":
		go respond(mcpwire.Success(mcpwire.Fields{}))
	case forAgent && c.private && len(askers) > 0:
		life, end := context.WithCancel(context.Background())
		q := &inquiry{end: end, responded: make(chan struct{})}
		for _, running := range askers {
			q.calls.Add(1)
			running.inquiries = append(running.inquiries, q)
		}
		go func() {
			defer close(q.responded)
			respond(askThroughAny(life, askers, request))
		}()
	default:
		go respond(mcpwire.Failure(mcpwire.CodeMethodNotFound, "the gateway has no agent to pass this request to", nil))
	}
}

// initialize begins a session, and returns the server's result. Nothing else may use the conn meanwhile.
func (c *conn) initialize(ctx context.Context, version string, capabilities mcpwire.Object) (mcpwire.Object, error) {
	reply, err := c.call(ctx, ownRequest("initialize", mcpwire.Fields{
		"protocolVersion": version, "capabilities": capabilities.With(nil), "clientInfo": identity,
	}))
	result, err := resultOf(reply, err)
	if err != nil {
		return nil, err
	}
	agreed := result.Text("protocolVersion")
	if !slices.Contains(mcpwire.SessionVersions, agreed) {
		return nil, fmt.Errorf("it speaks the protocol version %.40q, which this gateway does not know", agreed)
	}
	c.setVersion(agreed, reply.session)
	return result, c.transport.send(ctx, mcpwire.Notification("notifications/initialized", nil), c.header())
}

// setVersion is for the handshake, while no call is under way but the server may already send messages.
func (c *conn) setVersion(version, session string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.version, c.session = version, session
}

// statusError is an HTTP answer with no result.
type statusError struct {
	status   int
	body     []byte
	location string
}

func (e statusError) Error() string {
	return fmt.Sprintf("it answered with status %d and %.200q", e.status, e.body)
}

// resultOf returns the result of one of the gateway's own requests.
func resultOf(reply Reply, err error) (mcpwire.Object, error) {
	result := reply.Result()
	switch {
	case err != nil:
		return nil, err
	case reply.Withheld != nil:
		return nil, reply.Withheld
	case reply.Text.Lost != nil:
		return nil, fmt.Errorf("its answer cannot be read: %w", reply.Text.Lost)
	case result == nil && reply.Status != 0:
		return nil, statusError{reply.Status, reply.Text.Bytes, reply.location}
	case result == nil:
		return nil, fmt.Errorf("it answered %.200q", reply.Text.Bytes)
	}
	return result, nil
}
