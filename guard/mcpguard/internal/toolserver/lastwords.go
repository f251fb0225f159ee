package toolserver

import (
	"sync"

	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
)

// A process may be killed as soon as the gateway has seen its task end, before the task's agent has asked.

// These bound the answers that are kept, in all. One may take a quarter of the bytes.
const maxLastWords, maxLastWordBytes = 4096, 64 << 20

// lastWords has the newest answers in which processes told how their tasks ended.
type lastWords struct {
	mu      sync.Mutex
	answers map[question][]byte
	order   []question
	size    int
}

type question struct {
	task   Task
	method string
}

// keep takes an answer that is whole, masked and in memory.
func (w *lastWords) keep(q question, reply Reply) {
	status := reply.Result().Text("status")
	isEnd := q.method == "tasks/result" || q.method == "tasks/get" && (status == "completed" || status == "failed")
	isWhole := reply.Text.Large == nil && reply.Text.Lost == nil && reply.Withheld == nil
	if !isEnd || !isWhole || reply.Result() == nil || len(reply.Text.Bytes) > maxLastWordBytes/4 {
		return
	}
	text := mcpwire.Encode(reply.Response)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.answers[q] != nil {
		return
	}
	if w.answers == nil {
		w.answers = map[question][]byte{}
	}
	w.answers[q], w.order, w.size = text, append(w.order, q), w.size+len(text)
	for len(w.order) > maxLastWords || w.size > maxLastWordBytes {
		w.size -= len(w.answers[w.order[0]])
		delete(w.answers, w.order[0])
		w.order = w.order[1:]
	}
}

// NoteStart forgets how an earlier task ended, if its process has given its id out again.
func (s *Server) NoteStart(task Task) {
	w := &s.lastWords
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, q := range []question{{task, "tasks/get"}, {task, "tasks/result"}} {
		w.size -= len(w.answers[q])
		delete(w.answers, q)
	}
}

func (w *lastWords) find(q question) (Reply, bool) {
	w.mu.Lock()
	text := w.answers[q]
	w.mu.Unlock()
	return Reply{Response: mcpwire.AsObject(text)}, text != nil
}
