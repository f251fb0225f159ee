package standin

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
)

// An upstream's port also serves HTTP, as an API behind the proxy and as that API's resolver.
const (
	effectPath = "/effects"
	// ResolvePath is the resolver's.
	ResolvePath = "/resolve"
)

// EffectTarget returns the path and query to POST an effect to. They have the names that the upstream's record
// needs, since the proxy passes on neither the token nor the agent's key.
func EffectTarget(carrier, key string) string {
	return effectPath + "?carrier=" + url.QueryEscape(carrier) + "&key=" + url.QueryEscape(key)
}

// oneReply waits for the reply to one request.
type oneReply chan reply

func (c oneReply) put(replies ...reply) { c <- replies[0] }

func (w *world) ServeHTTP(out http.ResponseWriter, in *http.Request) {
	r := request{Attempt: in.Header.Get("Rootfence-Resolve")}
	acts := in.URL.Path == effectPath
	if acts {
		query := in.URL.Query()
		r = request{Attempt: in.Header.Get("Rootfence-Attempt"), Carrier: query.Get("carrier"), Key: query.Get("key")}
	}
	if _, err := io.Copy(io.Discard, in.Body); err != nil || !r.fits() || acts != (r.Carrier != "") {
		http.Error(out, "this is neither an effect nor a resolver's question", http.StatusBadRequest)
		return
	}
	replies := make(oneReply, 1)
	w.step(func(now int64) { w.take(incoming{r, replies}, now) })
	var answer reply
	select {
	case answer = <-replies:
	case <-in.Context().Done():
		answer.TimedOut = true
	}
	switch {
	case answer.TimedOut:
		panic(http.ErrAbortHandler)
	case !acts && answer.Real:
		fmt.Fprint(out, `{"outcome":"committed","finished":true}`)
	case !acts:
		fmt.Fprint(out, `{"outcome":"failed"}`)
	case !answer.Real:
		out.WriteHeader(http.StatusServiceUnavailable)
	}
}

// webPort is the listener of the connections that turned out to speak HTTP.
type webPort struct {
	net.Listener
	conns chan net.Conn
	done  <-chan struct{}
}

func (p *webPort) Accept() (net.Conn, error) {
	select {
	case conn := <-p.conns:
		return conn, nil
	case <-p.done:
		return nil, net.ErrClosed
	}
}

// begun is a connection whose first bytes have been read, and are read again.
type begun struct {
	net.Conn
	from io.Reader
}

func (c begun) Read(p []byte) (int, error) { return c.from.Read(p) }
