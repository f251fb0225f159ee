package httpguard

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/httputil"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/guard/internal/spool"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/traits"
	"github.com/rootfence/rootfence/reason"
)

// A request without a token passes only in observe mode. It goes as it came, with its caller's own credentials
// and never the operator's, and its answer is masked like any other.
// So an agent gains nothing by leaving its token out.

// maxMaybeCut bounds an answer to a Range that does not say which bytes it has, and so is read whole.
const maxMaybeCut = 1 << 20

// unfenced sends such requests. Like the proxy's own, none is sent twice.
type unfenced struct {
	// upstream has no credential.
	upstream *outbound.Upstream
	timeout  time.Duration
	logging  rate.Sometimes
}

func newUnfenced(upstream *outbound.Upstream, config Config) (*unfenced, error) {
	upstream, err := upstream.WithoutCredential()
	return &unfenced{upstream, config.Timeout, rate.Sometimes{Interval: 10 * time.Second}}, err
}

// passing is the http.RoundTripper of one such request.
type passing struct {
	*unfenced
	passage *gate.Passage
	// isRead says that the request has no effects, by its method or by a declaration.
	isRead bool
	// refusal is why the request was not sent after all, or nil.
	refusal error
	// brokenOff is why the rest of its body was not sent, or nil.
	brokenOff atomic.Pointer[error]
}

// confirmedBody gives out each part of a request, and its end, only while the request may still pass.
// Its caller chooses how slowly the body comes, and so could otherwise act long after a suspension.
type confirmedBody struct {
	io.ReadCloser
	confirm func() error
}

func (b confirmedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if refusal := b.confirm(); refusal != nil {
		return 0, refusal
	}
	return n, err
}

// RoundTrip bounds the time from the request's last byte until the answer begins. The answer to a write
// has that time again, and then lasts only while such requests pass, since the API may act for as long as it answers.
// The request's context must end with its handler.
func (u *passing) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	timeout := time.AfterFunc(u.timeout, func() { cancel(errTimeout) })
	var answered atomic.Bool
	defer timeout.Stop()
	defer answered.Store(true)
	request = request.WithContext(ctx)
	if request.Body != nil {
		request.Body = &watchedBody{ReadCloser: request.Body, flowed: func(int64) {
			if timeout.Reset(u.timeout); answered.Load() {
				timeout.Stop()
			}
		}}
		request.Body = confirmedBody{request.Body, func() error {
			err := u.passage.Confirm(ctx)
			if err != nil {
				u.brokenOff.Store(&err)
			}
			return err
		}}
	}
	response, err := u.upstream.RoundTripIf(request, func() error {
		u.refusal = u.passage.Confirm(ctx)
		return u.refusal
	})
	if err != nil {
		return nil, err
	}
	if !u.isRead {
		late := time.AfterFunc(u.timeout, func() { cancel(u.passage.AwaitRefusal(ctx)) })
		context.AfterFunc(ctx, func() { late.Stop() })
	}
	// A copy does not get trailers that were not announced, which would pass unmasked.
	return new(*response), nil
}

func (h *handler) passUnfenced(w http.ResponseWriter, r *http.Request) error {
	target, err := below(h.upstream.URL, r.URL)
	if err == nil {
		err = checkRequestLine(r)
	}
	if err != nil {
		return errNoToken
	}
	op := operationOf(r.Method, r.URL)
	return h.effects.Pass(r.Context(), errNoToken, op, 0, func(_ context.Context, pass *gate.Passage) (failure error) {
		if err := h.checkInformed(); err != nil {
			return err
		}
		if err := h.upstream.CheckURLIsOpen(); err != nil {
			return reason.Unauthenticated.Errorf("the request has no token, and %v", err)
		}
		h.unfenced.logging.Do(func() {
			h.log.Info("a request without a token passes", "from", r.RemoteAddr, "agent", r.UserAgent(),
				"method", r.Method, "path", r.URL.EscapedPath())
		})
		out := r.Clone(r.Context())
		asked := &call{method: r.Method, header: out.Header, root: gate.Nobody.Home()}
		// This is room for an answer that must be held until it has been searched.
		asked.body = h.newBody(r, asked)
		defer asked.body.Forget()
		signed := h.signedHeaders(r)
		host, failure := h.hostFor(r, signed)
		if failure != nil {
			return failure
		}
		if asked.wanted, failure = widenRange(r.Method, out.Header, h.margin); failure != nil {
			return failure
		}
		if h.margin > 0 && !slices.Contains(signed, "accept-encoding") {
			out.Header.Set("Accept-Encoding", "identity")
		}
		renewAt := int64(spool.Small)
		out.Body = &watchedBody{ReadCloser: r.Body, flowed: func(read int64) { renewDeadline(w, read, &renewAt) }}
		scan := &tokenSearch{isIn: gate.BodyHoldsToken}
		if pass.Limited || isDecodable(encodingOf(r.Header)) {
			read := readCompressed
			if pass.Limited {
				read = h.readWithoutOverrides
			}
			body, err := read(h.newUnfencedUpload(w, r, scan))
			defer body.Forget()
			if err != nil {
				return err
			}
			out.Body = io.NopCloser(body.Reader())
		}
		out.Body = confirmedBody{readCloser{scan.through(out.Body), out.Body}, scan.check}
		var withheld error
		owner := declared.At(pass.Declarations, traits.Upstream{Place: h.place, Moved: h.moved})
		isRead := guard.IsReadMethod(r.Method) || declared.NoEffects(owner, op) != ""
		transport := &passing{unfenced: h.unfenced, passage: pass, isRead: isRead}
		proxy := &httputil.ReverseProxy{
			Transport: transport, ErrorLog: slog.NewLogLogger(h.log.Handler(), slog.LevelDebug),
			Rewrite: func(p *httputil.ProxyRequest) {
				p.Out.URL, p.Out.Host = target, host
				// A tunnel would outlast observe mode, and an attempt's id must be the proxy's own.
				removeOneHop(p.Out.Header)
			},
			ModifyResponse: func(answer *http.Response) error {
				removeOneHop(answer.Header)
				h.bases.leadBaseToProxy(answer.Header, target)
				if withheld = h.maskUnfenced(answer, asked); withheld != nil {
					return withheld
				}
				answer.Header["Link"] = absoluteLinks(answer.Header["Link"], r)
				answer.Header.Set(outcomeHeader, gate.Unfenced)
				return nil
			},
			ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, err error) {
				failure = reason.OutcomeUnknown.Errorf("the API gave no answer, and the request may have taken effect")
				if transport.refusal != nil {
					failure = transport.refusal
				} else if why := transport.brokenOff.Load(); why != nil {
					failure = reason.OutcomeUnknown.Errorf("the request was broken off, and the API may have acted "+
						"on the part that it got: %v", *why)
				} else if scan.found.Load() {
					failure = errTokenInBody
				} else if withheld != nil {
					failure = reason.AnswerUnavailable.Errorf("the API has answered, and that cannot be given: %v", err)
				} else if errors.Is(err, outbound.ErrNotSent) {
					failure = reason.Unavailable.Errorf("the API cannot be reached, and did not get the request")
				}
			},
		}
		proxy.ServeHTTP(w, out)
		return failure
	})
}

// maskUnfenced hides the operator's credential, which an API may quote from an earlier request.
// It returns why the answer must be withheld. One that turns out so later is broken off.
func (h *handler) maskUnfenced(response *http.Response, asked *call) (err error) {
	if err := h.masker().MaskHeader(response.Header); err != nil {
		return err
	}
	if h.margin == 0 {
		response.Body = readCloser{h.masker().UntilFirstSecret(response.Body), response.Body}
		return nil
	}
	response.Trailer = nil
	a, skip, keep := &answer{status: response.StatusCode, header: response.Header}, int64(0), int64(math.MaxInt64)
	source := io.Reader(response.Body)
	switch {
	case asked.method == http.MethodHead || response.ContentLength == 0:
		return nil
	case needsDecoding(a.header):
		if asked.header.Get("Range") != "" {
			return errUncheckedRange
		}
		a.body = asked.body
		if _, err := io.Copy(a.body, source); err != nil {
			return err
		}
		if !h.isCleanDecoded(a, false) {
			return errEncoded
		}
		source = a.body.Reader()
	case isByteRange(a, asked.wanted):
		if skip, keep, err = asked.wanted.narrow(a, h.margin); err != nil {
			return err
		}
		response.StatusCode, response.Header = a.status, a.header
	case asked.mayBeCut(a, response.ContentLength):
		whole, err := io.ReadAll(io.LimitReader(source, maxMaybeCut))
		if err != nil || len(whole) == maxMaybeCut ||
			len(whole) > 0 && (h.upstream.MayBeInSecret(whole[0]) || h.upstream.MayBeInSecret(whole[len(whole)-1])) {
			return errUncheckedRange
		}
		source = bytes.NewReader(whole)
	}
	masked, masking := io.Pipe()
	go func(body io.Closer) {
		defer body.Close()
		buffer := h.buffers.Get().(*[]byte)
		defer h.buffers.Put(buffer)
		masking.CloseWithError(h.upstream.CopyMasked(masking, source, *buffer))
	}(response.Body)
	// The request's context ends with its handler, and with it a read that still waits.
	response.Body = readCloser{io.LimitReader(masked, keep), masked}
	_, err = io.CopyN(io.Discard, masked, skip)
	return err
}

// watchedBody tells how many bytes have come, each time that more have.
type watchedBody struct {
	io.ReadCloser
	flowed func(read int64)
	read   int64
}

func (b *watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.read += int64(n); n > 0 && err == nil {
		b.flowed(b.read)
	}
	return n, err
}

type readCloser struct {
	io.Reader
	io.Closer
}

func removeOneHop(header http.Header) {
	for name := range header {
		if ofOneHop.has(withHyphens(name)) {
			delete(header, name)
		}
	}
}
