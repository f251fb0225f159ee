package mcpguard_test

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
)

const (
	secret = "the-operators-secret"
	// stdioArgument makes the test binary a tool server.
	stdioArgument = "serve-stdio"
)

// The protocol versions that a scripted server speaks.
const (
	sessions  = "2025-11-25"
	stateless = mcpwire.Stateless
	// strict is sessions, for a stdio server that ends unless its first message is initialize.
	strict = "strict"
)

func TestMain(m *testing.M) {
	if len(os.Args) == 4 && os.Args[1] == stdioArgument {
		(&scripted{version: os.Args[2], dir: os.Args[3]}).serveStdio()
		return
	}
	if len(os.Args) == 3 && os.Args[1] == relayArgument {
		relayTo(os.Args[2])
		return
	}
	if len(os.Args) == 3 && os.Args[1] == handOverArgument {
		handOverTo(os.Args[2])
		return
	}
	os.Exit(m.Run())
}

// scripted is a tool server whose one tool does what its arguments order, and by default returns its params.
// It appends what it receives to the file "received" in dir, and takes a task's state from the file "task".
type scripted struct {
	version, dir string
	withoutIDs   bool
	// worker is the id of the process that a stdio server has started at its own start, or 0.
	worker int
	// sessions has those that it knows, signals the channels that calls wait on, and streams each session's GET stream.
	sessions, signals, streams sync.Map
	// lostStatus is its answer to a session that it does not know, or 0 for 404.
	lostStatus atomic.Int32
}

type orders struct {
	// Wait holds the call until another has the same Release.
	Wait, Release string
	// WaitForFile holds it until that exists.
	WaitForFile string
	// Say is sent first. $TOKEN in it is the call's progress token.
	Say []json.RawMessage
	// Ask is the method of a request, whose response becomes the result.
	Ask string
	// AskFirst answers input_required, unless the call has inputResponses.
	AskFirst bool
	// Status and Body are the whole HTTP answer, if there is no Error.
	Status int
	Body   string
	// Result or Error is returned, with so many bytes of content as Size says.
	Result, Error json.RawMessage
	Size          int
	// Write is written in the place of the answer, or with WaitForFile before it. $ID in it is the request's id.
	Write string
	// Exit ends a stdio server, and Break an HTTP connection in mid-answer.
	Exit, Break bool
	// PID returns the id of the process.
	PID bool
	// Helper starts a daemon, and returns its id.
	Helper bool
	// LeaveAfter starts one once that file exists, whether or not the call has ended. It records the message "left".
	LeaveAfter string
	// Resume ends the stream before the response, which a client gets when it resumes that.
	Resume bool
}

func ordersOf(request mcpwire.Object) (o orders) {
	_ = json.Unmarshal(request.Object("params")["arguments"], &o)
	return o
}

// written returns nil unless the request orders a Write.
func written(request mcpwire.Object) []byte {
	if text := ordersOf(request).Write; text != "" {
		return bytes.ReplaceAll([]byte(text), []byte("$ID"), request["id"])
	}
	return nil
}

func (s *scripted) record(message mcpwire.Object, header http.Header) {
	file, err := os.OpenFile(filepath.Join(s.dir, "received"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	if err == nil {
		_, _ = file.Write(append(mcpwire.Encode(message.With(mcpwire.Fields{"header": header})), '\n'))
		file.Close()
	}
}

// has reports whether a test has put a file of this name into dir.
func (s *scripted) has(name string) bool {
	_, err := os.Stat(filepath.Join(s.dir, name))
	return err == nil
}

func (s *scripted) signal(name string) chan mcpwire.Object {
	signal, _ := s.signals.LoadOrStore(name, make(chan mcpwire.Object, 1))
	return signal.(chan mcpwire.Object)
}

// handle returns the response to a request, and nil for any other message.
func (s *scripted) handle(message mcpwire.Object, say func([]byte)) mcpwire.Object {
	if message.IsResponse() {
		s.signal(message.Text("id")) <- message
	}
	if !message.IsRequest() {
		return nil
	}
	return s.respond(message, say).With(mcpwire.Fields{"id": message["id"]})
}

const (
	offered = `{"tools":{},"prompts":{},"resources":{"subscribe":true},"completions":{},"logging":{}}`
	toolDo  = `{"name":"do","x-unknown":1.10,"inputSchema":{"type":"object","maximum":9007199254740993,` +
		`"properties":{"region":{"type":"string","x-mcp-header":"Region"}}}}`
)

func (s *scripted) respond(request mcpwire.Object, say func([]byte)) mcpwire.Object {
	params, raw := request.Object("params"), func(text string) mcpwire.Object {
		return mcpwire.Success(json.RawMessage(text))
	}
	task, _ := os.ReadFile(filepath.Join(s.dir, "task"))
	offered := offered
	if s.has("offers-tasks") {
		offered = map[string]string{
			stateless: `{"tools":{},"extensions":{"` + mcpwire.TasksExtension + `":{}}}`,
			sessions:  `{"tools":{},"tasks":{}}`,
		}[s.version]
	}
	switch method := request.Method(); {
	case method == "server/discover" && s.version == stateless:
		return raw(`{"supportedVersions":["2026-07-28"],"capabilities":` + offered + `}`)
	case method == "initialize" && s.version == sessions:
		if s.has("slow-sessions") {
			awaitFile(filepath.Join(s.dir, "go-on"))
		}
		return raw(`{"protocolVersion":"2025-11-25","capabilities":` + offered + `}`)
	case method == "server/discover" || method == "initialize":
		return mcpwire.Failure(mcpwire.CodeMethodNotFound, "another version", nil)
	case method == "tools/list" && !params.Has("cursor"):
		return raw(`{"tools":[` + toolDo + `],"nextCursor":"second"}`)
	case method == "tools/list" && string(params["cursor"]) == `""` && s.has("third-page"):
		return raw(`{"tools":[{"name":"last","inputSchema":{}}]}`)
	case method == "tools/list":
		description := "x"
		if s.has("large-page") {
			description = strings.Repeat("x", 1<<20)
		}
		return raw(`{"nextCursor":"","tools":[{"name":"long","inputSchema":{},"description":"` + description + `"}]}`)
	case method == "tasks/get" && task != nil:
		state := mcpwire.AsObject(task)
		if state.True("once") {
			_ = os.Remove(filepath.Join(s.dir, "task"))
		}
		if s.version == sessions {
			state = state.Only("taskId", "status", "createdAt")
		}
		return mcpwire.Success(state)
	case method == "tasks/get" && s.has("forgotten"):
		return mcpwire.Failure(mcpwire.CodeInvalidParams, "no such task", nil)
	case method == "tasks/list":
		// It does not keep its clients' tasks apart.
		return raw(`{"tasks":[` + string(task) + `]}`)
	case method == "tasks/result" && mcpwire.AsObject(task).True("ask"):
		if mcpwire.AsObject(task).True("passesOn") {
			_ = os.Rename(filepath.Join(s.dir, "later"), filepath.Join(s.dir, "task"))
		}
		return s.ask("elicitation/create", say)
	case method == "tasks/result":
		if mcpwire.AsObject(task).True("forgets") {
			_ = os.Rename(filepath.Join(s.dir, "task"), filepath.Join(s.dir, "forgotten"))
		}
		if mcpwire.AsObject(task).Text("status") == "working" {
			s.record(mcpwire.Notification("waits", nil), nil)
			<-s.signal(method)
		}
		return mcpwire.AsObject(task).Only("result", "error").With(mcpwire.Fields{"jsonrpc": "2.0"})
	}
	o := ordersOf(request)
	for _, message := range o.Say {
		say(bytes.ReplaceAll(mcpwire.Encode(message), []byte(`"$TOKEN"`), params.Object("_meta")["progressToken"]))
	}
	if o.LeaveAfter != "" {
		go func() {
			awaitFile(o.LeaveAfter)
			s.record(mcpwire.Notification("left", nil).With(mcpwire.Fields{"pid": startHelper()}), nil)
		}()
	}
	if o.Release != "" {
		close(s.signal(o.Release))
	}
	if o.Wait != "" {
		<-s.signal(o.Wait)
	}
	if o.WaitForFile != "" {
		awaitFile(o.WaitForFile)
	}
	switch {
	case o.Exit:
		os.Exit(1)
	case o.Helper:
		return mcpwire.Success(mcpwire.AsObject(o.Result).With(mcpwire.Fields{"pid": startHelper()}))
	case o.PID:
		return mcpwire.Success(mcpwire.Fields{"pid": os.Getpid(), "parent": os.Getppid(), "worker": s.worker})
	case o.AskFirst && !params.Has("inputResponses"):
		return raw(`{"resultType":"input_required","inputRequests":{"q":{"method":"elicitation/create"}}}`)
	case o.Ask != "":
		return s.ask(o.Ask, say)
	case o.Error != nil:
		return mcpwire.Fields{"jsonrpc": "2.0", "error": o.Error}.Object()
	case o.Size > 0:
		content := []mcpwire.Fields{{"type": "text", "text": strings.Repeat(`"x`, o.Size/3)}}
		return mcpwire.Success(mcpwire.AsObject(o.Result).With(mcpwire.Fields{"content": content}))
	case o.Result != nil:
		return mcpwire.Success(o.Result)
	}
	return mcpwire.Success(mcpwire.Fields{"params": params})
}

func awaitFile(path string) {
	for _, err := os.Stat(path); err != nil; _, err = os.Stat(path) {
		time.Sleep(10 * time.Millisecond)
	}
}

// startHelper returns the id of a process that is deaf to SIGTERM.
func startHelper() int {
	helper := exec.Command("sh", "-c", `trap "" TERM; exec sleep 600`)
	helper.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	_ = helper.Start()
	return helper.Process.Pid
}

// ask returns a result that has the client's response.
func (s *scripted) ask(method string, say func([]byte)) mcpwire.Object {
	id := rand.Text()
	say(mcpwire.Encode(mcpwire.Notification(method, nil).With(mcpwire.Fields{"id": id})))
	return mcpwire.Success(mcpwire.Fields{"response": <-s.signal(id)})
}

func (s *scripted) serveStdio() {
	var writing sync.Mutex
	say := func(line []byte) {
		writing.Lock()
		defer writing.Unlock()
		fmt.Printf("%s\r\n", line)
	}
	if s.has("worker") {
		// It shares the server's input and output, as a child of Node's fork does.
		worker := exec.Command("sh", "-c", `echo started; exec sleep 600`)
		worker.Stdin, worker.Stdout = os.Stdin, os.Stdout
		_ = worker.Start()
		s.worker = worker.Process.Pid
	}
	if s.has("slow-start") {
		s.record(mcpwire.Notification("starting", nil).With(mcpwire.Fields{
			"pid": startHelper(), "parent": os.Getppid(),
		}), nil)
		for s.has("slow-start") {
			time.Sleep(10 * time.Millisecond)
		}
	}
	say([]byte("Tools 1.0 is listening\n"))
	lines := bufio.NewScanner(os.Stdin)
	lines.Buffer(nil, 2<<20)
	for lines.Scan() {
		message := mcpwire.AsObject(lines.Bytes())
		if s.version == strict {
			if message.Method() != "initialize" {
				os.Exit(1)
			}
			s.version = sessions
		}
		s.record(message, nil)
		say(fmt.Appendf(nil, "[info] got a message\n"+`{"level":"info","id":%s,"result":"logged"}`, message["id"]))
		go func() {
			if text := written(message); text != nil {
				if say(text); ordersOf(message).WaitForFile == "" {
					return
				}
			}
			if response := s.handle(message, say); response != nil {
				say(mcpwire.Encode(response))
			}
		}()
	}
}

func (s *scripted) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	message, session := mcpwire.AsObject(body), r.Header.Get(mcpwire.SessionHeader)
	streaming := false
	say := func(text []byte) {
		streaming = true
		w.Header().Set("Content-Type", mcpwire.EventStream)
		fmt.Fprintf(w, ": hello\r\ndata: %s\r\n\r\n", text)
		w.(http.Flusher).Flush()
	}
	_, known := s.sessions.Load(session)
	switch {
	case r.Header.Get("Authorization") != "Bearer "+secret && r.Header.Get("Authorization") != "Bearer its own":
		w.WriteHeader(http.StatusUnauthorized)
		return
	case session != "" && !known:
		w.WriteHeader(cmp.Or(int(s.lostStatus.Load()), http.StatusNotFound))
		return
	case r.Method == http.MethodDelete:
		s.sessions.Delete(session)
		return
	case r.Header.Get("Last-Event-Id") != "":
		say(mcpwire.Encode(<-s.signal(r.Header.Get("Last-Event-Id"))))
		return
	case r.Method == http.MethodGet:
		pushed := make(chan []byte)
		s.streams.Store(session, pushed)
		for say(nil); r.Context().Err() == nil; {
			select {
			case text := <-pushed:
				say(text)
			case <-r.Context().Done():
			}
		}
		return
	case message.Method() == "initialize" && s.version == sessions && !s.withoutIDs:
		session = rand.Text()
		s.sessions.Store(session, true)
		w.Header().Set(mcpwire.SessionHeader, session)
	}
	s.record(message, r.Header)
	response, o := s.handle(message, say), ordersOf(message)
	w.Header().Set("Location", "/")
	switch {
	case response == nil:
		w.WriteHeader(http.StatusAccepted)
	case o.Write != "":
		_, _ = w.Write(written(message))
	case streaming:
		say(mcpwire.Encode(response))
	case o.Resume:
		id := rand.Text()
		s.signal(id) <- response
		say([]byte("\nretry: 1\nid: " + id))
	case o.Break:
		w.Header().Set("Content-Length", "1000")
		w.WriteHeader(o.Status)
	case o.Status != 0 && o.Error == nil:
		http.Error(w, o.Body, o.Status)
	default:
		w.WriteHeader(cmp.Or(o.Status, http.StatusOK))
		_, _ = w.Write(bytes.ReplaceAll(mcpwire.Encode(response), []byte("$SECRET"), []byte(secret)))
	}
}
