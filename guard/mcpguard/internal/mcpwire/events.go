package mcpwire

import (
	"bufio"
	"bytes"
	"io"
	"strconv"
	"strings"
	"time"
)

// EventStream is the media type of server-sent events.
const EventStream = "text/event-stream"

const byteOrderMark = "\uFEFF"

// Events reads server-sent events from one stream, and from those that resume it.
type Events struct {
	// NewBody is needed for an event that is large.
	NewBody NewBody
	// LastID is the id of the last whole event that had one. The stream can be resumed after it.
	LastID string
	// Retry is how long the server wants a client to wait before it resumes.
	Retry time.Duration
}

// Read gives the data of each whole event to handle, until that returns false or the stream ends.
// It reports whether handle ended it. handle must release the text.
func (e *Events) Read(stream io.Reader, handle func(Text) bool) bool {
	lines := bufio.NewReader(&lineFeeds{stream: stream})
	skipPrefix(lines, byteOrderMark)
	data, id := &collector{newBody: e.NewBody}, e.LastID
	defer func() { data.text().Release() }()
	for {
		if skipPrefix(lines, "data:") {
			if copyLine(data, lines) != nil {
				return false
			}
			continue
		}
		line, err := ReadLine(lines, e.NewBody)
		line.Release()
		if err != nil {
			return false
		}
		field := strings.TrimSuffix(string(line.Bytes), "\n")
		name, value, _ := strings.Cut(field, ":")
		value = strings.TrimPrefix(value, " ")
		switch {
		case name == "id":
			id = value
		case name == "retry":
			if ms, err := strconv.ParseUint(value, 10, 31); err == nil {
				e.Retry = time.Duration(ms) * time.Millisecond
			}
		case field == "":
			text := data.text()
			e.LastID, data = id, &collector{newBody: e.NewBody}
			if len(bytes.TrimSpace(text.Bytes)) > 0 && !handle(text) {
				return true
			}
		}
	}
}

// lineFeeds ends with a line feed each line that CR or CRLF ends. It never waits for the byte after a CR.
type lineFeeds struct {
	stream  io.Reader
	afterCR bool
}

func (l *lineFeeds) Read(p []byte) (int, error) {
	n, err := l.stream.Read(p)
	kept := p[:0]
	for _, b := range p[:n] {
		if b == '\r' {
			kept = append(kept, '\n')
		} else if b != '\n' || !l.afterCR {
			kept = append(kept, b)
		}
		l.afterCR = b == '\r'
	}
	return len(kept), err
}

// skipPrefix looks one byte further at a time, so that it never waits for bytes beyond the end of a short line.
func skipPrefix(r *bufio.Reader, prefix string) bool {
	for n := 1; n <= len(prefix); n++ {
		if next, _ := r.Peek(n); string(next) != prefix[:n] {
			return false
		}
	}
	_, _ = r.Discard(len(prefix))
	return true
}
