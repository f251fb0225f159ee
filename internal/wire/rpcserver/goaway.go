package rpcserver

import (
	"context"
	"math"
	"sync"

	"golang.org/x/net/http2"
)

// farewell puts a GOAWAY among the frames that grpc-go writes, since that can drain only a whole server. The caller
// then finishes its open calls, makes its next ones on a new connection, and closes this one (RFC 9113, section 6.8).
type farewell struct {
	asked sync.Once
	// writing is held for each write to the connection, and guards the rest.
	writing sync.Mutex
	// said includes a GOAWAY of grpc-go's own, since a later one must not name a higher stream.
	due, said bool
	// mayFollow says that the last frame lets any other follow it. None may come before the server's settings, or
	// within a block of headers.
	mayFollow bool
}

// sayGoAway tells the caller of a gRPC call to leave its connection. It does not block.
func sayGoAway(ctx context.Context) {
	stream, _ := ctx.Value(streamKey{}).(*meteredStream)
	if stream == nil {
		return
	}
	m := stream.meter
	m.farewell.asked.Do(func() {
		go func() {
			m.farewell.writing.Lock()
			defer m.farewell.writing.Unlock()
			m.farewell.due = true
			m.writeFarewell()
		}()
	})
}

func (f *farewell) noteSent(frame http2.FrameHeader) {
	hasHeaders := frame.Type == http2.FrameHeaders || frame.Type == http2.FrameContinuation
	f.mayFollow = !hasHeaders || frame.Flags.Has(http2.FlagHeadersEndHeaders)
	f.said = f.said || frame.Type == http2.FrameGoAway
}

// writeFarewell writes the GOAWAY if it is due, and no frame is half written. It needs the lock for writing.
func (m *meter) writeFarewell() {
	if f := &m.farewell; f.due && !f.said && f.mayFollow && m.outgoing.skip+m.outgoing.filled == 0 {
		f.said = true
		// It refuses no stream. The reader notices a broken connection.
		_ = http2.NewFramer(m.Conn, nil).WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
	}
}
