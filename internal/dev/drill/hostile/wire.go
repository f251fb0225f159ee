package hostile

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
)

const (
	frameSize = 16 << 10
	// window is how much a node lets a stream send before it has started to read the message.
	window        = 4 << 20
	callsPerBatch = 4096
)

var filler = make([]byte, frameSize)

func awaitEnd(from io.Reader) { _, _ = io.Copy(io.Discard, from) }

// holdBody fails if it could not begin its request. The node may end that at any time.
func (c *Client) holdBody(conn net.Conn) error {
	_, err := fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: node\r\nContent-Type: application/proto\r\n"+
		"Content-Length: %d\r\n\r\n", apiv1.Authority_Spawn_FullMethodName, c.Bytes+1)
	if err != nil {
		return err
	}
	for left := c.Bytes; left > 0 && err == nil; left -= frameSize {
		_, err = conn.Write(filler[:min(left, frameSize)])
	}
	awaitEnd(conn)
	return nil
}

// session writes HTTP/2. After a failure it writes nothing more.
type session struct {
	frames *http2.Framer
	nextID uint32
	err    error
}

// holdHTTP2 fails unless the node answers in HTTP/2. The node may end the connection at any time after that.
func (c *Client) holdHTTP2(conn net.Conn) error {
	s := &session{frames: http2.NewFramer(conn, nil), nextID: 1}
	_, s.err = io.WriteString(conn, http2.ClientPreface)
	if s.err != nil {
		return s.err
	}
	// With no window, the node can send no reply.
	s.err = s.frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	ended := make(chan error)
	go func() {
		first, err := http2.ReadFrameHeader(conn)
		if err == nil && first.Type != http2.FrameSettings {
			err = errors.New("the answer is not HTTP/2")
		}
		awaitEnd(conn)
		ended <- err
	}()
	if c.Token != "" {
		// A spawn of nothing is refused, and writes nothing.
		s.send(s.open(apiv1.Authority_Spawn_FullMethodName), encode(&apiv1.SpawnRequest{Token: c.Token}), true)
	}
	switch c.Kind {
	case UnfinishedMessages:
		s.sendUnfinished(c.Streams, c.Bytes)
	case UnreadReplies:
		s.sendRefused(c.Streams, c.Bytes)
	default:
	}
	return <-ended
}

// sendUnfinished goes round the streams, so that the node has asked for each message before its window runs out.
func (s *session) sendUnfinished(streams, size int) {
	var ids []uint32
	for range streams {
		id := s.open(apiv1.Authority_Spawn_FullMethodName)
		s.send(id, prefix(size+1), false)
		ids = append(ids, id)
	}
	for left := size; left > 0 && s.err == nil; left -= frameSize {
		for _, id := range ids {
			s.send(id, filler[:min(left, frameSize)], false)
		}
	}
}

func (s *session) sendRefused(streams, size int) {
	batch := encode(&apiv1.SinkBatch{Calls: slices.Repeat([]*apiv1.SinkCall{{Id: 1}}, callsPerBatch)})
	for range streams {
		id := s.open(apiv1.Sink_Stream_FullMethodName)
		for range max(1, min(size, window)/len(batch)) {
			s.send(id, batch, false)
		}
	}
}

func (s *session) open(method string) uint32 {
	var block bytes.Buffer
	headers := hpack.NewEncoder(&block)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "http"}, {":path", method}, {":authority", "node"},
		{"content-type", "application/grpc"}, {"te", "trailers"},
	} {
		s.err = cmp.Or(s.err, headers.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}))
	}
	id := s.nextID
	s.nextID += 2
	if s.err == nil {
		s.err = s.frames.WriteHeaders(http2.HeadersFrameParam{
			StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true,
		})
	}
	return id
}

func (s *session) send(id uint32, data []byte, last bool) {
	for len(data) > 0 && s.err == nil {
		n := min(len(data), frameSize)
		s.err = s.frames.WriteData(id, last && n == len(data), data[:n])
		data = data[n:]
	}
}

// prefix starts a gRPC message of that size.
func prefix(size int) []byte { return binary.BigEndian.AppendUint32([]byte{0}, uint32(size)) }

func encode(message proto.Message) []byte {
	encoded, _ := proto.Marshal(message) // it fails only for text that is not UTF-8
	return append(prefix(len(encoded)), encoded...)
}
