package rpcserver

import (
	"bytes"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/rootfence/rootfence/internal/wire/plainjson"
	"github.com/rootfence/rootfence/reason"
)

// successHead is how Connect begins every reply that is no error.
const successHead = "HTTP/1.1 200 OK\r\nAccept-Encoding: gzip\r\nContent-Type: application/json\r\n"

// hotReply returns the whole HTTP response for an encoded answer, in the room's memory.
func (s *Server) hotReply(room *hotRoom, m *single, answer []byte, isLast bool) []byte {
	head, out := successHead, room.encoded[:0]
	response, err := m.response(answer)
	if err == nil {
		var ok bool
		if out, ok = plainjson.Append(out, response.ProtoReflect()); !ok {
			err = errUnreadableAnswer
		}
	}
	if s.config.Observe(m.path, err); err != nil {
		refusal := s.refusalOf(answer, err)
		head, out = refusal.head, append(out[:0], refusal.body.Bytes()...)
	}
	// The head needs the body's length, so the reply is put together behind the body.
	size := len(out)
	out = time.Now().UTC().AppendFormat(append(append(out, head...), "Date: "...), http.TimeFormat)
	if out = strconv.AppendInt(append(out, "\r\nContent-Length: "...), int64(size), 10); isLast {
		out = append(out, "\r\nConnection: close"...)
	}
	room.encoded = append(append(out, "\r\n\r\n"...), out[:size]...)
	return room.encoded[size:]
}

// hotRefusal is what the Connect library has written for an error. It is an http.ResponseWriter.
type hotRefusal struct {
	answer, head string
	status       int
	header       http.Header
	body         bytes.Buffer
}

func (r *hotRefusal) Header() http.Header         { return r.header }
func (r *hotRefusal) WriteHeader(status int)      { r.status = status }
func (r *hotRefusal) Write(p []byte) (int, error) { return r.body.Write(p) }

var jsonRequest = &http.Request{Method: http.MethodPost, Header: http.Header{"Content-Type": {"application/json"}}}

// refusalOf keeps its last result, since under overload most refusals are the same.
func (s *Server) refusalOf(answer []byte, err error) *hotRefusal {
	if last := s.lastRefusal.Load(); last != nil && last.answer == string(answer) {
		return last
	}
	r := &hotRefusal{answer: string(answer), header: http.Header{
		reason.Header: {string(reason.Of(err))}, "Accept-Encoding": {"gzip"},
	}}
	_ = s.web.errors.Write(r, jsonRequest, toConnect(err)) // These only write to memory.
	head := bytes.NewBuffer(fmt.Appendf(nil, "HTTP/1.1 %d %s\r\n", r.status, http.StatusText(r.status)))
	_ = r.header.Write(head)
	r.head = head.String()
	s.lastRefusal.Store(r)
	return r
}
