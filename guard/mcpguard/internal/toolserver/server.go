// Package toolserver is the MCP gateway's client of one unchanged server, over stdio or Streamable HTTP.
//
// A request is sent at most once, and its error says whether it may have arrived. One
// call's failure never costs another its answer. A message of the server goes to an
// agent only if it is known to be for that agent.
package toolserver

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/guard/internal/spool"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/ident"
)

const (
	// connectTimeout bounds a handshake, which may start a program, and listing the tools.
	connectTimeout = time.Minute
	// refreshInterval is how often the tools are listed for a server that announces no changes.
	refreshInterval = time.Minute
)

// Audience is the agents that listen for notifications. Its methods must not block.
type Audience interface {
	// TellAll announces that one of the server's lists has changed.
	TellAll(method string)
	// TellOne passes on a notification from an agent's own session.
	TellOne(agent Agent, message mcpwire.Object)
	// Listening reports whether the agent has a stream open, and HasLeft whether it has ended its session.
	Listening(agent Agent) bool
	HasLeft(agent Agent) bool
}

// Sink says when a session is of no more use.
type Sink interface {
	IsRevoked(ctx context.Context, token string) bool
	// IsStopped reports whether an operator's stop, and no seal or revoke of a root, has ended the carrier.
	IsStopped(ctx context.Context, token string) (bool, error)
	// MayHaveOpenTask reports whether a resolver may still need the agent's session that has this id at the server.
	// A carrier with no ordinal stands for all of its root's.
	MayHaveOpenTask(ctx context.Context, agent Agent, session string) bool
	// Hold runs a function under a permit of the carrier's, or returns why it got none. The function says how
	// its work has ended.
	Hold(ctx context.Context, token string, kind HoldKind, while func(Fence) HoldEnd) error
	// ListOpen tells the state of each attempt's permit at some time after it was called. It takes up to a second,
	// and longer while the sink does not answer. ok is false if ctx ends first.
	ListOpen(ctx context.Context) (find func(attempt string) PermitState, ok bool)
}

// PermitState is what a list of the open permits shows of an attempt.
type PermitState int

// The states of a permit.
const (
	PermitEnded PermitState = iota
	PermitOpen
	// PermitAwaited means that it is open, and that a revoke or a suspension waits for it.
	PermitAwaited
)

// Config has either a URL or a Command.
type Config struct {
	URL, CredentialFile string
	Command             []string
	// Store may be nil.
	Store outbound.Store
	// NoteSecrets, if set, has the cluster record the secrets that a URL is sent.
	NoteSecrets outbound.NoteFunc
	// Processes bounds the processes of the command that serve one root each. With 0, all roots share one.
	Processes int
	// NoHelpers allows a command whose helpers cannot be seen.
	NoHelpers bool
	// Inherit is given to the command as its file descriptor 3. It may be nil.
	Inherit *os.File
	// Notes is supervisor.Command's.
	Notes string
	// Timeout is how long a call may take.
	Timeout  time.Duration
	Audience Audience
	Sink     Sink
	Log      *slog.Logger
}

// Server is one tool server. It is safe for concurrent use.
type Server struct {
	id      string
	command []string
	inherit *os.File
	notes   string
	timeout time.Duration
	// noHelpers is the Config's.
	noHelpers bool
	// endpoint is nil for a command.
	endpoint *endpoint
	audience Audience
	sink     Sink
	log      *slog.Logger
	room     *spool.Room

	link       atomic.Pointer[link]
	offer      atomic.Pointer[Offer]
	connecting singleflight.Group
	sessions   sessions
	roots      rootProcesses
	lastWords  lastWords
	// confirmed is the last offer for which no secret was lacking, and rechecking the end of a later look, or nil.
	confirmed  atomic.Pointer[Offer]
	rechecking atomic.Pointer[chan struct{}]
	// toolsChanged asks for the tools to be listed again.
	toolsChanged chan struct{}

	life    context.Context
	end     context.CancelFunc
	workers sync.WaitGroup
	// replacing is held while the link is replaced or closed.
	replacing sync.Mutex
}

// Connect starts or reaches the server, and lists its tools. ctx bounds only this call.
func Connect(ctx context.Context, config Config) (*Server, error) {
	s := &Server{
		command: config.Command, inherit: config.Inherit, notes: config.Notes, audience: config.Audience,
		log: config.Log, sink: config.Sink, timeout: config.Timeout, toolsChanged: make(chan struct{}, 1),
		noHelpers: config.NoHelpers,
	}
	s.id, s.room = rand.Text(), spool.NewRoom(s.log)
	s.sessions = sessions{server: s, byAgent: map[Agent]*session{}}
	s.roots = rootProcesses{
		server: s, limit: config.Processes, byRoot: map[ident.Root]*rootProcess{}, running: map[string]*rootProcess{},
		retired: map[*rootProcess]bool{},
	}
	informed := false
	switch {
	case (config.URL == "") == (len(config.Command) == 0):
		return nil, errors.New("the tool server needs either a URL or a command; give one")
	case config.URL != "":
		upstream, err := outbound.New(config.URL, config.CredentialFile, config.Store, s.log)
		if err != nil {
			return nil, fmt.Errorf("the tool server: %w", err)
		}
		upstream.Keeper.NoteWith(config.NoteSecrets)
		informed = upstream.Keeper.Informed() // It records them before their first use, and logs what it lacks.
		bare, err := upstream.WithoutCredential()
		if err != nil {
			return nil, fmt.Errorf("the tool server: %w", err)
		}
		s.endpoint = &endpoint{upstream: upstream, bare: bare, room: s.room}
	case config.CredentialFile != "":
		return nil, errors.New("a credential file is for a URL; give a command its credentials in the environment")
	}
	s.life, s.end = context.WithCancel(context.Background())
	if _, err := s.replace(ctx, nil); err != nil {
		s.Close()
		if errors.Is(err, errUnseen) {
			return nil, err
		}
		return nil, fmt.Errorf("connecting to the tool server: %w; %s", err, advice(err))
	}
	if informed {
		s.recheck(s.Offer()) // The cluster may be away when the first agent comes.
	}
	s.workers.Go(s.maintain)
	return s, nil
}

// Offer returns what the server last said about itself, without asking it.
func (s *Server) Offer() *Offer { return s.offer.Load() }

// HasOwnTools reports whether the agent's session may have other tools than Offer lists.
func (s *Server) HasOwnTools(agent Agent) bool {
	return s.sessions.hasOwnTools(agent) || s.roots.hasOwnTools(agent.Carrier.Birth)
}

// Close ends every session, and the server if it is a command. No call may be under way.
func (s *Server) Close() {
	s.end()
	s.workers.Wait()
	s.replacing.Lock()
	defer s.replacing.Unlock()
	if l := s.link.Load(); l != nil {
		s.closeLink(l)
	}
}

// Abort ends a stdio server, and with it the calls that wait for it to read them.
func (s *Server) Abort() {
	if p := s.link.Load().process; p != nil {
		s.end()
		p.stop()
	}
}

// current returns the link, and first starts a command again if it has ended.
func (s *Server) current(ctx context.Context) (*link, error) {
	l := s.link.Load()
	if !l.broken() {
		return l, nil
	}
	return s.replace(ctx, l)
}

// replace connects anew, unless another caller has already replaced the old link.
func (s *Server) replace(ctx context.Context, old *link) (*link, error) {
	select {
	case made := <-s.connecting.DoChan("", func() (any, error) { return s.connect(old) }):
		return made.Val.(*link), made.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *Server) connect(old *link) (l *link, err error) {
	s.replacing.Lock()
	defer s.replacing.Unlock()
	if present := s.link.Load(); present != old || s.life.Err() != nil {
		return present, s.life.Err()
	}
	ctx, cancel := context.WithTimeout(s.life, connectTimeout)
	defer cancel()
	if s.endpoint != nil {
		l, err = s.dialURL(ctx)
	} else {
		if old != nil {
			s.log.Warn("the tool server has ended; starting it again")
			old.process.stop()
		}
		l, err = s.dialCommand(ctx, true, s.notice)
	}
	if err != nil {
		return nil, err
	}
	if old != nil {
		l.restarts = old.restarts + 1
	}
	s.watch(l)
	offer, err := l.greeted.withTools(ctx, l.own())
	if err != nil {
		s.closeLink(l)
		return nil, err
	}
	if l.process != nil && s.roots.limit == 0 {
		s.roots.share(l)
	}
	s.setOffer(offer)
	s.link.Store(l)
	if old != nil {
		s.closeLink(old)
	}
	return l, nil
}

// notice takes a notification that is for no agent in particular.
func (s *Server) notice(message mcpwire.Object) {
	method := message.Method()
	switch _, listChanged := mcpwire.ListChanges[method]; {
	case method == mcpwire.ToolsChanged:
		s.askToRefresh()
	case listChanged:
		s.audience.TellAll(method)
	case method == "notifications/message":
		s.log.Info("the tool server logged a message", "params", fmt.Sprintf("%.*s", maxLoggedLine, message["params"]))
	}
}

func (s *Server) askToRefresh() {
	select {
	case s.toolsChanged <- struct{}{}:
	default:
	}
}

// maintain keeps the offer current.
func (s *Server) maintain() {
	ticker := time.NewTicker(refreshInterval)
	defer ticker.Stop()
	for {
		announced := false
		select {
		case <-s.life.Done():
			return
		case <-s.toolsChanged:
			announced = true
		case <-ticker.C:
		}
		if err := s.refresh(); err != nil && s.life.Err() == nil {
			s.log.Warn("could not list the server's tools, so agents get the last list", "error", err)
		}
		if announced {
			s.audience.TellAll(mcpwire.ToolsChanged)
		}
	}
}

func (s *Server) refresh() error {
	ctx, cancel := context.WithTimeout(s.life, connectTimeout)
	defer cancel()
	l, err := s.current(ctx)
	if err != nil {
		return err
	}
	offer, err := l.greeted.withTools(ctx, l.own())
	if err == nil {
		s.setOffer(offer)
	} else if l.process == nil {
		// The server may have been restarted, and as another version.
		_, err = s.replace(ctx, l)
	}
	return err
}

// Client is an agent, with the way in which it speaks MCP.
type Client struct {
	Agent
	// Token is the carrier's. The server never gets it.
	Token string
	// Version is the protocol version that it has agreed with the gateway.
	Version string
	// Capabilities are those of its session.
	Capabilities mcpwire.Object
	Stamp        Stamp
	// own has the credentials of a caller without a token.
	own http.Header
}

// Stamp ties an agent's session to the state that the server keeps for it, so that it ends when that is lost.
type Stamp struct {
	// Run names the gateway's process, and a stdio server's. It is "" if the server keeps no such state.
	Run string
	// Number counts the sessions of that gateway.
	Number uint64
}

// NewStamp returns the stamp for a session that begins now.
func (s *Server) NewStamp() Stamp { return Stamp{s.Run(), s.sessions.stamped.Add(1)} }

// Run returns the Run of the sessions that can go on.
func (s *Server) Run() string {
	l := s.link.Load()
	if l.broken() {
		return s.runOf(l, 1)
	}
	return s.runOf(l, 0)
}

// runOf returns the Run of a link, or of the process that will be started so many times after its own.
func (s *Server) runOf(l *link, later int) string {
	switch {
	case l.process != nil:
		return fmt.Sprint(s.id, ".", l.restarts+later)
	case l.greeted.PrivateSessions:
		return s.id
	}
	return ""
}

// Call sends an agent's request once, in a session only if the agent has one or the server needs one.
// The error is ErrNotSent or ErrNoAnswer.
func (s *Server) Call(ctx context.Context, client Client, request Request) (Reply, Route, error) {
	l, err := s.current(ctx)
	if err != nil {
		return Reply{}, Route{}, s.unreachable(err)
	}
	if client.Session != "" && client.Stamp.Run != s.runOf(l, 0) {
		return Reply{SessionLost: true}, Route{}, nil
	}
	request.root = client.slot()
	if l.process != nil && s.roots.limit > 0 && client.Carrier.Birth != "" {
		return s.roots.call(ctx, client, request)
	}
	c := cmp.Or(l.session, l.stateless)
	if client.Session == "" {
		c = l.own()
	}
	if l.process == nil && c == l.session {
		return s.callInSession(ctx, client, request)
	}
	if l.process == nil && client.lacksToken() {
		c = &conn{transport: s.endpoint.as(client), version: c.version, unrelated: s.notice}
	}
	if client.Version != c.version && request.Method == "tools/call" {
		// The agent's protocol version has no such headers.
		request.ParamHeaders = http.Header{}
		for name, text := range s.Offer().ParamHeaders(request.Params) {
			request.ParamHeaders.Set(name, mcpwire.EncodeHeader(text))
		}
	}
	var reply Reply
	if l.shared != nil {
		reply, err = s.roots.callShared(ctx, l.shared, client, request)
	} else {
		reply, err = c.call(ctx, request)
	}
	return reply, Route{Version: c.version, Run: l.run}, err
}

func (s *Server) unreachable(cause error) error {
	s.log.Warn(ErrNotSent.Error(), "error", cause)
	return ErrNotSent
}

func (s *Server) callInSession(ctx context.Context, client Client, request Request) (Reply, Route, error) {
	own, err := s.sessions.take(ctx, client)
	if own == nil {
		return Reply{SessionLost: true}, Route{}, nil
	}
	defer s.sessions.release(own)
	if reply, refused := credentialsRefused(client, err); refused {
		return reply, Route{}, nil
	}
	if err != nil {
		return Reply{}, Route{}, s.unreachable(err)
	}
	own.conn.renew(client)
	reply, err := own.conn.call(ctx, request)
	if reply.Result().AnnouncedTask() != nil {
		own.madeTask.Store(true)
	}
	if reply.SessionLost = own.conn.lostSession(ctx, reply); reply.SessionLost {
		s.sessions.forget(client.Agent, own)
	}
	return reply, Route{Version: own.conn.version, Session: own.conn.session}, err
}
