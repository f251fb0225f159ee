package framing

import "io"

// Reader cuts frames from a blocking connection.
type Reader struct {
	from    io.Reader
	maxBody int
	// unread is a part of buffer, unless a frame was larger than that.
	buffer, unread []byte
}

// NewReader returns a reader with a buffer of that size. A larger frame gets memory of its own.
func NewReader(from io.Reader, bufferSize, maxBody int) *Reader {
	return &Reader{from: from, maxBody: maxBody, buffer: make([]byte, max(bufferSize, HeaderSize))}
}

// Next returns the next frame, whose body is valid until the next call.
func (r *Reader) Next() (Frame, error) {
	for {
		frame, size, err := Cut(r.unread, r.maxBody)
		if size > 0 || err != nil {
			r.unread = r.unread[size:]
			return frame, err
		}
		needed, _ := sizeOf(r.unread, r.maxBody)
		room := r.buffer
		if needed > len(room) {
			room = make([]byte, needed)
		}
		kept := copy(room, r.unread)
		n, err := io.ReadAtLeast(r.from, room[kept:], needed-kept)
		if r.unread = room[:kept+n]; err != nil {
			return Frame{}, err
		}
	}
}

// HasFrame reports that Next would not have to read.
func (r *Reader) HasFrame() bool {
	_, size, _ := Cut(r.unread, r.maxBody)
	return size > 0
}
