package rpcserver

import (
	"bytes"
	"cmp"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// last answers its messages only once it has failed to get another, as a node with calls under way does.
type last struct{ apiv1.UnimplementedSinkServer }

func (last) Stream(s apiv1.Sink_StreamServer) error {
	for taken := false; ; taken = true {
		if _, err := s.Recv(); err != nil && taken {
			return cmp.Or(s.Send(&apiv1.SinkAnswers{}), err)
		} else if err != nil {
			return err
		}
	}
}

// exchange sends the bytes as the whole of a call, and returns whether any answer came before the call's reason.
func exchange(t *testing.T, address, method, encoding string, data []byte) (answered bool, why reason.Reason) {
	conn := must.Get(net.Dial("tcp", address))
	defer conn.Close()
	must.Do(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for pair := range slices.Chunk([]string{
		":method", "POST", ":scheme", "http", ":path", "/rootfence.v1.Sink/" + method, ":authority", "node",
		"content-type", "application/grpc", "grpc-encoding", encoding,
	}, 2) {
		must.Do(t, encoder.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1]}))
	}
	must.Get(conn.Write([]byte(http2.ClientPreface)))
	frames := http2.NewFramer(conn, conn)
	frames.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	must.Do(t, errors.Join(frames.WriteSettings(),
		frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true}),
		frames.WriteData(1, true, data)))
	for {
		switch frame := must.Get(frames.ReadFrame()).(type) {
		case *http2.DataFrame:
			answered = true
		case *http2.MetaHeadersFrame:
			if frame.StreamEnded() {
				for _, field := range frame.Fields {
					if strings.EqualFold(field.Name, reason.Header) {
						why = reason.Reason(field.Value)
					}
				}
				return answered, why
			}
		}
	}
}

func TestABrokenMessageIsRefusedWithAReasonAfterEarlierAnswers(t *testing.T) {
	pool := connlimit.New(connlimit.Limits{Connections: 64, AnonymousBytes: 1 << 30})
	address := serveSink(t, last{}, pool, time.Hour)
	const whole, compressed = "\x00\x00\x00\x00\x00", "\x01\x00\x00\x00\x01x"
	for name, test := range map[string]struct {
		method, encoding, data string
		answered               bool
	}{
		"half of a prefix":       {"Stream", "identity", whole + "\x00\x00", true},
		"only a prefix":          {"Stream", "identity", whole + "\x00\x00\x00\x00\x09", true},
		"half of a message":      {"Stream", "identity", whole + "\x00\x00\x00\x00\x09half", true},
		"a flag and no encoding": {"Stream", "identity", whole + compressed, true},
		"gzip later in a stream": {"Stream", "gzip", whole + compressed, true},
		"gzip first in a stream": {"Stream", "gzip", compressed, false},
		"a call with no message": {"Commit", "identity", "", false},
		"gzip in a call":         {"Commit", "gzip", compressed, false},
	} {
		answered, why := exchange(t, address, test.method, test.encoding, []byte(test.data))
		if answered != test.answered || why != reason.Invalid {
			t.Errorf("%s: the reason is %q, and an earlier answer came: %v", name, why, answered)
		}
	}
}
