package httpguard

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// A request without a token passes only in observe mode. It goes as it came, with its caller's own credentials
// and never the operator's, so an agent gains nothing by leaving its token out.

// unfenced is what the proxy keeps for such requests.
type unfenced struct {
	transport *http.Transport
	logging   rate.Sometimes
}

func newUnfenced(timeout time.Duration) *unfenced {
	const idleConnections = 64
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DisableCompression, transport.ResponseHeaderTimeout = true, timeout
	transport.MaxIdleConnsPerHost = idleConnections
	return &unfenced{transport: transport, logging: rate.Sometimes{Interval: 10 * time.Second}}
}

func (h *handler) passUnfenced(w http.ResponseWriter, r *http.Request) error {
	target, err := below(h.upstream.URL, r.URL)
	if err == nil {
		err = checkRequestLine(r)
	}
	if err != nil || strings.Contains(r.RequestURI, token.Prefix) {
		return errNoToken
	}
	return h.effects.Pass(r.Context(), errNoToken, 0, func(context.Context, guard.Attempt) (failure error) {
		h.unfenced.logging.Do(func() {
			h.log.Info("a request without a token passes", "from", r.RemoteAddr, "agent", r.UserAgent(),
				"method", r.Method, "path", r.URL.EscapedPath())
		})
		proxy := &httputil.ReverseProxy{
			Transport: h.unfenced.transport, ErrorLog: slog.NewLogLogger(h.log.Handler(), slog.LevelDebug),
			Rewrite: func(p *httputil.ProxyRequest) {
				p.Out.URL, p.Out.Host = target, ""
				// A tunnel would outlast observe mode, and an attempt's id must be the proxy's own.
				removeOneHop(p.Out.Header)
			},
			ModifyResponse: func(answer *http.Response) error {
				removeOneHop(answer.Header)
				h.bases.leadToProxy(answer.Header, target)
				answer.Header["Link"] = absoluteLinks(answer.Header["Link"], r)
				answer.Header.Set(outcomeHeader, gate.Unfenced)
				return nil
			},
			ErrorHandler: func(http.ResponseWriter, *http.Request, error) {
				failure = reason.OutcomeUnknown.Errorf("the API gave no answer, and the request may have taken effect")
			},
		}
		proxy.ServeHTTP(w, r)
		return failure
	})
}

func removeOneHop(header http.Header) {
	for name := range header {
		if ofOneHop.has(withHyphens(name)) {
			delete(header, name)
		}
	}
}
