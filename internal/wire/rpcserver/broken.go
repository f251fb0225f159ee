package rpcserver

import (
	"encoding/binary"
	"errors"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
)

// byteStream is what grpc-go reads a call's messages from. It exports these methods, but does not document them.
type byteStream interface {
	ReadMessageHeader(prefix []byte) error
	Read(n int) (mem.BufferSlice, error)
}

// receiverOf returns the way to a stream's next message. If one is cut short, grpc-go's own way ends the stream
// at once, though earlier calls have yet to be answered. This one leaves that to the handler.
func receiverOf(stream grpc.ServerStream, info *grpc.StreamServerInfo) func(any) error {
	bytes, ok := grpc.ServerTransportStreamFromContext(stream.Context()).(byteStream)
	if !ok || !info.IsClientStream {
		return stream.RecvMsg
	}
	prefix := make([]byte, messagePrefix)
	return func(into any) error {
		if err := bytes.ReadMessageHeader(prefix); errors.Is(err, io.ErrUnexpectedEOF) {
			return errCutShort
		} else if err != nil {
			return err
		}
		if err := checkPrefix(prefix); err != nil {
			return err
		}
		data, err := bytes.Read(int(binary.BigEndian.Uint32(prefix[1:])))
		if errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) {
			return errCutShort
		} else if err != nil {
			return err
		}
		defer data.Free()
		return grpcCodec{}.Unmarshal(data, into)
	}
}

// refusedGzip lets a call that announces gzip reach its handler, so that a compressed message is refused with
// a reason. grpc-go would end the call with none.
type refusedGzip struct{}

func (refusedGzip) Type() string { return "gzip" }

func (refusedGzip) Do(io.Reader) ([]byte, error) { return nil, errCompressed }
