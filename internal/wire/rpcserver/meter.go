package rpcserver

import (
	"bufio"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"github.com/rootfence/rootfence/internal/base/connlimit"
)

const (
	// An anonymous connection gets the small read buffer.
	smallReadBuffer = 1 << 10
	readBuffer      = 64 << 10
	// streamCost is what grpc-go keeps for a stream, and callCost what its handler does.
	streamCost = 12 << 10
	callCost   = 12 << 10
	// messagePrefix is the flag and the length before each gRPC message.
	messagePrefix = 5
)

// meter counts what grpc-go keeps for one connection: open streams, bytes that no handler has taken, and replies
// that the caller has not. grpc-go neither bounds nor reports their sum, so the meter follows the frames both ways.
type meter struct {
	net.Conn
	limited *connlimit.Conn
	timeout time.Duration

	// These belong to the connection's reader. grpc-go has no buffer of its own, so when it opens a stream, the
	// meter has seen no later frame.
	reader   *bufio.Reader
	incoming frameScanner
	newest   *meteredStream
	newestID uint32
	// filling is the stream of the last frame, if that is open.
	filling *meteredStream

	// outgoing belongs to its writer.
	outgoing frameScanner
	farewell farewell

	mu      sync.Mutex
	streams map[uint32]*meteredStream
	// watchdog is set while there may be streams.
	watchdog *time.Timer
}

// meteredStream is one stream, from its first frame to its last. The meter's lock guards its numbers.
type meteredStream struct {
	meter *meter
	hold  *connlimit.Hold
	// unread bytes have arrived, and take unreadCost of memory. No message has been taken since waitingSince.
	unread, unreadCost int
	waitingSince       time.Time
	lengths            lengths
}

// Meter returns a connection, which must be in a connlimit.Pool, for a GRPCServer to serve. What the server keeps
// for it then counts in the pool. It is closed if a message has not arrived whole, or been taken, within timeout.
func Meter(conn net.Conn, timeout time.Duration) net.Conn {
	limited := connlimit.Of(conn)
	limited.HandOver()
	m := &meter{
		Conn: conn, limited: limited, timeout: timeout, reader: bufio.NewReaderSize(conn, smallReadBuffer),
		streams: map[uint32]*meteredStream{},
	}
	m.incoming = frameScanner{skip: len(http2.ClientPreface), data: func(p []byte) {
		if m.filling != nil {
			m.filling.lengths.read(p)
		}
	}}
	return m
}

// meterAddress leads from a call to its meter. An address is all that grpc-go tells a call about its connection.
type meterAddress struct {
	net.Addr
	meter *meter
}

func (m *meter) LocalAddr() net.Addr { return meterAddress{m.Conn.LocalAddr(), m} }

func (m *meter) Read(p []byte) (int, error) {
	if m.reader.Size() < readBuffer && m.reader.Buffered() == 0 && !m.limited.Anonymous() {
		m.reader = bufio.NewReaderSize(m.Conn, readBuffer)
	}
	if m.limited.Evicted() {
		// What was read ahead could still open hundreds of streams.
		return 0, net.ErrClosed
	}
	n, err := m.reader.Read(p)
	m.incoming.scan(p[:n], m.received)
	return n, err
}

func (m *meter) Write(p []byte) (int, error) {
	m.farewell.writing.Lock()
	defer m.farewell.writing.Unlock()
	n, err := m.Conn.Write(p)
	m.outgoing.scan(p[:n], m.sent)
	m.writeFarewell()
	return n, err
}

func (m *meter) received(frame http2.FrameHeader, size int) {
	if frame.Type == http2.FrameHeaders {
		m.limited.AwaitTurn()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if frame.Type == http2.FrameHeaders && frame.StreamID > m.newestID {
		m.open(frame.StreamID)
	}
	s := m.streams[frame.StreamID]
	if m.filling = s; s == nil {
		return
	}
	switch frame.Type {
	case http2.FrameHeaders, http2.FrameContinuation:
		s.hold.Add(size)
	case http2.FrameData:
		s.arrive(size, frameCost(int(frame.Length)))
	case http2.FrameRSTStream:
		m.end(frame.StreamID)
	default:
	}
}

func (m *meter) sent(frame http2.FrameHeader, size int) {
	m.farewell.noteSent(frame)
	m.mu.Lock()
	defer m.mu.Unlock()
	s := m.streams[frame.StreamID]
	switch {
	case s == nil:
	case frame.Type == http2.FrameData:
		s.hold.Add(-size)
	case frame.Type == http2.FrameRSTStream,
		frame.Type == http2.FrameHeaders && frame.Flags.Has(http2.FlagHeadersEndStream):
		m.end(frame.StreamID)
	}
}

// frameCost is the memory that grpc-go takes for a frame's data: it rounds all but small ones up to a pooled size.
func frameCost(length int) int {
	const overhead, unpooled, small, large = 64, 1 << 10, 4 << 10, 16 << 10
	switch {
	case length <= unpooled:
		return overhead + length
	case length <= small:
		return overhead + small
	}
	return overhead + large
}

func (m *meter) open(id uint32) {
	m.newest, m.newestID = &meteredStream{meter: m, hold: m.limited.Hold(streamCost)}, id
	m.streams[id] = m.newest
	if m.watchdog == nil {
		m.watchdog = time.AfterFunc(m.timeout/4, m.checkProgress)
	}
}

func (m *meter) end(id uint32) {
	m.streams[id].hold.Release()
	delete(m.streams, id)
}

func (m *meter) checkProgress() {
	m.mu.Lock()
	overdue := false
	for _, s := range m.streams {
		overdue = overdue || s.unread > 0 && time.Since(s.waitingSince) > m.timeout
	}
	if len(m.streams) == 0 {
		m.watchdog = nil
	} else {
		m.watchdog.Reset(m.timeout / 4)
	}
	m.mu.Unlock()
	if overdue {
		m.Close()
	}
}

func (m *meter) Close() error {
	m.mu.Lock()
	clear(m.streams)
	m.mu.Unlock()
	return m.Conn.Close()
}

func (s *meteredStream) arrive(size, cost int) {
	if size == 0 {
		return
	}
	if s.unread == 0 {
		s.waitingSince = time.Now()
	}
	s.unread, s.unreadCost = s.unread+size, s.unreadCost+cost
	s.hold.Add(cost)
}

// take records that the handler has a message of that size.
func (s *meteredStream) take(size int) {
	if s == nil {
		return
	}
	s.meter.mu.Lock()
	defer s.meter.mu.Unlock()
	size = min(size+messagePrefix, s.unread)
	cost := int(int64(s.unreadCost) * int64(size) / int64(max(1, s.unread)))
	s.unread, s.unreadCost = s.unread-size, s.unreadCost-cost
	if s.unread > 0 {
		s.waitingSince = time.Now()
	}
	s.hold.Add(-cost)
}

// queue records a reply of that size, which counts until it has been written.
func (s *meteredStream) queue(size int) {
	if s != nil {
		s.hold.ExpectReply(size + messagePrefix)
		s.hold.Add(size + messagePrefix)
	}
}
