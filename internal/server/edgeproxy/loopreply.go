package edgeproxy

import (
	"maps"
	"net/http"
	"strconv"
	"time"

	"github.com/rootfence/rootfence/internal/wire/httphead"
)

func (c *loopCall) Header() http.Header { return c.header }

// WriteHeader leaves to net/http any response for which that has rules of its own.
func (c *loopCall) WriteHeader(status int) {
	if c.status != 0 {
		return
	}
	h := c.header
	_, hasType := h["Content-Type"]
	if !hasType || status < http.StatusOK || http.StatusText(status) == "" || len(h["Content-Length"]) > 1 ||
		h["Transfer-Encoding"] != nil || h["Trailer"] != nil || h["Connection"] != nil {
		c.Leave()
	}
	if c.status = status; c.web != nil {
		maps.Copy(c.web.Header(), h)
		c.web.WriteHeader(status)
	}
}

func (c *loopCall) Write(p []byte) (int, error) {
	if c.WriteHeader(http.StatusOK); c.web != nil {
		return c.web.Write(p)
	}
	c.written = append(c.written, p...)
	return len(p), nil
}

// FlushError is for http.ResponseController. A call flushes only once it has left its loop.
func (c *loopCall) FlushError() error {
	c.WriteHeader(http.StatusOK)
	return http.NewResponseController(c.web).Flush()
}

// Unwrap is for http.ResponseController too.
func (c *loopCall) Unwrap() http.ResponseWriter { return c.web }

// nobody takes the response for an agent that has gone.
type nobody struct{}

func (nobody) Header() http.Header         { return http.Header{} }
func (nobody) Write(p []byte) (int, error) { return len(p), nil }
func (nobody) WriteHeader(int)             {}

// reply is the memory in which a loop spells a response.
type reply struct {
	text []byte
	// date is the header's value for the second dateAt.
	date   []string
	dateAt int64
}

// spell returns the response as net/http would write it. It reports false if the body is not what the head announces.
func (r *reply) spell(status int, header http.Header, body []byte) (response []byte, isWhole bool) {
	if _, has := header["Date"]; !has {
		if now := time.Now(); now.Unix() != r.dateAt {
			r.date, r.dateAt = []string{now.UTC().Format(http.TimeFormat)}, now.Unix()
		}
		header["Date"] = r.date
	}
	switch {
	case status == http.StatusNotModified:
		delete(header, "Content-Type")
		fallthrough
	case status == http.StatusNoContent:
		delete(header, "Content-Length")
		body = nil
	case len(header["Content-Length"]) == 0:
		header["Content-Length"] = []string{strconv.Itoa(len(body))}
	default:
		if announced, err := strconv.Atoi(header["Content-Length"][0]); err != nil || announced != len(body) {
			return nil, false
		}
	}
	text := strconv.AppendInt(append(r.text[:0], "HTTP/1.1 "...), int64(status), 10)
	text = append(append(append(text, ' '), http.StatusText(status)...), "\r\n"...)
	r.text = append(append(httphead.AppendHeader(text, header), "\r\n"...), body...)
	return r.text, true
}
