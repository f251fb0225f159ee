package outbound

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"time"
)

const (
	// maxInlineBody fits in a socket's buffer, so writing it never waits for the server to read.
	maxInlineBody = 8 << 10
	// lastWordTimeout is how long an answer may take to be read after the request could no longer be written.
	lastWordTimeout = time.Second
)

// conn is one HTTP/1.1 connection. Its user's goroutine writes a small request and reads the answer,
// where net/http's client would pass each through a goroutine of the connection.
type conn struct {
	// stream is socket, or TLS on it.
	stream, socket net.Conn
	// limited bounds the head of an answer.
	limited io.LimitedReader
	reader  *bufio.Reader
	writer  *bufio.Writer
	// written gets the result of writing each request.
	written chan error

	idleSince time.Time
	expiry    *time.Timer
}

// dial uses TLS unless config is nil.
func dial(ctx context.Context, address string, config *tls.Config) (*conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c := &conn{stream: socket, socket: socket, written: make(chan error, 1)}
	if config != nil {
		secured := tls.Client(socket, config)
		if err := secured.HandshakeContext(ctx); err != nil {
			socket.Close()
			return nil, err
		}
		c.stream = secured
	}
	c.limited.R = c.stream
	c.reader, c.writer = bufio.NewReader(&c.limited), bufio.NewWriter(c.stream)
	return c, nil
}

// abort ends any read or write under way. It never blocks.
func (c *conn) abort() { c.socket.Close() }

// exchange sends the request, and reads the head of the answer. Call finishWriting after it.
func (c *conn) exchange(request *http.Request) (*http.Response, error) {
	if request.Body == nil || request.Body == http.NoBody ||
		request.ContentLength > 0 && request.ContentLength <= maxInlineBody {
		c.write(request)
	} else {
		// A server may answer, or refuse, before it has read a large body.
		go c.write(request)
	}
	c.limited.N = maxHeaderBytes
	for {
		response, err := http.ReadResponse(c.reader, request)
		if err != nil || response.StatusCode/100 != 1 || response.StatusCode == http.StatusSwitchingProtocols {
			c.limited.N = math.MaxInt64
			return response, err
		}
	}
}

func (c *conn) write(request *http.Request) {
	err := request.Write(c.writer)
	if err == nil {
		err = c.writer.Flush()
	}
	if err != nil {
		// A server that refuses a body answers and hangs up, and that answer counts.
		_ = c.socket.SetReadDeadline(time.Now().Add(lastWordTimeout))
	}
	c.written <- err
}

// finishWriting returns once nothing more can be sent, and reports whether the whole request had been.
func (c *conn) finishWriting() bool {
	select {
	case err := <-c.written:
		return err == nil
	default:
		c.abort()
		<-c.written //nolint:errcheck // The abort has made the write fail.
		return false
	}
}

// isQuiet reports that the server has neither closed the connection nor sent anything unasked,
// which the next request would take for its answer.
func (c *conn) isQuiet() bool {
	// Past its deadline, a read returns only what this process has buffered, in TLS too.
	if c.socket.SetReadDeadline(time.Unix(1, 0)) != nil {
		return false
	}
	_, err := c.reader.Peek(1)
	return errors.Is(err, os.ErrDeadlineExceeded) && c.socket.SetReadDeadline(time.Time{}) == nil &&
		hasNothingToRead(c.socket)
}

// untilClosed is an empty body that ends when its connection does.
type untilClosed struct{ conn io.Reader }

func (r untilClosed) Read([]byte) (int, error) {
	if _, err := io.Copy(io.Discard, r.conn); err != nil {
		return 0, err
	}
	return 0, io.EOF
}
