package toolserver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"mime"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/guard/internal/spool"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/pause"
)

const (
	// maxResumes bounds the tries in a row to resume a stream that bring no new event.
	maxResumes = 5
	// The bounds of the wait before a stream is opened again.
	minReopenDelay, maxReopenDelay = 200 * time.Millisecond, 30 * time.Second
	// drainTimeout is how long a stream has to end after its response, for its connection to be used again.
	drainTimeout = time.Second
)

// endpoint is a server that speaks Streamable HTTP. It follows no redirect.
type endpoint struct {
	// upstream has the gateway's credential, by which every answer is masked, and bare has none.
	upstream, bare *outbound.Upstream
	// own is set for a caller without a token.
	own  atomic.Pointer[http.Header]
	room *spool.Room
}

func (e *endpoint) do(ctx context.Context, method string, body []byte, header http.Header) (*http.Response, error) {
	return e.doIf(ctx, method, body, header, nil)
}

// doIf is do with a last check, which may be nil. The check follows the dial, since that can take many seconds.
func (e *endpoint) doIf(
	ctx context.Context, method string, body []byte, header http.Header, confirm func(context.Context) error,
) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, e.upstream.URL.String(), bytes.NewReader(body))
	if err != nil {
		return nil, ErrNotSent
	}
	upstream := e.upstream
	if own := e.own.Load(); own != nil {
		upstream = e.bare
		maps.Copy(request.Header, *own)
	}
	request.Header.Set("Accept", "application/json, "+mcpwire.EventStream)
	request.Header.Set("Accept-Encoding", "identity")
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	maps.Copy(request.Header, header)
	response, err := upstream.RoundTripIf(request, func() error {
		if confirm != nil && confirm(ctx) != nil {
			return outbound.ErrNotSent
		}
		return nil
	})
	switch {
	case errors.Is(err, outbound.ErrNotSent):
		return nil, ErrNotSent
	case err != nil:
		return nil, ErrNoAnswer
	}
	return response, nil
}

func isStream(response *http.Response) bool {
	mediaType, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type"))
	return mediaType == mcpwire.EventStream
}

// answers reports whether a message is the response to a request. Unless needsID is set, an error may lack the id.
func answers(message, request mcpwire.Object, needsID bool) bool {
	errorWithoutID := !needsID && !message.Has("id") && message.Has("error")
	return message.IsResponse() && (errorWithoutID || bytes.Equal(message["id"], request["id"]))
}

func (e *endpoint) exchange(
	ctx context.Context, root ident.Slot, request mcpwire.Object, header http.Header, related func(mcpwire.Object),
	confirm func(context.Context) error,
) (Reply, error) {
	if ctx.Err() != nil {
		return Reply{}, ErrNotSent
	}
	// The request outlives ctx only while the end of its stream is drained.
	posting, hangUp := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, hangUp)()
	//nolint:bodyclose // drain closes it.
	response, err := e.doIf(posting, http.MethodPost, mcpwire.Encode(request), header, confirm)
	if err != nil {
		hangUp()
		return Reply{}, err
	}
	defer func() { go drain(response.Body, hangUp) }()
	reply := Reply{
		Status: response.StatusCode, Header: response.Header, session: response.Header.Get(mcpwire.SessionHeader),
	}
	reply.location = e.locationOf(response)
	// A stream that the server has begun shows that it has read the request, so an error with no id there may be about
	// another message. It must not end a permit.
	needsID := header.Get(gate.AttemptHeader) != "" && isStream(response) &&
		response.StatusCode < http.StatusMultipleChoices
	handle := func(text mcpwire.Text) (more bool) {
		withheld := text.Mask(e.upstream.Credential)
		text = text.Mended()
		if message := text.Message(); answers(message, request, needsID) {
			reply.Response, reply.Text, reply.Withheld = message, text, withheld
		} else if message := ownMessage(text); message != nil && withheld == nil {
			related(message)
		}
		return reply.Response == nil
	}
	if isStream(response) {
		events := mcpwire.Events{NewBody: bodiesOf(e.room, root)}
		if !events.Read(response.Body, handle) && !e.resume(ctx, &events, header, handle) {
			return Reply{}, ErrNoAnswer
		}
		return reply, nil
	}
	text, err := mcpwire.ReadAll(response.Body, bodiesOf(e.room, root))
	reply.Text.Bytes = text.Bytes
	handle(text)
	if err != nil || reply.Response == nil && !outbound.EndIsProved(response, http.MethodPost) {
		text.Release()
		return Reply{}, ErrNoAnswer
	}
	return reply, nil
}

func drain(body io.ReadCloser, hangUp func()) {
	defer hangUp()
	defer body.Close()
	defer time.AfterFunc(drainTimeout, hangUp).Stop()
	_, _ = io.Copy(io.Discard, body)
}

// resume reads the rest of a stream that ended before its response, and reports whether that came.
func (e *endpoint) resume(
	ctx context.Context, events *mcpwire.Events, header http.Header, handle func(mcpwire.Text) bool,
) bool {
	if events.LastID == "" || header.Get(mcpwire.VersionHeader) == mcpwire.Stateless {
		return false
	}
	for fruitless := 0; fruitless < maxResumes && waitToReopen(ctx, events.Retry, fruitless); fruitless++ {
		before := events.LastID
		stream, _ := e.openStream(ctx, events, header)
		if stream == nil {
			continue
		}
		answered := events.Read(stream, handle)
		stream.Close()
		if answered {
			return true
		}
		if events.LastID != before {
			fruitless = -1
		}
	}
	return false
}

// openStream makes a GET request. refused means that the server answered, and has no such stream.
func (e *endpoint) openStream(
	ctx context.Context, events *mcpwire.Events, header http.Header,
) (stream io.ReadCloser, refused bool) {
	header = header.Clone()
	header.Set("Accept", mcpwire.EventStream)
	if events.LastID != "" {
		header.Set("Last-Event-Id", events.LastID)
	}
	response, err := e.do(ctx, http.MethodGet, nil, header)
	if err != nil {
		return nil, false
	}
	if response.StatusCode != http.StatusOK || !isStream(response) {
		response.Body.Close()
		return nil, response.StatusCode < http.StatusInternalServerError && response.StatusCode != http.StatusConflict
	}
	return response.Body, false
}

// listen reads the messages of a session that belong to no request, until ctx ends or the server refuses.
// It calls tried after each try to open the stream.
func (e *endpoint) listen(ctx context.Context, header http.Header, tried func(), unrelated func(mcpwire.Object)) {
	events := mcpwire.Events{NewBody: bodiesOf(e.room, 0)}
	for failures := 0; ; failures++ {
		stream, refused := e.openStream(ctx, &events, header)
		tried()
		if stream != nil {
			events.Read(stream, func(text mcpwire.Text) bool {
				withheld := text.Mask(e.upstream.Credential)
				if message := ownMessage(text); message != nil && withheld == nil {
					failures = 0
					unrelated(message)
				}
				return true
			})
			stream.Close()
		}
		if refused || !waitToReopen(ctx, events.Retry, failures) {
			return
		}
	}
}

// waitToReopen waits as long as the server asked, or longer after failures, and reports whether ctx is still live.
func waitToReopen(ctx context.Context, asked time.Duration, failures int) bool {
	return pause.For(ctx, min(max(asked, minReopenDelay<<min(failures, 10)), maxReopenDelay)) && ctx.Err() == nil
}

func (e *endpoint) send(ctx context.Context, message mcpwire.Object, header http.Header) error {
	response, err := e.do(ctx, http.MethodPost, mcpwire.Encode(message), header)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// endSession tells the server that a session is over. It may not care.
func (e *endpoint) endSession(ctx context.Context, header http.Header) {
	if response, err := e.do(ctx, http.MethodDelete, nil, header); err == nil {
		response.Body.Close()
	}
}
