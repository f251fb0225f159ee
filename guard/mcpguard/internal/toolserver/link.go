package toolserver

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
)

// discoverTimeout is how long to wait for an older server, which may ignore server/discover.
const discoverTimeout = 5 * time.Second

var errUnseen = errors.New("a revoke could not end the processes that the tool server starts")

// link is the gateway's own connection to the server: one run of a command, or the handshakes with a URL.
type link struct {
	// process is nil for a URL.
	process *process
	// run tells one process from another.
	run      string
	restarts int
	// stateless and session are nil if the server does not speak such a version. A process has just one of them.
	stateless, session *conn
	// shared is set if the process serves all roots.
	shared *rootProcess
	// unseen means that the process may only stand for the server, so that its end proves nothing.
	unseen bool
	// greeted is the offer without its tools.
	greeted Offer

	end      context.CancelFunc
	watching sync.WaitGroup
}

// own returns the conn for the gateway's own requests.
func (l *link) own() *conn { return cmp.Or(l.stateless, l.session) }

func (l *link) broken() bool { return l.process != nil && l.process.hasEnded() }

// discover asks whether the server speaks the stateless protocol, and returns its result if so.
func discover(ctx context.Context, c *conn) mcpwire.Object {
	ctx, cancel := context.WithTimeout(ctx, discoverTimeout)
	defer cancel()
	result, _ := resultOf(c.call(ctx, ownRequest("server/discover", nil)))
	var versions []string
	if json.Unmarshal(result["supportedVersions"], &versions) != nil || !slices.Contains(versions, mcpwire.Stateless) {
		return nil
	}
	return result
}

// dialURL tries both kinds of protocol version, so that each agent can be served in its own.
func (s *Server) dialURL(ctx context.Context) (*link, error) {
	l := &link{
		stateless: &conn{transport: s.endpoint, version: mcpwire.Stateless, unrelated: s.notice},
		session:   &conn{transport: s.endpoint, unrelated: s.notice},
	}
	l.greeted.Discovered = discover(ctx, l.stateless)
	if l.greeted.Discovered == nil {
		l.stateless = nil
	}
	initialized, err := l.session.initialize(ctx, mcpwire.SessionVersions[0], nil)
	switch {
	case err == nil:
		l.greeted.Initialized, l.greeted.PrivateSessions = initialized, l.session.session != ""
	case l.stateless == nil:
		return nil, err
	default:
		l.session = nil
	}
	return l, nil
}

// dialCommand starts the server, unless a revoke could neither see nor end what it leaves running.
func (s *Server) dialCommand(ctx context.Context, tryStateless bool, notice func(mcpwire.Object)) (*link, error) {
	l, err := s.greetCommand(ctx, tryStateless, notice)
	if err != nil {
		return nil, err
	}
	l.process.command.NoteServer(int(l.process.answerer.Load()))
	why := l.process.command.Unseen()
	if l.unseen = why != ""; l.unseen && !s.noHelpers {
		l.process.stop()
		return nil, fmt.Errorf("%w, since %s; run the gateway on Linux, in the server's own container if it has one, "+
			"or give --no-helpers if the server leaves nothing running after an answer", errUnseen, why)
	}
	return l, nil
}

// greetCommand starts the server, in the stateless protocol if it has that.
func (s *Server) greetCommand(ctx context.Context, tryStateless bool, notice func(mcpwire.Object)) (*link, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	p, output, err := s.startProcess()
	if err != nil {
		return nil, err
	}
	l := &link{process: p, run: s.id + rand.Text(), greeted: Offer{Stdio: true}}
	c := &conn{transport: p, unrelated: notice}
	go p.read(output, s.room, func(message mcpwire.Object) { c.dispatch(message, nil) })
	discovered := func() bool {
		c.setVersion(mcpwire.Stateless, "")
		l.greeted.Discovered = discover(ctx, c)
		return l.greeted.Discovered != nil
	}
	if tryStateless && discovered() {
		l.stateless = c
		return l, nil
	}
	c.setVersion("", "")
	l.greeted.Initialized, err = c.initialize(ctx, mcpwire.SessionVersions[0], nil)
	switch {
	case err == nil:
		l.session = c
		return l, nil
	case discovered():
		// It was too slow to start for the first try.
		l.stateless = c
		return l, nil
	}
	ended := p.hasEnded() || errors.Is(err, ErrNotSent)
	if ctx.Err() != nil {
		p.command.Hurry()
	}
	if p.stop(); !p.command.KilledAll() && p.command.HasHelpers() {
		return nil, ErrHelpersLeft
	}
	if tryStateless && ended {
		// Some servers end when their first request is not initialize.
		return s.greetCommand(ctx, false, notice)
	}
	return nil, err
}

// watch hears of changes to the server's lists until the link is closed.
func (s *Server) watch(l *link) {
	ctx, end := context.WithCancel(s.life)
	l.end = end
	switch {
	case l.stateless != nil:
		l.watching.Go(func() { subscribe(ctx, l.stateless, l.greeted.Discovered.Object("capabilities")) })
	case l.process == nil:
		l.watching.Go(func() {
			s.endpoint.listen(ctx, l.session.header(), func() {}, func(m mcpwire.Object) { l.session.dispatch(m, nil) })
		})
	}
}

// ListsThatChange returns the filter of subscriptions/listen for the lists whose changes a server announces.
func ListsThatChange(capabilities mcpwire.Object) mcpwire.Fields {
	filter := mcpwire.Fields{}
	for _, list := range []string{"tools", "prompts", "resources"} {
		if capabilities.Object(list).True("listChanged") {
			filter[list+"ListChanged"] = true
		}
	}
	return filter
}

func subscribe(ctx context.Context, c *conn, capabilities mcpwire.Object) {
	filter := ListsThatChange(capabilities)
	for failures := 0; len(filter) > 0; failures++ {
		began := time.Now()
		reply, _ := c.call(ctx, ownRequest("subscriptions/listen", mcpwire.Fields{"notifications": filter}))
		if time.Since(began) > maxReopenDelay {
			failures = 0
		}
		unknown := reply.Response.Object("error").Int("code") == mcpwire.CodeMethodNotFound
		if unknown || !waitToReopen(ctx, 0, failures) {
			return
		}
	}
}

func (s *Server) closeLink(l *link) {
	if l.end != nil {
		l.end()
	}
	l.watching.Wait()
	if l.process != nil {
		l.process.stop()
	} else if l.session != nil {
		s.endSession(l.session)
	}
}

func (s *Server) endSession(c *conn) {
	if c.session == "" {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), noticeTimeout)
	defer cancel()
	c.endpoint().endSession(ctx, c.header())
}
