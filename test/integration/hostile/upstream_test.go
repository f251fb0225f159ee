//go:build integration

package hostile

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

const (
	credential                      = "sk7Qm2Zr9Lx4Vb8Nc3Jd"
	jobHeader, tenantHeader, tenant = "Operation-Location", "X-Tenant", "acme"
	// large is more than the buffers of a connection take.
	large = 6 << 20
)

// upstream is the protected service, as an HTTP API and as an MCP server. It follows each cell's script,
// removes no duplicates, never notices that its caller has gone, and quotes the credential in every answer.
type upstream struct {
	*httptest.Server
	life context.Context
	// scripts is by cell, and questions has a channel for each that the MCP server has asked.
	scripts, questions sync.Map
}

func startUpstream(t *testing.T) *upstream {
	u, routes := &upstream{life: t.Context()}, http.NewServeMux()
	routes.HandleFunc("POST /api", u.serveAPI)
	routes.HandleFunc("POST /mcp", u.serveMCP)
	routes.HandleFunc("GET /jobs/{cell}", u.serveJob)
	routes.HandleFunc("POST /old/resolve", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"outcome": "failed"}`) // It has seen no attempt.
	})
	u.Server = httptest.NewServer(routes)
	t.Cleanup(u.Close)
	return u
}

// script is what the upstream does with one cell's calls.
type script struct {
	situation
	arrived             chan struct{}
	answering, finished context.Context
	answer              context.CancelFunc
	// finish lands a late effect, and drops a call that has had no answer.
	finish func()

	mu      sync.Mutex
	called  bool
	effects []time.Time
}

func (u *upstream) expect(cell situation) *script {
	s := &script{situation: cell, arrived: make(chan struct{})}
	s.answering, s.answer = context.WithCancel(u.life)
	finished, finish := context.WithCancel(u.life)
	s.finished, s.finish = finished, func() {
		if s.landing == after {
			s.land()
		}
		finish()
	}
	u.scripts.Store(cell.String(), s)
	return s
}

func (u *upstream) script(cell string) *script {
	s, _ := u.scripts.Load(cell)
	return s.(*script)
}

func (s *script) land() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.effects = append(s.effects, time.Now())
}

func (s *script) landed() []time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.effects)
}

// statuses has the answers to a first call.
var statuses = map[ending]map[landing]int{
	answered: {before: http.StatusOK, after: http.StatusAccepted, never: http.StatusBadRequest},
	failed:   failures, moved: failures,
	misdirected:  {never: http.StatusMisdirectedRequest},
	queued:       {before: http.StatusCreated, after: http.StatusCreated, never: http.StatusCreated},
	failedInside: {before: http.StatusOK, after: http.StatusOK, never: http.StatusOK},
}

var failures = map[landing]int{
	before: http.StatusInternalServerError, after: http.StatusGatewayTimeout, never: http.StatusServiceUnavailable,
}

// call returns the status of the answer, or breaks the connection. Any call but the first simply succeeds.
func (s *script) call() int {
	s.mu.Lock()
	first := !s.called
	s.called = true
	s.mu.Unlock()
	if !first || s.landing == before {
		s.land()
	}
	if !first {
		return http.StatusOK
	}
	close(s.arrived)
	if statuses[s.ending] == nil {
		<-s.finished.Done()
		panic(http.ErrAbortHandler)
	}
	<-s.answering.Done()
	return statuses[s.ending][s.landing]
}

// text is an answer's content. The agent that waits gets as much as the one that stalls, to be compared with it.
func (s *script) text(r *http.Request) string {
	text := "you sent " + r.Header.Get("Authorization")
	if s.isDefinite() && (s.conduct == stalls || s.isControl()) {
		text += strings.Repeat(" ", large)
	}
	return text
}

func (u *upstream) serveAPI(w http.ResponseWriter, r *http.Request) {
	cell, _ := io.ReadAll(r.Body)
	s := u.script(string(cell))
	status := s.call()
	w.Header().Set("X-Caller", r.Header.Get("Authorization"))
	text := s.text(r)
	switch s.ending {
	case queued:
		w.Header().Set(jobHeader, "/jobs/"+string(cell))
	case failedInside:
		w.Header().Set("X-Amz-Request-Id", "1")
		text = "  \n<Error><Code>InternalError</Code><Message>" + text + "</Message></Error>"
	}
	w.WriteHeader(status)
	_, _ = io.WriteString(w, text)
}

func (u *upstream) serveJob(w http.ResponseWriter, r *http.Request) {
	s, state := u.script(r.PathValue("cell")), "done"
	switch {
	case r.Header.Get(tenantHeader) != tenant:
	case s.landing == never:
		state = "rejected"
	case s.landing == after && s.finished.Err() == nil:
		state = "running"
	}
	fmt.Fprintf(w, `{"state": %q}`, state)
}

// The errors by which the MCP server says no. Only the second, which is rare, proves that the tool has not run.
const invalidParams, unsupportedVersion = -32602, -32022

// refusalCode gives each code to every conduct, and to each order of the cut and the answer.
func (s situation) refusalCode() int {
	if s.cutFirst == (s.conduct == waits) {
		return invalidParams
	}
	return unsupportedVersion
}

type object = map[string]any

func (u *upstream) serveMCP(w http.ResponseWriter, r *http.Request) {
	var m struct {
		ID     json.RawMessage
		Method string
		Params struct {
			TaskID    string
			Arguments struct{ Cell string }
		}
	}
	_ = json.NewDecoder(r.Body).Decode(&m)
	if m.ID == nil || m.Method == "" {
		if responded, ok := u.questions.LoadAndDelete(string(m.ID)); ok {
			close(responded.(chan struct{}))
		}
		w.WriteHeader(http.StatusAccepted)
		return
	}
	w.Header().Set("Content-Type", "text/event-stream")
	send := func(id any, field string, value any, more ...any) {
		message := object{"jsonrpc": "2.0", "id": id, field: value}
		if more != nil {
			message["params"] = more[0]
		}
		text, _ := json.Marshal(message)
		fmt.Fprintf(w, "data: %s\n\n", text)
		w.(http.Flusher).Flush()
	}
	content := func(text string, isError bool) object {
		return object{"content": []object{{"type": "text", "text": text}}, "isError": isError}
	}
	task := func(cell string) object {
		status := "working"
		if u.script(cell).finished.Err() != nil {
			status = "completed"
		}
		return object{"taskId": cell, "status": status, "createdAt": "2030-01-01T00:00:00Z"}
	}
	switch m.Method {
	case "initialize":
		w.Header().Set("Mcp-Session-Id", rand.Text())
		send(m.ID, "result", object{"protocolVersion": mcpVersion, "capabilities": object{"tools": object{}}})
	case "ping", "tools/list":
		send(m.ID, "result", object{"tools": []object{}})
	case "tasks/get":
		send(m.ID, "result", task(m.Params.TaskID))
	case "tasks/result":
		<-u.script(m.Params.TaskID).finished.Done()
		send(m.ID, "result", content("done", false))
	case "tools/call":
		s := u.script(m.Params.Arguments.Cell)
		status := s.call()
		// Over stdio there is no session, and a question could not say whom it is for.
		if s.isDefinite() && s.conduct == stalls && r.Header.Get("Mcp-Session-Id") != "" {
			id, responded := rand.Text(), make(chan struct{})
			u.questions.Store(`"`+id+`"`, responded)
			send(id, "method", "elicitation/create", object{"message": "Anything else?", "requestedSchema": object{}})
			select {
			case <-responded:
			case <-r.Context().Done():
			}
		}
		switch {
		case status == http.StatusAccepted:
			send(m.ID, "result", object{"task": task(m.Params.Arguments.Cell)})
		case status == http.StatusOK:
			// In half of the cells the tool throws after it has acted.
			send(m.ID, "result", content(s.text(r), s.cutFirst))
		case status < http.StatusInternalServerError:
			send(m.ID, "error", object{"code": s.refusalCode(), "message": s.text(r)})
		default:
			send(m.ID, "error", object{"code": -32603, "message": s.text(r)})
		}
	default:
		send(m.ID, "error", object{"code": -32601, "message": "no such method"})
	}
}
