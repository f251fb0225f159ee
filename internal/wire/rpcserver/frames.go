package rpcserver

import (
	"encoding/binary"

	"golang.org/x/net/http2"
)

const frameHeaderSize = 9

// frameScanner finds the frames in one direction of an HTTP/2 connection, without keeping them.
type frameScanner struct {
	// skip is how many bytes come before the next frame.
	skip int
	// header has the first filled bytes of a frame: its header and, if it is padded data, the padding's length.
	header [frameHeaderSize + 1]byte
	filled int
	// data, if it is set, gets the content of each DATA frame, after found has had the frame.
	// content is how much of that is still to come.
	data    func([]byte)
	content int
}

// scan calls found for each frame that starts in p, or whose header ends there. size leaves out a DATA frame's padding.
func (s *frameScanner) scan(p []byte, found func(frame http2.FrameHeader, size int)) {
	for len(p) > 0 {
		if s.skip > 0 {
			n := min(s.skip, len(p))
			if part := min(n, s.content); part > 0 {
				s.content -= part
				s.data(p[:part])
			}
			s.skip, p = s.skip-n, p[n:]
			continue
		}
		n := copy(s.header[s.filled:max(frameHeaderSize, s.filled+1)], p)
		s.filled, p = s.filled+n, p[n:]
		if s.filled < frameHeaderSize {
			return
		}
		frame := http2.FrameHeader{
			Length:   binary.BigEndian.Uint32(s.header[:4]) >> 8,
			Type:     http2.FrameType(s.header[3]),
			Flags:    http2.Flags(s.header[4]),
			StreamID: binary.BigEndian.Uint32(s.header[5:frameHeaderSize]) &^ (1 << 31),
		}
		size := int(frame.Length)
		if frame.Type == http2.FrameData && frame.Flags.Has(http2.FlagDataPadded) && size > 0 {
			if s.filled == frameHeaderSize {
				continue
			}
			size = max(0, size-1-int(s.header[frameHeaderSize]))
		}
		s.skip, s.filled = int(frame.Length)-(s.filled-frameHeaderSize), 0
		if frame.Type == http2.FrameData && s.data != nil {
			s.content = size
		}
		found(frame, size)
	}
}
