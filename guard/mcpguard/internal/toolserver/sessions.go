package toolserver

import (
	"context"
	"crypto/sha256"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/guard/internal/recent"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/pause"
)

const (
	// maxSessions is at least the number of calls under way, so that a full table has an idle session.
	maxSessions = 4096
	// maxSessionsPerRoot makes a root that opens many sessions lose its own before another's.
	maxSessionsPerRoot = maxSessions / 4
	// maxSessionIdle is how long a session is kept with no call.
	maxSessionIdle = time.Hour
	// remembered is how many entries a recent.Map keeps at least.
	remembered = 1 << 15
	// streamTimeout is how long a session's first call waits for the stream on which the server may ask for input.
	streamTimeout = time.Second
)

// Agent is one client of one carrier.
type Agent struct {
	Carrier ident.Carrier
	// Session is the client's session with the gateway, or "" if it has none.
	Session string
	// caller tells apart those that have neither a token nor a session.
	caller [sha256.Size]byte
}

// name is "" for the gateway itself, which has no carrier.
func (a Agent) name() string {
	if a.Carrier.Birth == "" {
		return ""
	}
	return a.Carrier.String() + " " + a.Session
}

// slot is whose room the agent's answers take. The gateway itself has no carrier.
func (a Agent) slot() ident.Slot {
	if a.Carrier.Birth == "" {
		return 0
	}
	return a.Carrier.Home()
}

// session is one agent's own session with an HTTP server.
type session struct {
	conn *conn
	// ready is closed when the handshake has ended, with err.
	ready chan struct{}
	err   error
	// life bounds the session's stream.
	life context.Context
	end  context.CancelFunc
	// ownTools means that the server has told this session of a change to its tools.
	ownTools atomic.Bool
	// madeTask means that ending the session at the server could lose a task that a resolver has to find.
	madeTask atomic.Bool

	// The table's lock guards the rest.
	users    int
	lastUsed time.Time
}

// sessions is the table of agents' sessions. Only an admitted call adds to it.
type sessions struct {
	server *Server
	// stamped is the Number of the last Stamp.
	stamped atomic.Uint64

	mu      sync.Mutex
	byAgent map[Agent]*session
	// ended has the agents whose sessions must not begin again, as if nothing had been lost. It forgets the
	// oldest, so none begins whose Number is below the horizon, which follows behind.
	ended                recent.Map[struct{}]
	endings              int
	horizon, nextHorizon uint64
}

// take returns the agent's session, which it begins if there was none, or nil if that has ended.
// Give it back with release, even after an error.
func (t *sessions) take(ctx context.Context, client Client) (*session, error) {
	t.mu.Lock()
	s, found := t.byAgent[client.Agent]
	if !found {
		_, ended := t.ended.Get(client.name())
		if ended || client.Stamp.Run != "" && client.Stamp.Number < t.horizon {
			t.mu.Unlock()
			return nil, nil
		}
		t.makeRoom(client.Carrier)
		s = t.newSession(client)
		t.byAgent[client.Agent] = s
	}
	s.users++
	t.mu.Unlock()
	if !found {
		s.err = t.begin(ctx, s, client)
		if s.err != nil {
			t.forget(client.Agent, s)
		} else {
			t.server.workers.Go(func() { t.keep(client, s) })
		}
		close(s.ready)
	}
	select {
	case <-s.ready:
		return s, s.err
	case <-ctx.Done():
		return s, ctx.Err()
	}
}

func (t *sessions) newSession(client Client) *session {
	s := &session{ready: make(chan struct{})}
	s.life, s.end = context.WithCancel(t.server.life)
	s.conn = &conn{transport: t.server.endpoint.as(client), private: true, unrelated: func(message mcpwire.Object) {
		if message.Method() == mcpwire.ToolsChanged {
			s.ownTools.Store(true)
		}
		t.server.audience.TellOne(client.Agent, message)
	}}
	return s
}

func (t *sessions) begin(ctx context.Context, s *session, client Client) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	version := client.Version
	if version == mcpwire.Stateless {
		version = mcpwire.SessionVersions[0]
	}
	if _, err := s.conn.initialize(ctx, version, client.Capabilities); err != nil {
		return err
	}
	if s.conn.session == "" || client.Session == "" {
		return nil
	}
	tried := make(chan struct{})
	t.server.workers.Go(func() {
		s.conn.endpoint().listen(s.life, s.conn.header(), sync.OnceFunc(func() { close(tried) }),
			func(message mcpwire.Object) { s.conn.dispatch(message, nil) })
	})
	select {
	case <-tried:
	case <-time.After(streamTimeout):
	}
	return nil
}

func (t *sessions) release(s *session) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s.users--
	s.lastUsed = time.Now()
}

// forget drops a session that the server does not have.
func (t *sessions) forget(agent Agent, s *session) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byAgent[agent] == s {
		t.drop(agent, s)
	}
}

func (t *sessions) drop(agent Agent, s *session) {
	delete(t.byAgent, agent)
	s.end()
	if agent.Session == "" || s.err != nil || s.conn.session == "" {
		return
	}
	t.ended.Put(agent.name(), struct{}{})
	if t.endings++; t.endings%(remembered/2) == 0 {
		t.horizon, t.nextHorizon = t.nextHorizon, t.stamped.Load()+1
	}
}

// connOf returns nil unless the agent has a session that is ready.
func (t *sessions) connOf(agent Agent) *conn {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s := t.byAgent[agent]; s != nil {
		select {
		case <-s.ready:
			return s.conn
		default:
		}
	}
	return nil
}

func (t *sessions) hasOwnTools(agent Agent) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.byAgent[agent]
	return s != nil && s.ownTools.Load()
}

// makeRoom ends the session that has been idle longest, if the table or the carrier's root is at its limit.
func (t *sessions) makeRoom(carrier ident.Carrier) {
	if len(t.byAgent) < maxSessionsPerRoot {
		return
	}
	ofRoot := 0
	for agent := range t.byAgent {
		if agent.Carrier.Birth == carrier.Birth {
			ofRoot++
		}
	}
	rootIsFull := ofRoot >= maxSessionsPerRoot
	if !rootIsFull && len(t.byAgent) < maxSessions {
		return
	}
	var victim Agent
	var oldest *session
	for agent, s := range t.byAgent {
		eligible := s.users == 0 && (!rootIsFull || agent.Carrier.Birth == carrier.Birth)
		if eligible && (oldest == nil || s.lastUsed.Before(oldest.lastUsed)) {
			victim, oldest = agent, s
		}
	}
	if oldest != nil {
		t.drop(victim, oldest)
	}
}

// keep ends a session once it is of no more use, or has been dropped.
func (t *sessions) keep(client Client, s *session) {
	server := t.server
	hasOpenTask := func() bool {
		// The results of tasks outlive a gateway that stops.
		return s.madeTask.Load() &&
			(server.life.Err() != nil || server.sink.MayHaveOpenTask(server.life, client.Agent, s.conn.session))
	}
	for pause.For(s.life, t.checkInterval()) {
		t.mu.Lock()
		idle, lastUsed := s.users == 0, s.lastUsed
		t.mu.Unlock()
		over := idle && (server.audience.HasLeft(client.Agent) ||
			time.Since(lastUsed) > maxSessionIdle && !server.audience.Listening(client.Agent) ||
			client.Token != "" && server.sink.IsRevoked(s.life, client.Token))
		if over && !hasOpenTask() {
			t.mu.Lock()
			if s.users == 0 && t.byAgent[client.Agent] == s {
				t.drop(client.Agent, s)
			}
			t.mu.Unlock()
		}
	}
	if !hasOpenTask() {
		server.endSession(s.conn)
	}
}

// checkInterval keeps the checks of all sessions together to 200 a second.
func (t *sessions) checkInterval() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return max(time.Second, time.Duration(len(t.byAgent))*5*time.Millisecond)
}
