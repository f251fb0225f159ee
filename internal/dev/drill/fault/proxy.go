package fault

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/internal/replica/peer"
)

const bufferSize = 64 << 10

// Proxy carries every connection between two nodes, and can stall them as a
// broken network would: nothing is refused or reset, and nothing arrives. It can also delay them.
type Proxy struct {
	listener net.Listener
	server   *http.Server
	ctx      context.Context
	stop     context.CancelFunc
	oneWay   atomic.Pointer[func(a, b string) time.Duration]

	mu sync.RWMutex
	// connected is nil while the network is whole. changed is closed when it is replaced.
	connected func(a, b string) bool
	changed   chan struct{}
}

// StartProxy listens on a free loopback port. It connects only to loopback addresses.
func StartProxy() (*Proxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	p := &Proxy{listener: listener, changed: make(chan struct{})}
	p.ctx, p.stop = context.WithCancel(context.Background())
	p.server = &http.Server{Handler: http.HandlerFunc(p.tunnel), ReadHeaderTimeout: 10 * time.Second}
	//nolint:errcheck // It ends with Close. Before that, the nodes' dials report any failure.
	go p.server.Serve(listener)
	return p, nil
}

// Address is what the nodes are told to dial through.
func (p *Proxy) Address() string { return p.listener.Addr().String() }

// Close ends every connection.
func (p *Proxy) Close() error {
	p.stop()
	return p.server.Close()
}

// Route replaces the rule of which nodes reach each other, which must not change afterwards. Nil connects all.
func (p *Proxy) Route(connected func(a, b string) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	close(p.changed)
	p.connected, p.changed = connected, make(chan struct{})
}

// awaitRoute waits until the two nodes are connected. It returns false if ctx ends first.
func (p *Proxy) awaitRoute(ctx context.Context, a, b string) bool {
	for {
		p.mu.RLock()
		connected, changed := p.connected, p.changed
		p.mu.RUnlock()
		if connected == nil || connected(a, b) {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

func (p *Proxy) tunnel(w http.ResponseWriter, r *http.Request) {
	from, to := r.Header.Get(peer.FromHeader), r.Header.Get(peer.ToHeader)
	host, _, _ := net.SplitHostPort(r.Host)
	if r.Method != http.MethodConnect || !net.ParseIP(host).IsLoopback() {
		http.Error(w, "this proxy only connects the nodes of a local cluster", http.StatusForbidden)
		return
	}
	if !p.awaitRoute(r.Context(), from, to) {
		return
	}
	far, err := new(net.Dialer).DialContext(r.Context(), "tcp", r.Host)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	defer far.Close()
	// A node sends nothing before it has the answer, so nothing is left in the server's buffer.
	near, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer near.Close()
	if _, err := near.Write([]byte("HTTP/1.1 200 OK\r\n\r\n")); err != nil {
		return
	}
	ctx, end := context.WithCancel(p.ctx)
	go p.pump(ctx, end, near, far, from, to)
	go p.pump(ctx, end, far, near, from, to)
	<-ctx.Done()
}

// pump copies one direction. A cut holds back the end of the stream too.
func (p *Proxy) pump(ctx context.Context, end func(), source io.Reader, sink net.Conn, a, b string) {
	defer end()
	buf, slowed := make([]byte, bufferSize), false
	for {
		if !slowed && p.delay(a, b) > 0 {
			source, slowed = delayed(ctx, source, func() time.Duration { return p.delay(a, b) }), true
		}
		n, readErr := source.Read(buf)
		if !p.awaitRoute(ctx, a, b) {
			return
		}
		if _, err := sink.Write(buf[:n]); err != nil || readErr != nil {
			return
		}
	}
}
