package mcpguard

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/toolserver"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/token"
)

// The bounds on what callers can make the gateway hold before their tokens are checked.
const (
	// smallBody is how much of a request is read without a slot.
	smallBody       = 16 << 10
	maxKnownSenders = 128
	maxOtherSenders = 16
	// slotTimeout is how long a large request waits for a slot, and then how long it has to arrive.
	slotTimeout = 10 * time.Second
	maxID       = 256
)

const (
	maxDepth  = 64
	maxDigits = 500
	// minTaskLifetime is the least that a server is asked to keep a task for.
	minTaskLifetime = time.Hour
)

// rejection is the answer to a message that is not valid MCP.
type rejection struct {
	status   int
	response mcpwire.Object
}

func rejectf(status int, code int64, format string, args ...any) *rejection {
	return &rejection{status, mcpwire.Failure(code, fmt.Sprintf(format, args...), nil)}
}

func (g *Gateway) readMessage(w http.ResponseWriter, r *http.Request) (mcpwire.Object, *rejection) {
	if mediaType, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); mediaType != "application/json" {
		return nil, rejectf(http.StatusUnsupportedMediaType, mcpwire.CodeInvalidRequest,
			"the Content-Type is not application/json; set it so")
	}
	rest := http.MaxBytesReader(w, r.Body, limits.Payload)
	var body bytes.Buffer
	_, err := body.ReadFrom(io.LimitReader(rest, smallBody))
	if err == nil && body.Len() == smallBody {
		release := g.takeSlot(r)
		if release == nil {
			return nil, rejectf(http.StatusServiceUnavailable, codeRefused,
				"OVERLOADED: too many large requests are arriving; try again")
		}
		defer release()
		control := http.NewResponseController(w)
		_ = control.SetReadDeadline(time.Now().Add(slotTimeout))
		_, err = body.ReadFrom(rest)
		if err == nil {
			_ = control.SetReadDeadline(time.Time{})
		}
	}
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return nil, rejectf(http.StatusRequestEntityTooLarge, mcpwire.CodeInvalidRequest,
			"TOO_LARGE: the request has over %d bytes; send less", limits.Payload)
	}
	if err = cmp.Or(err, checkJSON(body.Bytes())); err != nil {
		return nil, rejectf(http.StatusBadRequest, mcpwire.CodeParseError, "the body is refused: %.200s", err.Error())
	}
	message := mcpwire.AsObject(body.Bytes())
	id := message["id"]
	validID := id == nil || len(id) <= maxID && strings.ContainsRune(`"-0123456789`, rune(id[0]))
	if message.Text("jsonrpc") != "2.0" || !validID || message.Method() == "" && !message.IsResponse() {
		return nil, rejectf(http.StatusBadRequest, mcpwire.CodeInvalidRequest,
			"the body is not one JSON-RPC 2.0 message with an id of at most %d bytes; send one at a time", maxID)
	}
	return message, nil
}

// checkJSON refuses what a server could read otherwise than the key's digest does: a repeated name or broken
// Unicode. It also refuses what common parsers give up on, since a stdio server then gives no answer.
func checkJSON(text []byte) error {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text))
	for {
		next, err := decoder.ReadToken()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("send valid JSON (%w)", err)
		case decoder.StackDepth() > maxDepth:
			return fmt.Errorf("it is nested over %d deep; send less", maxDepth)
		case next.Kind() == '0':
			if _, err := strconv.ParseFloat(next.String(), 64); err != nil || len(next.String()) > maxDigits {
				return fmt.Errorf("a number is over 1.7e308 or has over %d digits; send it as a string", maxDigits)
			}
		}
	}
}

// takeSlot lets one more large request be read, or returns nil. Callers with
// a live token have slots of their own, which those with none cannot use up.
func (g *Gateway) takeSlot(r *http.Request) (release func()) {
	text := r.Header.Get(gate.TokenHeader)
	parsed, err := token.Parse(text)
	if err == nil && g.guard.CheckToken(r.Context(), text) == nil && g.knownSenders.Enter(parsed.Carrier) == nil {
		return func() { g.knownSenders.Leave(parsed.Carrier) }
	}
	select {
	case g.otherSenders <- struct{}{}:
		return func() { <-g.otherSenders }
	case <-time.After(slotTimeout):
		return nil
	}
}

// request is an agent's JSON-RPC request. Nothing in it is verified.
type request struct {
	method       string
	rawParams    []byte
	params, meta mcpwire.Object
	header       http.Header
	// token is "" if the request has none.
	token  string
	client toolserver.Client
	// scope is the token's.
	scope token.Caveats
	// keyless means that the agent gave no key.
	keyless bool
	// round counts the times that the call has been sent, each with the input that the last answer asked for.
	round int
	// task is set for a request about one, once that is known to be its root's.
	task task
}

func (q *request) stateless() bool { return q.client.Version == mcpwire.Stateless }

// checkSmall is for a request that is held for long, and is no effect, so that the gate does not count it.
func (q *request) checkSmall() error {
	return limits.Count("bytes of params", len(q.rawParams), smallBody)
}

func newRequest(
	message mcpwire.Object, header http.Header, client toolserver.Client, offer *toolserver.Offer,
) (*request, *rejection) {
	q := &request{method: message.Method(), rawParams: message["params"], header: header}
	q.params = mcpwire.AsObject(q.rawParams)
	q.meta, q.client = q.params.Object("_meta"), client
	// A stdio server may drop a message of another shape without an answer.
	notObject := func(o mcpwire.Object, name string) bool { return o.Has(name) && o.Object(name) == nil }
	if message.Has("params") && q.params == nil || notObject(q.params, "_meta") || notObject(q.params, "task") {
		return nil, rejectf(http.StatusBadRequest, mcpwire.CodeInvalidParams,
			"params, _meta or task is no object; send one")
	}
	for name := range message {
		if !slices.Contains([]string{"jsonrpc", "id", "method", "params"}, name) {
			return nil, rejectf(http.StatusBadRequest, mcpwire.CodeInvalidRequest,
				"JSON-RPC has no member %.40q in a request; leave it out", name)
		}
	}
	if name := wrongCase(q.params); name != "" {
		return nil, rejectf(http.StatusBadRequest, mcpwire.CodeInvalidParams,
			"the name %q has the wrong case; write it as MCP does", name)
	}
	// _meta belongs to one call, and the headers often to a connection.
	q.token = cmp.Or(q.meta.Text(metaToken), header.Get(gate.TokenHeader))
	if parsed, err := token.Parse(q.token); err == nil {
		q.client.Carrier, q.client.Token, q.scope = parsed.Carrier, q.token, parsed.Caveats
	} else if q.token == "" {
		q.client.Carrier = gate.Nobody
	}
	version := cmp.Or(q.meta.Text(mcpwire.MetaVersion), header.Get(mcpwire.VersionHeader), client.Version)
	if slices.Contains(mcpwire.SessionVersions, version) {
		return q, nil
	}
	q.client = toolserver.Client{
		Agent: toolserver.Agent{Carrier: q.client.Carrier}, Token: q.client.Token, Version: mcpwire.Stateless,
	}
	return q, q.checkStateless(version, offer)
}

// wrongCase returns a name that a server which ignores case would take for one that the gateway goes by.
func wrongCase(o mcpwire.Object) string {
	for name := range o {
		for _, known := range []string{"name", "uri", "arguments", "_meta", "taskId", "task"} {
			if name != known && strings.EqualFold(name, known) {
				return name
			}
		}
	}
	return ""
}

// checkStateless checks what the stateless protocol wants of every request.
func (q *request) checkStateless(version string, offer *toolserver.Offer) *rejection {
	mismatch := func(header string) *rejection {
		return rejectf(http.StatusBadRequest, mcpwire.CodeHeaderMismatch,
			"the %s header is missing or differs from the body; make them agree", header)
	}
	name, named := mcpwire.Name(q.method, q.params)
	switch {
	case q.meta.Has(mcpwire.MetaVersion) && q.header.Get(mcpwire.VersionHeader) != version:
		return mismatch(mcpwire.VersionHeader)
	case version != mcpwire.Stateless:
		return &rejection{http.StatusBadRequest, mcpwire.Failure(mcpwire.CodeUnsupportedVersion,
			"the gateway does not speak this protocol version; use one that it supports",
			mcpwire.Fields{"supported": supportedVersions, "requested": fmt.Sprintf("%.64s", version)})}
	case q.meta.Text(mcpwire.MetaVersion) == "" || q.meta.Object(mcpwire.MetaCapabilities) == nil:
		return rejectf(http.StatusBadRequest, mcpwire.CodeInvalidParams,
			"_meta lacks %s or %s; send both", mcpwire.MetaVersion, mcpwire.MetaCapabilities)
	case q.header.Get(mcpwire.MethodHeader) != q.method:
		return mismatch(mcpwire.MethodHeader)
	case named && !mcpwire.HeaderIs(q.header.Get(mcpwire.NameHeader), name):
		return mismatch(mcpwire.NameHeader)
	case q.method != callTool:
		return nil
	}
	for header, text := range offer.ParamHeaders(q.params) {
		if !mcpwire.HeaderIs(q.header.Get(header), text) {
			return mismatch(header)
		}
	}
	return nil
}

// forServer returns the message without the agent's authority, and with the attempt's id.
func (q *request) forServer(attempt string) toolserver.Request {
	meta := q.meta.WithoutPrefix(metaPrefix)
	for name := range meta {
		if gate.HoldsToken(string(meta[name])) {
			delete(meta, name)
		}
	}
	// With this a request would join a task, which may be another root's, and get its answer there.
	delete(meta, mcpwire.MetaRelatedTask)
	if !meta.Has("progressToken") {
		// The official stdio servers drop a request in which it is null.
		delete(meta, "progressToken")
	}
	if attempt != "" {
		meta[metaAttempt] = mcpwire.Encode(attempt)
	}
	params := q.params.With(mcpwire.Fields{"_meta": meta})
	if q.task.ID != "" {
		params["taskId"] = mcpwire.Encode(q.task.ID)
	}
	if !params.Has("arguments") {
		delete(params, "arguments")
	}
	// An agent must not get the server to forget a task before a resolver has seen it end.
	if task := params.Object("task"); task["ttl"] != nil && task.Int("ttl") < minTaskLifetime.Milliseconds() {
		params["task"] = mcpwire.Encode(task.With(mcpwire.Fields{"ttl": minTaskLifetime.Milliseconds()}))
	}
	sent := toolserver.Request{Method: q.method, Params: params, Attempt: attempt}
	if q.stateless() {
		sent.ParamHeaders = http.Header{}
		for name, values := range q.header {
			if strings.HasPrefix(name, mcpwire.ParamHeaderPrefix) {
				sent.ParamHeaders[name] = values
			}
		}
	}
	return sent
}

// canonical sorts names and drops spaces, so that a retry that was encoded anew is the same effect.
// Ledgers hold digests of what it returns, so that must not change.
func canonical(object mcpwire.Object) []byte {
	decoder := json.NewDecoder(bytes.NewReader(mcpwire.Encode(object.With(nil))))
	decoder.UseNumber()
	var value any
	// What was parsed once decodes and encodes again.
	_ = decoder.Decode(&value)
	text, _ := json.Marshal(value)
	return text
}
