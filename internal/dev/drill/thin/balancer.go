package thin

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/internal/base/pause"
)

// A backend is dead after failedChecks health checks in a row have failed, and alive after one has passed.
const (
	checkEvery   = 250 * time.Millisecond
	checkTimeout = time.Second
	failedChecks = 3
)

// balancer stands in for a load balancer, without the cost of passing the bytes on.
type balancer struct {
	backends []*backend
	turn     atomic.Uint64
	failure  atomic.Pointer[error]
}

type backend struct {
	balancer *balancer
	address  *url.URL
	health   string
	tls      *tls.Config
	// failing is what its own checks say, and dead what the balancer makes of that.
	failing, dead atomic.Bool
}

func newBalancer(backends []Backend, config *tls.Config) (*balancer, error) {
	if len(backends) == 0 {
		return nil, errors.New("the callers have no address to connect to")
	}
	b := new(balancer)
	for _, each := range backends {
		address, err := url.Parse(each.URL)
		if err != nil {
			return nil, err
		}
		b.backends = append(b.backends, &backend{address: address, health: each.Health, tls: config, balancer: b})
	}
	return b, nil
}

// next returns the backends in turn, without the dead ones.
func (b *balancer) next() (chosen *backend) {
	for range b.backends {
		if chosen = b.backends[b.turn.Add(1)%uint64(len(b.backends))]; !chosen.dead.Load() {
			break
		}
	}
	return chosen
}

// judge marks the failing backends as dead, unless all are failing: callers would then have nowhere better to go.
func (b *balancer) judge() {
	anyWell := false
	for _, each := range b.backends {
		anyWell = anyWell || !each.failing.Load()
	}
	for _, each := range b.backends {
		each.dead.Store(anyWell && each.failing.Load())
	}
}

func (b *balancer) lastFailure() string {
	if err := b.failure.Load(); err != nil {
		return (*err).Error()
	}
	return "no attempt has failed"
}

// dial returns a socket, and the connection over it. Every handshake is a full one, as a new process's is.
func (b *backend) dial(ctx context.Context) (*socket, net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", b.address.Host)
	if err != nil {
		return nil, nil, err
	}
	socket := &socket{Conn: conn}
	if b.address.Scheme != "https" {
		return socket, socket, nil
	}
	config := new(tls.Config)
	if b.tls != nil {
		config = b.tls.Clone()
	}
	config.ServerName, config.NextProtos = b.address.Hostname(), []string{"http/1.1"}
	secure := tls.Client(socket, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, nil, err
	}
	return socket, secure, nil
}

func (b *backend) watch(ctx context.Context) {
	checker := &http.Client{Transport: &http.Transport{TLSClientConfig: b.tls.Clone()}, Timeout: checkTimeout}
	defer checker.CloseIdleConnections()
	for failures := 0; pause.For(ctx, checkEvery); {
		if failures++; b.passes(ctx, checker) {
			failures = 0
		}
		b.failing.Store(failures >= failedChecks)
		b.balancer.judge()
	}
}

func (b *backend) passes(ctx context.Context, checker *http.Client) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, b.health, nil)
	if err != nil {
		return false
	}
	response, err := checker.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err == nil && response.StatusCode == http.StatusOK
}
