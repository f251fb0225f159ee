package mcpguard

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/guard/internal/recent"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/toolserver"
	"github.com/rootfence/rootfence/internal/wire/inflight"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

const maxListeners = 4096

var errFellBehind = reason.Overloaded.Errorf("notifications were dropped, since this stream was read too slowly; " +
	"listen again, and read anew what you follow")

// listener is an agent's stream of the notifications that belong to no call.
type listener struct {
	agent toolserver.Agent
	token string
	// changes has the notifications of changed lists that it wants, by their methods.
	changes map[string]mcpwire.Object
	queue   *queue
}

// listeners is the server's Audience.
type listeners struct {
	places *inflight.Places
	tasks  *knownTasks
	// left has the sessions that their clients have ended.
	left recent.Map[struct{}]

	mu      sync.Mutex
	byAgent map[toolserver.Agent]map[*listener]bool
}

func newListeners(tasks *knownTasks) *listeners {
	return &listeners{
		places:  inflight.New(maxListeners),
		tasks:   tasks,
		byAgent: map[toolserver.Agent]map[*listener]bool{},
	}
}

func (all *listeners) add(l *listener) error {
	if err := all.places.Enter(l.agent.Carrier); err != nil {
		return err
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byAgent[l.agent] == nil {
		all.byAgent[l.agent] = map[*listener]bool{}
	}
	all.byAgent[l.agent][l] = true
	return nil
}

func (all *listeners) remove(l *listener) {
	all.places.Leave(l.agent.Carrier)
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(all.byAgent[l.agent], l)
	if len(all.byAgent[l.agent]) == 0 {
		delete(all.byAgent, l.agent)
	}
}

func (all *listeners) TellAll(method string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, ofAgent := range all.byAgent {
		for l := range ofAgent {
			if notification := l.changes[method]; notification != nil {
				l.queue.put(notification)
			}
		}
	}
}

func (all *listeners) TellOne(agent toolserver.Agent, message mcpwire.Object) {
	if agent.Session == "" {
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	// MCP wants a message on only one of a session's streams.
	for l := range all.byAgent[agent] {
		l.queue.put(all.tasks.withHandles(agent.Carrier.Birth, message))
		return
	}
}

func (all *listeners) Listening(agent toolserver.Agent) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return len(all.byAgent[agent]) > 0
}

func (all *listeners) leave(session string) { all.left.Put(session, struct{}{}) }

func (all *listeners) HasLeft(agent toolserver.Agent) bool {
	if agent.Session == "" {
		return false
	}
	_, left := all.left.Get(agent.Session)
	return left
}

func (g *Gateway) admitListener(ctx context.Context, l *listener) error {
	if err := g.checkAuthority(ctx, l.token); err != nil {
		return err
	}
	return g.listeners.add(l)
}

// streamSession serves the GET request of a session.
func (g *Gateway) streamSession(w http.ResponseWriter, r *http.Request, client toolserver.Client) {
	l := &listener{
		agent: client.Agent, token: r.Header.Get(gate.TokenHeader),
		changes: map[string]mcpwire.Object{}, queue: newQueue(),
	}
	for method := range mcpwire.ListChanges {
		l.changes[method] = mcpwire.Notification(method, nil)
	}
	parsed, err := token.Parse(l.token)
	if err == nil {
		l.agent.Carrier = parsed.Carrier
		err = g.admitListener(r.Context(), l)
	}
	if err != nil {
		status := http.StatusForbidden
		if reason.Of(err).Temporary() {
			status = http.StatusServiceUnavailable
		}
		w.Header().Set(reason.Header, string(reason.Of(err)))
		http.Error(w, rpc.Detail(err).Message, status)
		return
	}
	defer g.listeners.remove(l)
	out := newResponder(w, r, nil)
	defer out.watch(g.guard, l.token)()
	out.keepAlive()
	_ = g.stream(r.Context(), out, l)
}

// streamChanges serves subscriptions/listen, for the changes of lists that the server announces.
func (g *Gateway) streamChanges(ctx context.Context, out *responder, q *request) {
	l := &listener{agent: q.client.Agent, token: q.token, changes: map[string]mcpwire.Object{}, queue: newQueue()}
	tagged := mcpwire.Fields{"_meta": mcpwire.Fields{mcpwire.MetaSubscription: out.id}}.Object()
	asked, offered := q.params.Object("notifications"), toolserver.ListsThatChange(capabilities(g.server.Offer(), true))
	agreed := mcpwire.Fields{}
	for method, name := range mcpwire.ListChanges {
		if asked.True(name) && offered[name] != nil {
			agreed[name], l.changes[method] = true, mcpwire.Notification(method, tagged)
		}
	}
	err := q.checkSmall()
	if err == nil {
		err = g.admitListener(ctx, l)
	}
	if err == nil {
		defer out.watch(g.guard, l.token)()
		defer g.listeners.remove(l)
		acknowledged := tagged.With(mcpwire.Fields{"notifications": agreed})
		out.event(mcpwire.Encode(mcpwire.Notification("notifications/subscriptions/acknowledged", acknowledged)))
		err = g.stream(ctx, out, l)
	}
	if err != nil {
		out.respond(refusal(q, err, mcpwire.Fields{}))
		return
	}
	out.respond(mcpwire.Success(tagged.With(mcpwire.Fields{"resultType": "complete"})))
}

// stream sends notifications until either side ends it, or with an error once the carrier has no authority.
// Each is sent only after a check that began after it arrived, so a revoked agent learns nothing new.
func (g *Gateway) stream(ctx context.Context, out *responder, l *listener) error {
	ticker := time.NewTicker(keepAliveInterval)
	defer ticker.Stop()
	// held waits for the next tick, because the sink could not be asked.
	var held [][]byte
	for {
		arrived := l.queue.ready
		if held != nil {
			arrived = nil
		}
		select {
		case <-ctx.Done():
			return nil
		case <-g.streaming.Done():
			return nil
		case <-out.fenced.Done():
			return context.Cause(out.fenced)
		case <-ticker.C:
			if g.listeners.HasLeft(l.agent) {
				return nil
			}
			out.keepAlive()
		case <-arrived:
			held = l.queue.take()
		}
		if l.queue.dropped.Load() > 0 {
			// A session's stream has no way to say so, but a new session starts from what is current.
			g.listeners.leave(l.agent.Session)
			return errFellBehind
		}
		if held == nil {
			continue
		}
		switch err := g.checkAuthority(ctx, l.token); {
		case err == nil:
			out.events(held)
			held = nil
		case !reason.Of(err).Temporary():
			return err
		}
	}
}
