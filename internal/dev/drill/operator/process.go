package operator

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"sync"
	"time"
)

// Process is the drill's end of the operator's process. It is safe for concurrent use.
type Process struct {
	input io.WriteCloser
	// ended is closed once the process has ended, and failure then says why.
	ended   chan struct{}
	failure error

	sending sync.Mutex
	orders  *gob.Encoder

	mu        sync.Mutex
	given     int
	listeners map[int]*listener
}

type listener struct {
	hear func(Event)
	done chan struct{}
}

var errEnded = errors.New("the operator's process has ended")

// Start has the rootfence program connect to the cluster as its operator. Events count time from origin. Close it.
func Start(ctx context.Context, program, clusterFile string, origin time.Time) (*Process, error) {
	reading, err := toMachineClock(origin)
	if err != nil {
		return nil, err
	}
	var complaint bytes.Buffer
	child := exec.CommandContext(ctx, program, "drill", Command)
	child.Stderr = &complaint
	p := &Process{ended: make(chan struct{}), listeners: map[int]*listener{}}
	if p.input, err = child.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := child.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := child.Start(); err != nil {
		return nil, fmt.Errorf("start the operator's process: %w", err)
	}
	p.orders = gob.NewEncoder(p.input)
	_ = p.orders.Encode(setup{clusterFile, reading}) // It fails only if the child has ended, which Wait reports.
	events := gob.NewDecoder(output)
	notConnected := events.Decode(new(numberedEvent))
	go func() {
		defer close(p.ended)
		if notConnected == nil {
			p.receive(events)
		}
		p.input.Close()
		p.failure = errEnded
		if err := child.Wait(); err != nil {
			p.failure = fmt.Errorf("%w: %w: %s", errEnded, err, complaint.Bytes())
		}
	}()
	if notConnected != nil {
		<-p.ended
		return nil, p.failure
	}
	return p, nil
}

func (p *Process) receive(events *gob.Decoder) {
	for {
		var e numberedEvent
		if events.Decode(&e) != nil {
			return
		}
		p.mu.Lock()
		if l := p.listeners[e.Number]; l != nil && e.Event.Kind == Done {
			close(l.done)
		} else if l != nil {
			l.hear(e.Event)
		}
		p.mu.Unlock()
	}
}

// CarryOut gives an order, and returns when it is done or ctx ends. It calls hear for each event until then,
// and never afterwards. Hear must not block.
func (p *Process) CarryOut(ctx context.Context, order Order, hear func(Event)) error {
	l := &listener{hear, make(chan struct{})}
	p.mu.Lock()
	p.given++
	number := p.given
	p.listeners[number] = l
	p.mu.Unlock()
	defer func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.listeners, number)
	}()

	p.sending.Lock()
	_ = p.orders.Encode(numberedOrder{number, order}) // It fails only if the child has ended.
	p.sending.Unlock()
	select {
	case <-l.done:
		return nil
	case <-p.ended:
		return p.failure
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Close ends the process, with whatever it was doing.
func (p *Process) Close() {
	p.input.Close()
	<-p.ended
}
