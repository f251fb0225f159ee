package outbound

import (
	"bytes"
	"context"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/rootfence/rootfence/internal/wire/httphead"
)

// Request is one attempt of a proxied call. Send changes no part of it.
type Request struct {
	Method string
	URL    *url.URL
	// Header has the call's own lines. Those of Attempt replace them, and those of the credential replace both.
	Header  http.Header
	Attempt []httphead.Line
	Body    Content
}

// Content is a request's body, which can be read again.
type Content interface {
	Size() int64
	// Head returns the beginning that is in memory.
	Head() []byte
	Reader() io.Reader
}

// Send is RoundTrip, except that it spells a small and plain request by itself, and keeps such a call on its loop.
// Whoever ends the context of a call on a loop must then wake the call.
func (u *Upstream) Send(ctx context.Context, r *Request) (*http.Response, error) {
	if text := u.spell(r); text != nil {
		return u.send(ctx, outgoing{text: text}, nil)
	}
	return u.RoundTrip(r.general(ctx))
}

func (r *Request) general(ctx context.Context) *http.Request {
	body := r.Body
	request := &http.Request{Method: r.Method, URL: r.URL, Header: http.Header{}, ContentLength: body.Size()}
	maps.Copy(request.Header, r.Header)
	for _, line := range r.Attempt {
		request.Header[line.Name] = line.Values
	}
	if request.ContentLength > 0 {
		request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(body.Reader()), nil }
		request.Body = io.NopCloser(body.Reader())
	}
	return request.WithContext(ctx)
}

// fixedPart is what all of an upstream's requests share.
type fixedPart struct {
	// hostLine is "" if only net/http can spell them.
	hostLine   string
	credential []httphead.Line
}

func (u *Upstream) newFixedPart() (f fixedPart) {
	var text bytes.Buffer
	model := &http.Request{URL: &url.URL{Host: u.URL.Host}, Host: u.header.Get("Host")}
	if u.proxy != nil || u.secrets.Signs() || checkHeader(u.header) != nil || model.Write(&text) != nil {
		return f
	}
	f.hostLine = strings.SplitAfter(text.String(), "\r\n")[1]
	for name, values := range u.header {
		f.credential = append(f.credential, httphead.Line{Name: name, Values: values})
	}
	return f
}

// spell returns the very bytes that RoundTrip would send, or nil for a request that must be left to that.
func (u *Upstream) spell(r *Request) []byte {
	body, target := r.Body.Head(), r.URL.RequestURI()
	if u.fixed.hostLine == "" || len(body) > smallBody || int64(len(body)) != r.Body.Size() || u.secrets.LacksToken() ||
		!isPlainMethod(r.Method) || r.URL.Host != u.URL.Host || !isPlainTarget(target) {
		return nil
	}
	lines := append(make([]httphead.Line, 0, httphead.UsualLines), u.fixed.credential...)
	isSet := func(name string, in []httphead.Line) bool {
		return slices.ContainsFunc(in, func(l httphead.Line) bool { return l.Name == name })
	}
	for _, line := range r.Attempt {
		if !isSet(line.Name, u.fixed.credential) {
			lines = append(lines, line)
		}
	}
	replacing := len(lines)
	for name, values := range r.Header {
		if !isSet(name, lines[:replacing]) {
			lines = append(lines, httphead.Line{Name: name, Values: values})
		}
	}
	const perLine, perHead = len(": \r\n"), len("  HTTP/1.1\r\nContent-Length: 8192\r\n\r\n")
	size, userAgent := perHead+len(r.Method)+len(target)+len(u.fixed.hostLine)+len(body), []string(nil)
	for i, line := range lines {
		if !canBeSent(line.Name, line.Values) {
			return nil
		}
		for _, value := range line.Values {
			size += len(line.Name) + len(value) + perLine
		}
		switch line.Name {
		case "User-Agent":
			userAgent = line.Values
			fallthrough
		case "Host", "Content-Length", "Transfer-Encoding", "Trailer":
			lines[i].Values = nil
		}
	}
	if len(userAgent) == 0 {
		return nil
	}
	text := append(append(append(make([]byte, 0, size), r.Method...), ' '), target...)
	if text = append(append(text, " HTTP/1.1\r\n"...), u.fixed.hostLine...); userAgent[0] != "" {
		text = httphead.AppendField(text, "User-Agent", userAgent[0])
	}
	if len(body) > 0 || r.Method == http.MethodPost || r.Method == http.MethodPut || r.Method == http.MethodPatch {
		text = append(strconv.AppendInt(append(text, "Content-Length: "...), int64(len(body)), 10), "\r\n"...)
	}
	return append(append(httphead.AppendLines(text, lines), "\r\n"...), body...)
}

func isPlainMethod(method string) bool {
	return httpguts.ValidHeaderFieldName(method) && method != http.MethodHead && method != http.MethodConnect
}

func isPlainTarget(target string) bool {
	for _, c := range []byte(target) {
		if c <= ' ' || c > '~' {
			return false
		}
	}
	return strings.HasPrefix(target, "/")
}

// wholeAnswer is a response that a loop has read to its end, and is its own Body.
type wholeAnswer struct {
	http.Response
	unread []byte
}

var chunked = []string{"chunked"}

// newWholeAnswer returns what net/http would read from the message, whose memory it keeps.
func newWholeAnswer(h *httphead.Head, body []byte) *http.Response {
	a := &wholeAnswer{unread: body, Response: http.Response{
		StatusCode: h.Status, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: make(http.Header, len(h.Fields)), ContentLength: int64(h.Length),
	}}
	if h.AddTo(a.Header); h.Chunked {
		a.TransferEncoding = chunked
	}
	a.Body = a
	return &a.Response
}

// Read gives the end together with the last bytes, so that they are searched for secrets only once.
func (a *wholeAnswer) Read(p []byte) (n int, err error) {
	n = copy(p, a.unread)
	if a.unread = a.unread[n:]; len(a.unread) == 0 {
		err = io.EOF
	}
	return n, err
}

func (*wholeAnswer) Close() error { return nil }
