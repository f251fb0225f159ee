package framing

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/rootfence/rootfence/internal/wire/rpc"
)

// The start of a connection.
const (
	// Path and Protocol are those of the request that starts a connection.
	Path     = "/rootfence.v1.Frames"
	Protocol = "rootfence-frames/1"
	// Accepted is the server's whole response to it.
	Accepted = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + Protocol + "\r\n\r\n"

	maxResponse = 64 << 10
)

// ErrNotServed says that the server, or a balancer before it, does not speak frames.
var ErrNotServed = errors.New("the server does not speak frames")

// Upgrade starts frames on a new connection, whose TLS must offer "http/1.1" or no protocol. The key may be empty.
// It returns the first bytes of frames, if any came with the response. The caller sets the deadline.
func Upgrade(conn io.ReadWriter, host, key string) (early []byte, err error) {
	request := &http.Request{
		Method: http.MethodGet, URL: &url.URL{Path: Path}, Host: host,
		Header: http.Header{"Connection": {"Upgrade"}, "Upgrade": {Protocol}, "User-Agent": nil},
	}
	if key != "" {
		request.Header.Set(rpc.KeyHeader, "Bearer "+key)
	}
	if err := request.Write(conn); err != nil {
		return nil, err
	}
	reader := bufio.NewReaderSize(io.LimitReader(conn, maxResponse), 512)
	response, err := http.ReadResponse(reader, request) //nolint:bodyclose // The connection is the caller's.
	switch {
	case err != nil:
		return nil, err
	case response.StatusCode >= http.StatusBadGateway || response.StatusCode == http.StatusTooManyRequests:
		// A balancer has no server at the moment, which says nothing of what its servers speak.
		return nil, fmt.Errorf("the server answered %q", response.Status)
	case response.StatusCode != http.StatusSwitchingProtocols || !namesProtocol(response.Header):
		return nil, fmt.Errorf("%w: it answered %q", ErrNotServed, response.Status)
	}
	return reader.Peek(reader.Buffered())
}

// IsUpgrade reports whether a request asks for frames.
func IsUpgrade(r *http.Request) bool {
	return r.URL.Path == Path && r.Method == http.MethodGet && r.ContentLength == 0 && namesProtocol(r.Header)
}

func namesProtocol(header http.Header) bool {
	return strings.EqualFold(header.Get("Upgrade"), Protocol)
}
