package mcpguard

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/internal/base/pause"
)

const (
	// writeTimeout is how long an agent has to take writeChunk bytes.
	writeTimeout = 30 * time.Second
	writeChunk   = 256 << 10
	// fencedTimeout is how long a fenced agent has to take a whole message, such as the answer to its last call.
	fencedTimeout = time.Second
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
	// fenced ends when the agent's roots are. cutOff is set once it has then been too slow for a message.
	fenced context.Context
	cutOff atomic.Bool
}

func newResponder(w http.ResponseWriter, r *http.Request, id json.RawMessage) *responder {
	accept := strings.Join(r.Header.Values("Accept"), ",")
	return &responder{
		w: w, id: id, fenced: context.Background(), canStream: strings.Contains(accept, mcpwire.EventStream),
		prefersStream: strings.HasPrefix(accept, mcpwire.EventStream),
	}
}

// watch makes the responder hurry once the token's carrier is fenced. Call stop after the last write.
func (out *responder) watch(g *guard.Guard, token string) (stop func()) {
	out.fenced, stop = g.Watch(context.Background(), token)
	return stop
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
	out.write(slices.Concat([][]byte{[]byte("event: message\ndata: ")}, parts, [][]byte{[]byte("\n\n")})...)
}

func (out *responder) keepAlive() {
	out.beginStream()
	out.write([]byte(":\n\n"))
}

// write sends one message. It ignores errors, since one ends the request's context.
func (out *responder) write(parts ...[]byte) {
	control := http.NewResponseController(out.w)
	writing, written := context.WithCancel(context.Background())
	hurried := make(chan struct{})
	stop := context.AfterFunc(out.fenced, func() {
		defer close(hurried)
		if pause.For(writing, fencedTimeout) {
			out.cutOff.Store(true)
			_ = control.SetWriteDeadline(time.Now())
		}
	})
	for _, part := range parts {
		_ = out.large.Expand(out, part)
	}
	if out.streaming {
		_ = control.Flush()
	}
	written()
	if !stop() {
		<-hurried
	}
}

// Write gives the agent a limited time for each chunk.
func (out *responder) Write(p []byte) (int, error) {
	control := http.NewResponseController(out.w)
	for chunk := range slices.Chunk(p, writeChunk) {
		_ = control.SetWriteDeadline(time.Now().Add(writeTimeout))
		if out.cutOff.Load() {
			_ = control.SetWriteDeadline(time.Now())
		}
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
	// dropped counts the messages that did not fit. The agent must be told of them.
	dropped atomic.Int64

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
		b.dropped.Add(1)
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

// events sends notifications, of which a fenced agent gets none.
func (out *responder) events(messages [][]byte) {
	for _, message := range messages {
		if out.fenced.Err() == nil {
			out.event(message)
		}
	}
}
