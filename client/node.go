package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

// node is one URL. Its connection opens on first use.
type node struct {
	url string
	// Exactly one of conn and unusable is set.
	conn     *grpc.ClientConn
	unusable error
	// operator is the connection to the node's operator port, or nil. operatorSlow says that it is not worth a wait.
	operator     *grpc.ClientConn
	operatorSlow atomic.Bool

	// id is that of the node that last answered here.
	id atomic.Uint64
	// suspect is set while the node seems dead, paused or out of reach.
	suspect atomic.Bool
	heard   atomic.Int64
	// answers counts those that probes has not yet earned by.
	answers atomic.Int64

	mu        sync.Mutex
	probes    budget
	probing   bool
	probedAt  instant
	roundTrip time.Duration
	opinion   opinion
	// batchers has the one for effects, under false, and the one for spawns.
	batchers map[bool]*batcher
}

// opinion is who leads each group, as a node answered when it was asked.
type opinion struct {
	askedAt instant
	leaders map[uint32]uint64
}

func newNode(nodeURL, operatorURL string, config *tls.Config, open DialFunc) *node {
	n := &node{url: nodeURL, batchers: map[bool]*batcher{}}
	if operatorURL != "" {
		n.operator, n.unusable = dial(operatorURL, config, open)
	}
	if n.unusable == nil {
		n.conn, n.unusable = dial(nodeURL, config, open)
	}
	n.suspect.Store(n.unusable != nil)
	return n
}

func (n *node) close() {
	for _, conn := range []*grpc.ClientConn{n.conn, n.operator} {
		if conn != nil {
			_ = conn.Close() // it fails only when already closed
		}
	}
}

func (n *node) hear(now instant) {
	n.heard.Store(int64(now))
	n.suspect.Store(false)
}

func (n *node) lastOpinion() opinion {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.opinion
}

// parseURL accepts only a URL that a key or a token may be sent to.
func parseURL(nodeURL string) (*url.URL, error) {
	u, err := url.Parse(nodeURL)
	if err != nil || u.Hostname() == "" || u.Scheme != "http" && u.Scheme != "https" || u.User != nil ||
		u.Path != "" && u.Path != "/" {
		return nil, reason.Invalid.Errorf("%.200q is not a node's URL; use https://HOST:PORT, or http://127.0.0.1:PORT",
			nodeURL)
	}
	if ip, _ := netip.ParseAddr(u.Hostname()); u.Scheme == "http" && !ip.IsLoopback() && u.Hostname() != "localhost" {
		return nil, reason.Invalid.Errorf("%s would send keys and tokens over the network in plain text; use https",
			nodeURL)
	}
	return u, nil
}

func addressOf(u *url.URL) string {
	if u.Scheme == "https" {
		return net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "443"))
	}
	return net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "80"))
}

func dial(nodeURL string, config *tls.Config, open DialFunc) (*grpc.ClientConn, error) {
	u, err := parseURL(nodeURL)
	if err != nil {
		return nil, err
	}
	options := append(rpc.DialOptions(),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 5 * time.Second}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{
				BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 300 * time.Millisecond,
			},
			MinConnectTimeout: 5 * time.Second,
		}))
	if u.Scheme == "https" {
		options = append(options, grpc.WithTransportCredentials(credentials.NewTLS(config)))
	} else {
		options = append(options, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(dialLoopback))
	}
	if open != nil {
		options = append(options, grpc.WithContextDialer(open))
	}
	conn, err := grpc.NewClient("passthrough:///"+addressOf(u), options...)
	if err != nil {
		return nil, reason.Invalid.Errorf("%.200q cannot be dialed (%v); check the URL", nodeURL, err)
	}
	return conn, nil
}

// whatToCheck is the advice for a node that does not answer. gRPC obeys the same variables as package http.
func whatToCheck(nodeURL string) string {
	if u, err := url.Parse(nodeURL); err == nil && u.Scheme == "https" {
		if proxy, _ := http.ProxyFromEnvironment(&http.Request{URL: u}); proxy != nil {
			return fmt.Sprintf("HTTPS_PROXY sends the connection through %s, so first check that this proxy "+
				"lets it pass, or add %s to NO_PROXY", proxy.Host, u.Hostname())
		}
	}
	return "check that the cluster runs, and its URLs and CA"
}

// dialLoopback checks the resolved address, and bypasses any proxy that the environment names.
func dialLoopback(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Control: func(_, resolved string, _ syscall.RawConn) error {
		if to, _ := netip.ParseAddrPort(resolved); !to.Addr().IsLoopback() {
			return fmt.Errorf("%s is not a loopback address, so it needs https", resolved)
		}
		return nil
	}}
	return dialer.DialContext(ctx, "tcp", address)
}

// delay returns how much longer than at best the node's last answers took. It needs the mutex.
func (n *node) delay() (longest time.Duration) {
	for _, b := range n.batchers {
		longest = max(longest, time.Duration(b.delay.Load()))
	}
	return longest
}
