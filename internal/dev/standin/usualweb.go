package standin

import (
	"bytes"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/rootfence/rootfence/internal/wire/httphead"
)

// In a drill the upstreams share the machine with the cluster, and net/http took a third of their processor time.
// So a connection's effects are served here for as long as each is usual, and the upstream answers at once.

// maxUsualRequest is the size of the largest request, with its body, that is served here.
const maxUsualRequest = 16 << 10

// serveUsualEffects returns nil once the connection has ended. Otherwise it returns the bytes that it has read and
// not served, from which net/http must go on.
func (w *world) serveUsualEffects(conn net.Conn, begun []byte) []byte {
	var head httphead.Head
	var response []byte
	replies := make(oneReply, 1)
	for unread := append(make([]byte, 0, maxUsualRequest), begun...); ; {
		state := httphead.Partial
		if len(unread) > 0 {
			state = head.ParseRequest(unread)
		}
		if state == httphead.Whole && len(unread) < head.Size+head.Length {
			state = httphead.Partial
		}
		if state == httphead.Partial && len(unread) < cap(unread) {
			n, err := conn.Read(unread[len(unread):cap(unread)])
			if unread = unread[:len(unread)+n]; err != nil {
				return nil
			}
			continue
		}
		if state != httphead.Whole || !w.takeAtOnce(incoming{usualEffect(&head), replies}) {
			return unread
		}
		select {
		case r := <-replies:
			response = appendResponse(response[:0], r)
		default:
			return nil // The record could not be written.
		}
		if _, err := conn.Write(response); err != nil {
			return nil
		}
		unread = append(unread[:0], unread[head.Size+head.Length:]...)
	}
}

// usualEffect returns a request without a carrier for anything but a POST to what EffectTarget returns.
func usualEffect(head *httphead.Head) (r request) {
	query, isEffect := bytes.CutPrefix(head.Target, []byte(effectPath+"?"))
	values, err := url.ParseQuery(string(query))
	if !isEffect || err != nil || string(head.Method) != http.MethodPost {
		return r
	}
	for i := range head.Fields {
		if f := &head.Fields[i]; f.Is("rootfence-attempt") {
			return request{Attempt: string(f.Value), Carrier: values.Get("carrier"), Key: values.Get("key")}
		}
	}
	return r
}

// takeAtOnce takes an act only if the upstream's behavior has it answered within the same step.
func (w *world) takeAtOnce(in incoming) (taken bool) {
	if in.Carrier != "" && in.fits() {
		w.step(func(now int64) {
			if b := w.behavior; b.Median == 0 && b.P99 == 0 && b.LostReplies == 0 && !b.HoldActs {
				taken = true
				w.take(in, now)
			}
		})
	}
	return taken
}

// appendResponse writes what ServeHTTP would.
func appendResponse(b []byte, r reply) []byte {
	status := "200 OK"
	if !r.Real {
		status = "503 Service Unavailable"
	}
	b = append(append(append(b, "HTTP/1.1 "...), status...), "\r\nDate: "...)
	return append(time.Now().UTC().AppendFormat(b, http.TimeFormat), "\r\nContent-Length: 0\r\n\r\n"...)
}
