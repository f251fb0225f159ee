package hostile

import (
	"context"
	"errors"
	"net"
	"net/url"
	"testing"
)

func listen(t *testing.T) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func TestAnAttackThatDidNotTakePlaceFails(t *testing.T) {
	settings := "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	for name, test := range map[string]struct {
		kind           Kind
		scheme, answer string
		attacked       bool
	}{
		"a node that speaks HTTP/2":  {Idle, "http", settings, true},
		"a port that speaks HTTP/1":  {Idle, "http", "HTTP/1.1 400 Bad Request\r\n\r\n", false},
		"a port that only hangs up":  {UnfinishedMessages, "http", "", false},
		"a handshake that fails":     {UnfinishedBodies, "https", "not TLS", false},
		"silence needs only a dial ": {Silent, "https", "", true},
	} {
		t.Run(name, func(t *testing.T) {
			listener := listen(t)
			go func() {
				if conn, err := listener.Accept(); err == nil {
					defer conn.Close()
					_, _ = conn.Write([]byte(test.answer))
					_ = conn.(*net.TCPConn).CloseWrite()
					awaitEnd(conn)
				}
			}()
			c := &Client{Kind: test.kind, Connections: 1, Streams: 1}
			c.hold(t.Context(), &url.URL{Scheme: test.scheme, Host: listener.Addr().String()})
			if err := c.verdict(); errors.Is(err, ErrNoAttack) == test.attacked {
				t.Errorf("the verdict is %v", err)
			}
		})
	}
}

func TestADialThatFailsIsReported(t *testing.T) {
	c := &Client{Kind: Silent, Connections: 1}
	c.hold(t.Context(), &url.URL{Host: "127.0.0.1:no-such-port"})
	if err := c.verdict(); !errors.Is(err, ErrNoAttack) || !errors.As(err, new(*net.OpError)) {
		t.Errorf("the verdict is %v", err)
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	c = &Client{Kind: Silent, Connections: 1, URL: "http://" + listen(t).Addr().String()}
	if err := c.Run(ended); !errors.Is(err, ErrNoAttack) {
		t.Errorf("a run that never dialled gives %v", err)
	}
}
