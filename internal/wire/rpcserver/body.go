package rpcserver

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"net/http"
	"strconv"

	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

const (
	// bodyFactor is the memory that a byte of a body takes, in a buffer that doubles as it grows.
	bodyFactor = 2
	// gzipCost is a decompressor's window and tables.
	gzipCost = 64 << 10
	// LargestRequestBytes is what one request can count for, with room for its connection.
	LargestRequestBytes = bodyFactor*limits.Message + 1<<20
)

// countBody makes the request's body count as it is read. It also undoes the compression, which the
// Connect library would do unseen: 8 KiB of gzip can become 8 MiB.
func countBody(r *http.Request, memory *connlimit.Hold) error {
	if r.Header.Get("Content-Encoding") == "gzip" {
		r.Header.Del("Content-Encoding")
		memory.Add(gzipCost)
		plain, err := gzip.NewReader(r.Body)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return unreadable(err)
		}
		r.Body, r.ContentLength = plain, -1
	}
	r.Body = countedBody{r.Body, memory}
	return nil
}

type countedBody struct {
	io.Reader
	memory *connlimit.Hold
}

// Close leaves the body to drain, and then to the server.
func (countedBody) Close() error { return nil }

func (b countedBody) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	b.memory.Add(n * bodyFactor)
	if b.memory.Evicted() {
		return 0, errEvicted
	}
	return n, err
}

// maxDrained is how much of a refused request's body is read and dropped.
const maxDrained = 8 * limits.Message

// drain drops the rest of a body. Many clients send all of it before they read,
// and would otherwise get a reset connection in place of the answer.
func drain(r *http.Request) { _, _ = io.CopyN(io.Discard, r.Body, maxDrained) }

// wholeReply holds a reply back, so that it can be sent with its length while the request is still arriving.
type wholeReply struct {
	http.ResponseWriter
	status int
	body   bytes.Buffer
}

func (w *wholeReply) WriteHeader(status int)      { w.status = status }
func (w *wholeReply) Write(p []byte) (int, error) { return w.body.Write(p) }

// sendAndDrain answers at once, and then reads on. Each step fails only when the caller has gone.
func (w *wholeReply) sendAndDrain(r *http.Request) {
	control := http.NewResponseController(w.ResponseWriter)
	_ = control.EnableFullDuplex()
	w.Header().Set("Content-Length", strconv.Itoa(w.body.Len()))
	if r.ContentLength < 0 || r.ContentLength > limits.Message {
		w.Header().Set("Connection", "close")
	}
	w.ResponseWriter.WriteHeader(w.status)
	_, _ = w.body.WriteTo(w.ResponseWriter)
	_ = control.Flush()
	drain(r)
}
