package outbound

import (
	"cmp"
	"context"
	"errors"
	"io"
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
	// keepAlive says that the connection may be used again if the content is read to its end.
	keepAlive     bool
	ended, closed atomic.Bool
}

func (b *body) Read(p []byte) (int, error) {
	n, err := b.content.Read(p)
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
	intact := b.stopWatching()
	if b.conn.finishWriting() && intact && b.keepAlive && b.ended.Load() {
		b.upstream.keep(b.conn)
	} else {
		b.conn.abort()
	}
	return nil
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
