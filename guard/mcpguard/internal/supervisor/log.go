package supervisor

import (
	"io"
	"os"
	"time"

	"github.com/rootfence/rootfence/internal/base/logqueue"
)

// lastWordsWait is how long the end of a log is waited for, since a process that cannot be killed may keep it open.
const lastWordsWait = time.Second

// commandLog is a standard error that never blocks or breaks, whatever becomes of the reader of this program's.
// The supervisor drains it, since a command goes on with its calls after the program that made them has died.
type commandLog struct {
	*logqueue.Writer
	// theirs is the command's end.
	theirs  *os.File
	drained chan struct{}
}

func newCommandLog() (*commandLog, error) {
	ours, theirs, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	log := &commandLog{Writer: logqueue.New(os.Stderr), theirs: theirs, drained: make(chan struct{})}
	go func() {
		defer close(log.drained)
		_, _ = io.Copy(log.Writer, ours) // The queue never fails, and the pipe only ends.
	}()
	return log, nil
}

// finish passes on what is left, unless that takes long.
func (l *commandLog) finish() {
	l.theirs.Close()
	select {
	case <-l.drained:
	case <-time.After(lastWordsWait):
	}
	l.Flush()
}
