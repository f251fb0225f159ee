// Package logqueue keeps a server running when the reader of its log stalls or goes away.
//
// While the reader keeps up, a line is written when Write returns, so a crash loses none. Once it does not, lines
// wait in a bounded queue, and those that do not fit are counted and dropped.
package logqueue

import (
	"fmt"
	"io"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"
)

const (
	// patience is the most that a caller waits. It is well within the time after which a leader is replaced.
	patience      = 50 * time.Millisecond
	flushPatience = time.Second
	maxBytes      = 1 << 20
)

// Writer is safe for concurrent use.
type Writer struct {
	out io.Writer

	mu      sync.Mutex
	queued  []byte
	dropped int
	// drained is closed when the goroutine that writes has emptied the queue. It is nil while there is none.
	drained chan struct{}
	// stalled says that a caller has waited for that goroutine in vain.
	stalled bool
}

// New also keeps a broken pipe at standard output or error from killing the process.
func New(out io.Writer) *Writer {
	signal.Notify(brokenPipes, syscall.SIGPIPE) // Unlike an ignored signal, this does not pass to child processes.
	return &Writer{out: out}
}

var brokenPipes = make(chan os.Signal, 1)

// Write takes whole lines, and never fails.
func (w *Writer) Write(lines []byte) (int, error) {
	w.mu.Lock()
	if len(w.queued) > 0 && len(w.queued)+len(lines) > maxBytes {
		w.dropped++
	} else {
		w.queued = append(w.queued, lines...)
	}
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drain()
	}
	stalled := w.stalled
	w.mu.Unlock()
	if !stalled {
		w.await(patience)
	}
	return len(lines), nil
}

// Flush gives the reader a last moment, before the process exits.
func (w *Writer) Flush() { w.await(flushPatience) }

func (w *Writer) await(limit time.Duration) {
	w.mu.Lock()
	drained := w.drained
	w.mu.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(limit):
		w.mu.Lock()
		defer w.mu.Unlock()
		w.stalled = w.stalled || w.drained == drained
	}
}

func (w *Writer) drain() {
	for lines := w.take(); lines != nil; lines = w.take() {
		_, _ = w.out.Write(lines) // There is nowhere to report a failure.
	}
}

// take returns nil, and ends the drain, if nothing is left.
func (w *Writer) take() (lines []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if lines = w.queued; w.dropped > 0 {
		lines = fmt.Appendf(lines, "level=WARN msg=\"the log was not being read, so lines were dropped\" lines=%d\n",
			w.dropped)
	}
	if w.queued, w.dropped = nil, 0; lines == nil {
		close(w.drained)
		w.drained, w.stalled = nil, false
	}
	return lines
}
