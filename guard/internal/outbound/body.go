package outbound

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
)

// MaxAnswer is the longest answer that is held in memory, in bytes.
const MaxAnswer = 8 << 20

// body hides the causes of its errors, and gives its connection back when it is closed.
type body struct {
	upstream *Upstream
	ctx      context.Context
	conn     *conn
	// stopWatching reports false if ctx has aborted the connection.
	stopWatching func() bool
	content      io.Reader
	// readErr is how the content ended. It would give a plain end after it has once said that it broke off.
	readErr   error
	succeeded bool
	// spent says that the connection must take no other request.
	spent bool
	// sent is closed when no more of the request will be written, and sendErr then says why if it is not whole.
	sent          chan struct{}
	sendErr       error
	ended, closed atomic.Bool
}

// newBody has the end of ctx abort the connection from now on.
func (u *Upstream) newBody(ctx context.Context, c *conn) *body {
	stopWatching := context.AfterFunc(ctx, c.abort)
	return &body{upstream: u, ctx: ctx, conn: c, sent: make(chan struct{}), stopWatching: stopWatching}
}

// becomeBodyOf takes what came of reading a head, and returns its error. The request is nil for one that Send spelled.
func (b *body) becomeBodyOf(response *http.Response, request *http.Request, err error) error {
	if err != nil {
		b.Close()
		return err
	}
	b.conn.noteKeepAlive(response.Header)
	b.content, b.succeeded = response.Body, response.StatusCode/100 == 2
	if request != nil && request.Method == http.MethodHead {
		b.content = untilClosed{b.conn.stream}
	}
	// A 421 asks for the request on another connection.
	b.spent = response.StatusCode == http.StatusMisdirectedRequest || response.StatusCode < http.StatusOK ||
		request != nil && request.Close || response.Close
	b.ended.Store(b.content == http.NoBody)
	response.Body = b
	return nil
}

func (b *body) wrote(err error) {
	b.sendErr = err
	close(b.sent)
}

func (b *body) wasSentWhole() bool {
	select {
	case <-b.sent:
		return b.sendErr == nil
	default:
		return false
	}
}

func (b *body) Read(p []byte) (n int, err error) {
	if b.readErr == nil {
		n, b.readErr = b.content.Read(p)
	}
	err = b.readErr
	if errors.Is(err, io.EOF) && b.succeeded {
		// A server may answer first, and read afterwards.
		select {
		case <-b.sent:
			if b.sendErr != nil && b.ctx.Err() == nil {
				return n, b.upstream.hide(ErrCutShort, b.sendErr)
			}
			err = cmp.Or(b.sendErr, err)
		case <-b.ctx.Done():
			err = b.ctx.Err()
		}
	}
	if errors.Is(err, io.EOF) {
		b.ended.Store(true)
	} else if err != nil {
		err = b.upstream.hide(ErrNoAnswer, cmp.Or(b.ctx.Err(), err))
	}
	return n, err
}

// Close may be called during a Read, which it ends.
func (b *body) Close() error {
	if b.closed.Swap(true) {
		return nil
	}
	if b.stopWatching() && b.ended.Load() && !b.spent && b.wasSentWhole() {
		b.upstream.keep(b.conn)
	} else {
		b.conn.abort()
	}
	return nil
}

// untilClosed is an empty body that ends when its connection does.
type untilClosed struct{ conn io.Reader }

func (r untilClosed) Read([]byte) (int, error) {
	_, err := io.Copy(io.Discard, r.conn)
	return 0, cmp.Or(err, io.EOF)
}

// ReadAnswer reads a body to its end, since only that shows the upstream to be done.
// One that is longer than MaxAnswer is dropped, and only its size is returned.
func ReadAnswer(r io.Reader) (answer []byte, size int64, err error) {
	answer, err = io.ReadAll(io.LimitReader(r, MaxAnswer+1))
	if err != nil || len(answer) <= MaxAnswer {
		return answer, int64(len(answer)), err
	}
	size, err = io.Copy(io.Discard, r)
	return nil, MaxAnswer + 1 + size, err
}
