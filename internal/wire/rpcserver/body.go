package rpcserver

import (
	"compress/gzip"
	"errors"
	"io"
	"net/http"

	"github.com/rootfence/rootfence/internal/base/connlimit"
)

const (
	// bodyFactor is the memory that a byte of a body takes, in a buffer that doubles as it grows.
	bodyFactor = 2
	// gzipCost is a decompressor's window and tables.
	gzipCost = 64 << 10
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
	io.ReadCloser
	memory *connlimit.Hold
}

func (b countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.memory.Add(n * bodyFactor)
	if b.memory.Evicted() {
		return 0, errEvicted
	}
	return n, err
}
