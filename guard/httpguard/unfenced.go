package httpguard

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// A request without a token passes only in observe mode. It goes as it came, with its caller's own credentials
// and never the operator's, so an agent gains nothing by leaving its token out.

// unfenced is an http.RoundTripper for such requests. Like the proxy's own, it never sends one twice.
type unfenced struct {
	// upstream has no credential.
	upstream *outbound.Upstream
	timeout  time.Duration
	logging  rate.Sometimes
}

func newUnfenced(base *url.URL, config Config) (*unfenced, error) {
	upstream, err := outbound.New(base.String(), "", config.Log)
	return &unfenced{upstream, config.Timeout, rate.Sometimes{Interval: 10 * time.Second}}, err
}

// RoundTrip bounds the time until the answer begins. The request's context must end with its handler.
func (u *unfenced) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer time.AfterFunc(u.timeout, func() { cancel(errTimeout) }).Stop()
	return u.upstream.RoundTrip(request.WithContext(ctx))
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
		if h.stale {
			return errStale
		}
		h.unfenced.logging.Do(func() {
			h.log.Info("a request without a token passes", "from", r.RemoteAddr, "agent", r.UserAgent(),
				"method", r.Method, "path", r.URL.EscapedPath())
		})
		proxy := &httputil.ReverseProxy{
			Transport: h.unfenced, ErrorLog: slog.NewLogLogger(h.log.Handler(), slog.LevelDebug),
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
			ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, err error) {
				failure = reason.OutcomeUnknown.Errorf("the API gave no answer, and the request may have taken effect")
				if errors.Is(err, outbound.ErrNotSent) {
					failure = reason.Unavailable.Errorf("the API cannot be reached, and did not get the request")
				}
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
