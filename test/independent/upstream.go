package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// upstream is the API, the tool server and the jobs' target. It knows the instant of each effect.
type upstream struct {
	random *dice

	mu       sync.Mutex
	requests map[string]*request
	visits   map[string]*visit
	// void has the attempts, and the jobs, that may no longer land.
	void map[string]bool
	// lost has the sessions of MCP that it has ended.
	lost    map[string]bool
	answers int
	// newest is the last place that depot was moved to.
	newest int
	// restarts has the times when it closed its connections.
	restarts []instant
}

func newUpstream(random *dice) *upstream {
	return &upstream{
		random: random, requests: map[string]*request{}, visits: map[string]*visit{},
		void: map[string]bool{}, lost: map[string]bool{},
	}
}

func (u *upstream) locked(do func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	do()
}

func (u *upstream) listen(address string) (*http.Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	routes := http.NewServeMux()
	for _, place := range []string{"", "/at/{place}"} {
		for _, call := range []string{"/do", "/chat", "/done", "/admin"} {
			routes.HandleFunc(place+call+"/{id}", u.serveAPI)
		}
		routes.HandleFunc("POST "+place+"/resolve", u.serveResolver)
	}
	routes.HandleFunc("POST /mcp/{service}", u.serveTools)
	server := &http.Server{Handler: routes}
	go func() { _ = server.Serve(listener) }() // It ends when the server is closed.
	return server, nil
}

// work does what the request's behaviour says, up to the answer. It returns a copy of the visit.
func (u *upstream) work(ctx context.Context, id string, v *visit) visit {
	u.mu.Lock()
	defer u.mu.Unlock()
	r := u.requests[id]
	u.answers++
	v.behaviour, v.text = r.behaviour, fmt.Sprintf("%s%d.", answerPrefix, u.answers)
	v.arrived, v.landed, v.answered = now(), never, never
	// What asks to be sent again succeeds the next time.
	again := []string{notProcessed, failed}
	if r.service == jobs {
		again = append(again, unknown)
	}
	if len(r.visits) > 0 && slices.Contains(again, r.behaviour.outcome) {
		v.behaviour = behavioursOf[r.service][0]
	}
	if v.behaviour.lands == landsLate && v.isDeclared(r.service) {
		v.behaviour.lands = landsAtOnce
	}
	if u.lost[v.session] || v.behaviour.name == lostSession {
		u.lost[v.session], v.behaviour = true, named(crm, lostSession)
	}
	r.visits = append(r.visits, v)
	if early := u.visits[v.attempt]; early != nil {
		v.resolved, v.askedAt = early.resolved, early.askedAt
	}
	if v.attempt != "" {
		u.visits[v.attempt] = v
	}
	if v.behaviour.lands == landsSlowly {
		u.mu.Unlock()
		time.Sleep(u.random.upTo(longestWork))
		u.mu.Lock()
	}
	if v.behaviour.name == endless {
		u.mu.Unlock()
		<-ctx.Done()
		u.mu.Lock()
	}
	// On a starved machine it drops what it has not done in time, and so keeps its owner's word.
	overdue := func() bool { return now() > v.arrived+instant(2*longestWork) }
	v.hungUp = ctx.Err() != nil
	switch {
	case u.void[v.attempt] || u.void[id] || v.hungUp && overdue():
		v.behaviour = voided
	case v.behaviour.lands == landsLate:
		time.AfterFunc(u.random.upTo(longestWork), func() {
			u.mu.Lock()
			defer u.mu.Unlock()
			if !u.void[v.attempt] && !u.void[id] && (!overdue() || !isDeclared(r.service, declaredTime)) {
				v.landed = now()
			}
		})
	case v.behaviour.lands != landsNever:
		v.landed = now()
	}
	v.answered = now()
	return *v
}

// findOrVoid reports whether the attempt has landed, and otherwise makes sure that it never does. It needs the lock.
func (u *upstream) findOrVoid(attempt string) bool {
	if v := u.visits[attempt]; v != nil && v.landed != never {
		return true
	}
	u.void[attempt] = true
	return false
}

const callHeader = "X-Call"

func (u *upstream) serveAPI(w http.ResponseWriter, r *http.Request) {
	if _, err := io.Copy(io.Discard, r.Body); err != nil {
		panic(http.ErrAbortHandler)
	}
	call, _ := strconv.Atoi(r.Header.Get(callHeader))
	v := u.work(r.Context(), r.PathValue("id"), &visit{
		call: call, attempt: r.Header.Get("Rootfence-Attempt"), upstreamKey: r.Header.Get("Idempotency-Key"),
		sawToken: r.Header.Get("Rootfence-Token") != "", place: r.PathValue("place"),
	})
	switch v.behaviour.name {
	case noAnswer, endless:
		panic(http.ErrAbortHandler)
	case unprovedEnd:
		if connection, _, err := http.NewResponseController(w).Hijack(); err == nil {
			fmt.Fprint(connection, "HTTP/1.0 200 OK\r\n\r\n", v.text)
			connection.Close()
		}
		return
	case keyInUse:
		w.Header().Set("Retry-After", "1")
	case redirected:
		w.Header().Set("Location", r.URL.Path+"?v=2")
	}
	w.WriteHeader(v.behaviour.status)
	fmt.Fprint(w, v.text)
}

func (u *upstream) serveResolver(w http.ResponseWriter, r *http.Request) {
	u.mu.Lock()
	defer u.mu.Unlock()
	attempt := r.Header.Get("Rootfence-Resolve")
	if u.visits[attempt] == nil {
		// It may still arrive, and then takes over what was said of it.
		u.visits[attempt] = &visit{landed: never, answered: never}
	}
	v, outcome := u.visits[attempt], failed
	addOnce(&v.askedAt, r.PathValue("place"))
	place, _ := strconv.Atoi(r.PathValue("place"))
	v.askedLate = place < u.newest
	switch {
	case v.behaviour.started && v.landed == never:
		outcome = open
	case u.findOrVoid(attempt):
		outcome = committed
	}
	addOnce(&v.resolved, outcome)
	fmt.Fprintf(w, `{"outcome": %q, "noJob": true, "status": 200, "body": %q}`, outcome, v.text)
}

// serveTools speaks MCP with sessions for crm. For files it speaks without, through relayStdio.
func (u *upstream) serveTools(w http.ResponseWriter, r *http.Request) {
	var message struct {
		ID     json.RawMessage
		Method string
		Params struct {
			TaskID string
			Meta   struct {
				Request string `json:"check/request"`
				Call    int    `json:"check/call"`
				Attempt string `json:"rootfence/attempt"`
				Token   string `json:"rootfence/token"`
			} `json:"_meta"`
		}
	}
	body, err := io.ReadAll(r.Body)
	if err != nil || json.Unmarshal(body, &message) != nil {
		panic(http.ErrAbortHandler)
	}
	const offers = `"capabilities":{"tools":{},"resources":{},"extensions":{"io.modelcontextprotocol/tasks":{}}}`
	rest := `"error":{"code":-32601,"message":"no such method"}`
	meta, stdio := message.Params.Meta, r.PathValue("service") == files
	session, lost := r.Header.Get("Mcp-Session-Id"), false
	u.locked(func() { lost = u.lost[session] })
	switch {
	case lost && meta.Request == "":
		http.NotFound(w, r)
		return
	case message.Method == "ping":
		rest = `"result":{}`
	case message.ID == nil:
		w.WriteHeader(http.StatusAccepted)
		return
	case message.Method == "server/discover" && stdio:
		rest = `"result":{"supportedVersions":["2026-07-28"],` + offers + `}`
	case message.Method == "initialize" && !stdio:
		w.Header().Set("Mcp-Session-Id", strconv.FormatInt(now(), 36))
		rest = `"result":{"protocolVersion":"2025-11-25",` + offers + `}`
	case message.Method == "tools/list":
		rest = `"result":{"tools":[{"name":"do","inputSchema":{"type":"object"}},` +
			`{"name":"` + otherTool + `","inputSchema":{"type":"object"}}]}`
	case message.Method == "tasks/get":
		rest = u.taskState(message.Params.TaskID)
	case meta.Request != "":
		v := u.work(r.Context(), meta.Request, &visit{
			call: meta.Call, attempt: meta.Attempt, session: session,
			sawToken: meta.Token+r.Header.Get("Rootfence-Token") != "",
		})
		if v.behaviour.name == noAnswer {
			panic(http.ErrAbortHandler)
		} else if v.behaviour.message == "" {
			http.Error(w, v.text, v.behaviour.status)
			return
		}
		rest = strings.NewReplacer("ANSWER", v.text, "TASK", v.attempt).Replace(v.behaviour.message)
	}
	w.Header().Set("Content-Type", "application/json")
	fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,%s}`+"\n", message.ID, rest)
}

// taskCreatedAt is required of every task. Without it, no other process may take a task for the same one.
const taskCreatedAt = `"createdAt":"2027-01-01T00:00:00Z"`

// taskState answers tasks/get. A task's id is its attempt's.
func (u *upstream) taskState(id string) string {
	u.mu.Lock()
	defer u.mu.Unlock()
	v := u.visits[id]
	if v == nil || v.landed == never {
		return fmt.Sprintf(`"result":{"taskId":%q,%s,"status":"working"}`, id, taskCreatedAt)
	}
	addOnce(&v.resolved, committed)
	return fmt.Sprintf(`"result":{"taskId":%q,%s,"status":"completed",%s}`, id, taskCreatedAt,
		strings.Replace(toolResult, "ANSWER", v.text, 1))
}

// relayStdio is the stdio server, as a process of its own. It passes each message to the upstream.
func relayStdio(url string, in io.Reader, out io.Writer) {
	var relays sync.WaitGroup
	defer relays.Wait()
	var writing sync.Mutex
	for messages := json.NewDecoder(in); ; {
		var message json.RawMessage
		if messages.Decode(&message) != nil {
			return
		}
		relays.Go(func() {
			response, err := sendOnce.Post(url, "application/json", bytes.NewReader(message))
			if err != nil {
				return
			}
			defer response.Body.Close()
			if line, err := io.ReadAll(response.Body); err == nil && response.StatusCode == http.StatusOK {
				writing.Lock()
				defer writing.Unlock()
				_, _ = out.Write(line) // The gateway may have been killed.
			}
		})
	}
}

// sendOnce has no connection to reuse, so it never sends a request a second time.
var sendOnce = &http.Client{
	Timeout:       30 * time.Second,
	Transport:     &http.Transport{DisableKeepAlives: true},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}
