package mcpguard

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
)

const (
	// writeTimeout is how long an agent has to take writeChunk bytes.
	writeTimeout = 30 * time.Second
	writeChunk   = 256 << 10
	// keepAliveInterval is how often a quiet stream gets a comment, so that proxies keep it open.
	keepAliveInterval = 15 * time.Second
	// maxQueued bounds, in bytes, the messages that wait for one slow agent.
	maxQueued = 1 << 20
)

// responder answers one HTTP request: with JSON, or with a stream of events once there is more than the response.
type responder struct {
	w  http.ResponseWriter
	id json.RawMessage
	// stateless means that some errors have an HTTP status of their own.
	stateless                bool
	canStream, prefersStream bool
	streaming                bool
	// large has the values for the placeholders in what is written.
	large *mcpwire.Large
}

func newResponder(w http.ResponseWriter, r *http.Request, id json.RawMessage) *responder {
	accept := strings.Join(r.Header.Values("Accept"), ",")
	return &responder{
		w: w, id: id, canStream: strings.Contains(accept, mcpwire.EventStream),
		prefersStream: strings.HasPrefix(accept, mcpwire.EventStream),
	}
}

func (out *responder) reject(rejected *rejection) {
	out.finish(rejected.status, out.withID(rejected.response))
}

func (out *responder) respond(response mcpwire.Object) {
	status := http.StatusOK
	if out.stateless {
		switch response.Object("error").Int("code") {
		case mcpwire.CodeMethodNotFound:
			status = http.StatusNotFound
		case mcpwire.CodeHeaderMismatch, mcpwire.CodeMissingCapability, mcpwire.CodeUnsupportedVersion:
			status = http.StatusBadRequest
		}
	}
	out.finish(status, out.withID(response))
}

// respondShared sends a result without copying it, so that many slow readers cost no more memory than one.
func (out *responder) respondShared(result json.RawMessage) {
	out.finish(http.StatusOK, []byte(`{"jsonrpc":"2.0","id":`), out.id, []byte(`,"result":`), result, []byte("}"))
}

func (out *responder) withID(response mcpwire.Object) []byte {
	return mcpwire.Encode(response.With(mcpwire.Fields{"id": out.id}))
}

func (out *responder) finish(status int, parts ...[]byte) {
	if out.streaming || out.prefersStream && status == http.StatusOK {
		out.event(parts...)
		return
	}
	out.w.Header().Set("Content-Type", "application/json")
	out.w.WriteHeader(status)
	out.write(parts...)
}

func (out *responder) beginStream() {
	if out.streaming {
		return
	}
	out.streaming = true
	header := out.w.Header()
	header.Set("Content-Type", mcpwire.EventStream)
	header.Set("Cache-Control", "no-cache")
	header.Set("X-Accel-Buffering", "no")
}

func (out *responder) event(parts ...[]byte) {
	out.beginStream()
	out.write([]byte("event: message\ndata: "))
	out.write(parts...)
	out.write([]byte("\n\n"))
	_ = http.NewResponseController(out.w).Flush()
}

func (out *responder) keepAlive() {
	out.beginStream()
	out.write([]byte(":\n\n"))
	_ = http.NewResponseController(out.w).Flush()
}

// write ignores errors, since one ends the request's context.
func (out *responder) write(parts ...[]byte) {
	for _, part := range parts {
		_ = out.large.Expand(out, part)
	}
}

// Write gives the agent a limited time for each chunk.
func (out *responder) Write(p []byte) (int, error) {
	for chunk := range slices.Chunk(p, writeChunk) {
		_ = http.NewResponseController(out.w).SetWriteDeadline(time.Now().Add(writeTimeout))
		if _, err := out.w.Write(chunk); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// queue holds the messages for one agent, so that the server never waits for an agent.
type queue struct {
	// ready has a value when there may be messages to take.
	ready chan struct{}

	mu       sync.Mutex
	messages [][]byte
	size     int
}

func newQueue() *queue { return &queue{ready: make(chan struct{}, 1)} }

// put reports false if it dropped the message because the agent is too far behind.
func (b *queue) put(message mcpwire.Object) bool {
	text := mcpwire.Encode(message)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.size >= maxQueued {
		return false
	}
	b.messages, b.size = append(b.messages, text), b.size+len(text)
	select {
	case b.ready <- struct{}{}:
	default:
	}
	return true
}

func (b *queue) take() (messages [][]byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	messages, b.messages, b.size = b.messages, nil, 0
	return messages
}

func (out *responder) events(messages [][]byte) {
	for _, message := range messages {
		out.event(message)
	}
}
