package rpcserver

import (
	"bufio"
	"bytes"
	"net/http"
	"strings"
	"sync"

	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/httphead"
	"github.com/rootfence/rootfence/internal/wire/rpc"
)

// hotRoom is the memory for reading one request, or for writing one reply.
type hotRoom struct {
	plain   httphead.Head
	request http.Request
	values  [len(hotHeaders)][1]string

	head  bytes.Reader
	lines *bufio.Reader

	encoded []byte
	// date is the text of the second dateAt.
	date   []byte
	dateAt int64
}

var hotRooms = sync.Pool{New: func() any {
	return &hotRoom{
		lines: bufio.NewReaderSize(nil, hotBuffer), request: http.Request{Proto: "HTTP/1.1", Header: http.Header{}},
	}
}}

var (
	keyHeader, serviceHeader = http.CanonicalHeaderKey(rpc.KeyHeader), http.CanonicalHeaderKey(rpc.ServiceHeader)
	// hotHeaders are all that hotMethod and take read of a plain head.
	hotHeaders = [...]string{
		"Content-Type", serviceHeader, keyHeader, "Connect-Protocol-Version", "Content-Encoding", "Connect-Timeout-Ms",
	}
)

// parseHead returns nil for a head that net/http refuses. The request is valid while the room and the head are.
// Any head but a plain one goes to the parser of net/http's server, so the two cannot disagree on where it ends.
func (room *hotRoom) parseHead(head []byte) *http.Request {
	if h := &room.plain; h.ParseRequest(head) == httphead.Whole && h.Size == len(head) {
		r := &room.request
		r.Method, r.RequestURI, r.Host = codec.View(h.Method), codec.View(h.Target), codec.View(h.Host)
		r.ContentLength = int64(h.Length)
		clear(r.Header)
		for _, f := range h.Fields {
			for i, name := range hotHeaders {
				// Of a header that is repeated, only the first value and the repetition matter.
				if len(f.Name) == len(name) && strings.EqualFold(codec.View(f.Name), name) {
					r.Header[name] = append(room.values[i][:min(len(r.Header[name]), 1)], codec.View(f.Value))
				}
			}
		}
		return r
	}
	room.head.Reset(head)
	room.lines.Reset(&room.head)
	r, _ := http.ReadRequest(room.lines) // net/http will say what is wrong with it.
	return r
}

func first(values []string) string {
	if len(values) == 0 {
		return ""
	}
	return values[0]
}

// own returns the text in memory that may be kept. A connection's calls mostly repeat the last one.
func own(last, text string) string {
	if text == last {
		return last
	}
	return strings.Clone(text)
}
