package toolserver

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"

	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
)

// A caller without a token reaches a URL with its own credentials, and never with the gateway's.

var errOwnEnvironment = errors.New("a stdio server would act for it with the server's own environment; " +
	"send a token, or reach the server without the gateway")

// WithoutToken returns the client as such a caller, who has sent the header.
// If it has no session, it shares one at the server only with callers who have the same credentials.
func (s *Server) WithoutToken(client Client, header http.Header) Client {
	if s.endpoint == nil {
		return client
	}
	if client.own = s.endpoint.upstream.CallersOwn(header); client.Session == "" {
		client.caller = sha256.Sum256(fmt.Appendf(nil, "%q", client.own))
	}
	return client
}

// CheckOpen returns an error if no such caller can be served.
func (s *Server) CheckOpen() error {
	if s.endpoint == nil {
		return errOwnEnvironment
	}
	return s.endpoint.upstream.CheckURLIsOpen()
}

func (a Agent) lacksToken() bool { return a.Carrier == gate.Nobody }

// credentialsRefused returns the answer for such a caller, if the error of its session's handshake is a refusal of it.
func credentialsRefused(client Client, handshake error) (Reply, bool) {
	var got statusError
	if !client.lacksToken() || !errors.As(handshake, &got) ||
		got.status != http.StatusUnauthorized && got.status != http.StatusForbidden {
		return Reply{}, false
	}
	return Reply{Status: got.status, Text: mcpwire.Text{Bytes: got.body}}, true
}

// as returns the endpoint for the client's requests.
func (e *endpoint) as(client Client) *endpoint {
	if !client.lacksToken() {
		return e
	}
	theirs := &endpoint{upstream: e.upstream, bare: e.bare, room: e.room}
	theirs.own.Store(&client.own)
	return theirs
}

// renew takes the credentials of a session's latest request, since its caller's may expire.
func (c *conn) renew(client Client) {
	if e := c.endpoint(); e.own.Load() != nil {
		e.own.Store(&client.own)
	}
}

// endpoint returns nil for a conn with a process.
func (c *conn) endpoint() *endpoint {
	e, _ := c.transport.(*endpoint)
	return e
}
