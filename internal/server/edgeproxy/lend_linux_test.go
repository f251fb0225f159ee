package edgeproxy

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/base/readloop"
	"github.com/rootfence/rootfence/internal/server/port"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/internal/wire/onloop"
	"github.com/rootfence/rootfence/test/must"
)

type onlyProxies struct{ *Worker }

func (w onlyProxies) Proxying() *Worker { return w.Worker }

// lender is a port with one proxy and one agent. The proxy says where it runs, and holds a request for /held.
type lender struct {
	*Proxies
	agent   net.Conn
	lines   *bufio.Reader
	stop    func()
	stopped chan struct{}

	held, released chan struct{}
	begun, ended   atomic.Int32
}

func (l *lender) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	connlimit.FromContext(r.Context()).Identify(connlimit.Caller{Name: "run"})
	call := onloop.From(r.Context())
	if r.URL.Path == "/held" {
		l.begun.Add(1)
		defer l.ended.Add(1)
		close(l.held)
		call.Await(l.released)
	}
	w.Header().Set("Content-Type", "text/plain")
	fmt.Fprint(w, call != nil)
}

func newLender(t *testing.T) *lender {
	l := &lender{
		Proxies: &Proxies{life: t.Context(), log: slog.Default(), door: intake.NewDoor(nil)},
		stopped: make(chan struct{}), held: make(chan struct{}), released: make(chan struct{}),
	}
	l.byService.Store("crm", &proxy{handler: l})
	newWorker := func(loop readloop.Loop) readloop.Worker {
		return onlyProxies{l.NewWorker(loop)}
	}
	listener := must.Get(readloop.Listener(t.Context(), must.Get(net.Listen("tcp", "127.0.0.1:0")), newWorker))
	p := port.New(listener, nil, connlimit.New(connlimit.Limits{
		Connections: 8, KnownBytes: 1 << 20, AnonymousBytes: 1 << 20,
	}))
	l.Lend(p, func(*connlimit.Conn) bool { return true })
	serving, stop := context.WithCancel(t.Context())
	l.stop = stop
	go func() {
		defer close(l.stopped)
		p.Serve(serving, l.Handler(nil), nil)
	}()
	l.agent = must.Get(net.Dial("tcp", listener.Addr().String()))
	l.lines = bufio.NewReader(l.agent)
	t.Cleanup(func() { l.agent.Close() })
	for l.ask(get("/")) != "200 true" { //nolint:revive // The condition does the work.
	}
	return l
}

func get(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: crm\r\n\r\n" }

func (l *lender) ask(text string) string {
	must.Get(io.WriteString(l.agent, text))
	response, err := http.ReadResponse(l.lines, nil)
	if err != nil {
		panic(err)
	}
	defer response.Body.Close()
	return fmt.Sprint(response.StatusCode, " ", string(must.Get(io.ReadAll(response.Body))))
}

func TestACallWhoseConnectionTheServerClosesIsFinishedOnce(t *testing.T) {
	l := newLender(t)
	must.Get(io.WriteString(l.agent, get("/held")))
	<-l.held
	l.stop() // With no Recall, net/http takes the connection for idle.
	<-l.stopped
	close(l.released)
	if l.Drain(time.Minute); l.begun.Load() != 1 || l.ended.Load() != 1 {
		t.Errorf("the call began %d times, and ended %d times", l.begun.Load(), l.ended.Load())
	}
}

func TestTheRestOfAHeadThatNetHTTPHasBegunIsNoRequest(t *testing.T) {
	l := newLender(t)
	l.ask(get("/") + "GET / HTTP/1.1\r\nHost: crm\r\n")
	// A loan would have begun by the time that a second connection has been served.
	other := &lender{agent: must.Get(net.Dial("tcp", l.agent.RemoteAddr().String()))}
	defer other.agent.Close()
	for other.lines = bufio.NewReader(other.agent); other.ask(get("/")) != "200 true"; { //nolint:revive // As above.
	}
	if got := l.ask(get("/")); got[:3] != "400" {
		t.Errorf("a request line among the headers got %q", got)
	}
}
