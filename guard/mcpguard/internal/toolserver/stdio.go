package toolserver

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/guard/internal/spool"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/supervisor"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/pause"
)

const (
	// pingInterval is how long a ping waits for its answer before another is sent.
	pingInterval = time.Second
	// minPatience is the least time for which a server may be silent after a call's timeout.
	minPatience   = time.Minute
	maxLoggedLine = 1 << 10
	// atomicWrite is how much any pipe takes whole or not at all.
	atomicWrite = 512
	// mixedInDelay is how long a response among other text gives way to one on a line of its own.
	// The first may be only a copy in the server's log, with parts left out.
	mixedInDelay = time.Second
)

var errMixedIn = errors.New("it is large, and shares its line with other output")

// process is a server that speaks on its standard input and output.
type process struct {
	command *supervisor.Process
	input   *os.File
	log     *slog.Logger
	// writing has room for one writer, so that messages do not mix.
	writing chan struct{}
	// unfinished means that the last line was not written whole. It belongs to the writer.
	unfinished bool
	// waiting maps the text of a request's id to a chan Reply.
	waiting sync.Map
	// ended is closed once all of the output has been read.
	ended  chan struct{}
	exited <-chan struct{}
	// responses counts those of the server. One that sends none for patience after a call's timeout is ended.
	responses atomic.Uint64
	patience  time.Duration
	// answerer is the id of the process that wrote the first response, or 0.
	answerer atomic.Int64
}

// startProcess runs a command. Call read next.
func (s *Server) startProcess() (_ *process, output *supervisor.Output, _ error) {
	theirInput, input, inputErr := os.Pipe()
	output, theirOutput, outputErr := supervisor.NewOutput()
	defer theirInput.Close()
	defer theirOutput.Close()
	var command *supervisor.Process
	err := errors.Join(inputErr, outputErr)
	if err == nil {
		command, err = supervisor.Start(supervisor.Command{
			Arguments: s.command, Input: theirInput, Output: theirOutput, Inherit: s.inherit, Notes: s.notes,
			Environment: slices.DeleteFunc(os.Environ(), func(pair string) bool {
				return strings.HasPrefix(pair, "ROOTFENCE_")
			}),
		})
	}
	if err != nil {
		input.Close()
		if output != nil {
			output.Close()
		}
		return nil, nil, err
	}
	p := &process{
		command: command, input: input, log: s.log, patience: max(s.timeout, minPatience),
		writing: make(chan struct{}, 1), ended: make(chan struct{}), exited: command.Gone(),
	}
	go func() {
		<-p.exited
		// A process that could not be killed may keep the output open.
		_ = output.SetReadDeadline(time.Now().Add(supervisor.Grace))
	}()
	return p, output, nil
}

// read gives each response to its caller and every other message to unrelated, until the output ends.
func (p *process) read(output *supervisor.Output, room *spool.Room, unrelated func(mcpwire.Object)) {
	defer close(p.ended)
	defer output.Close()
	var mixedIn sync.WaitGroup
	defer mixedIn.Wait()
	reading, endReading := context.WithCancel(context.Background())
	defer endReading()
	lines := bufio.NewReaderSize(output, 64<<10)
	for {
		// Whose answer it is may show only at its end.
		text, err := mcpwire.ReadLine(lines, bodiesOf(room, 0))
		text = text.Mended()
		if response := text.Message(); response.IsResponse() {
			p.answerer.CompareAndSwap(0, int64(output.LastWriter()))
			p.deliver(Reply{Response: response, Text: text})
		} else if message := ownMessage(text); message != nil {
			unrelated(message)
		} else if len(bytes.TrimSpace(text.Bytes)) > 0 {
			line := bytes.TrimSpace(text.Bytes[:min(len(text.Bytes), maxLoggedLine)])
			p.log.Info("the tool server printed a line that is no message", "line", string(line))
			for _, found := range p.awaitedIn(text) {
				mixedIn.Go(func() {
					pause.For(reading, mixedInDelay)
					p.deliver(found)
				})
			}
		}
		if err != nil {
			return
		}
	}
}

// awaitedIn returns the responses to calls under way that a line has among other text.
func (p *process) awaitedIn(line mcpwire.Text) (replies []Reply) {
	for _, text := range mcpwire.Responses(line.Bytes) {
		if line.Large != nil || line.Lost != nil {
			text.Lost = cmp.Or(line.Lost, errMixedIn)
		}
		response := text.Message()
		if _, awaited := p.waiting.Load(string(response["id"])); awaited {
			replies = append(replies, Reply{Response: response, Text: text})
		}
	}
	return replies
}

func (p *process) deliver(reply Reply) {
	p.responses.Add(1)
	if caller, ok := p.waiting.LoadAndDelete(string(reply.Response["id"])); ok {
		caller.(chan Reply) <- reply
	} else {
		reply.Text.Release()
	}
}

func (p *process) hasEnded() bool {
	select {
	case <-p.ended:
	case <-p.exited:
	default:
		return false
	}
	return true
}

func (p *process) exchange(
	ctx context.Context, root ident.Slot, request mcpwire.Object, header http.Header, _ func(mcpwire.Object),
	confirm func(context.Context) error,
) (Reply, error) {
	if confirm != nil && confirm(ctx) != nil {
		return Reply{}, ErrNotSent
	}
	id, answered := string(request["id"]), make(chan Reply, 1)
	p.waiting.Store(id, answered)
	defer p.waiting.Delete(id)
	isFenced := header.Get(gate.AttemptHeader) != ""
	if isFenced {
		defer p.command.Busy()()
	}
	if err := p.send(ctx, request, header); err != nil {
		return Reply{}, err
	}
	waiting := ctx
	if isFenced {
		var stop func()
		waiting, stop = p.untilRead(ctx)
		defer stop()
	}
	var reply Reply
	select {
	case reply = <-answered:
	case <-p.ended:
	case <-waiting.Done():
	}
	if _, unanswered := p.waiting.LoadAndDelete(id); unanswered {
		return Reply{}, ErrNoAnswer
	}
	if reply.Response == nil {
		reply = <-answered
	}
	reply.Text = reply.Text.ChargeTo(root)
	return reply, nil
}

// untilRead returns a context that ends after ctx, once the server has answered a later message.
// A call that lies unread in the pipe is still being sent, so a declared time must not begin for it.
func (p *process) untilRead(ctx context.Context) (_ context.Context, stop func()) {
	read, end := context.WithCancel(context.Background())
	detach := context.AfterFunc(ctx, func() { p.pingUntilAnswered(read, end) })
	return read, func() {
		detach()
		end()
	}
}

// pingUntilAnswered sends pings until ctx ends, since a server may lose one. It ends a server that stays silent.
func (p *process) pingUntilAnswered(ctx context.Context, answered func()) {
	responses, heard := p.responses.Load(), time.Now()
	for wait := pingInterval; ctx.Err() == nil; wait = min(2*wait, p.patience) {
		go func() {
			ping := mcpwire.Notification("ping", nil).With(mcpwire.Fields{"id": newID()})
			if pong, err := p.exchange(ctx, 0, ping, nil, nil, nil); err == nil {
				pong.Text.Release()
				answered()
			}
		}()
		if !pause.For(ctx, wait) {
			return
		}
		if now := p.responses.Load(); now != responses {
			responses, heard = now, time.Now()
		} else if time.Since(heard) >= p.patience {
			p.log.Warn("the tool server has answered nothing since a call timed out, so it is ended")
			p.command.Hurry()
			return
		}
	}
}

func (p *process) send(ctx context.Context, message mcpwire.Object, header http.Header) error {
	line := append(mcpwire.Encode(message), '\n')
	select {
	case p.writing <- struct{}{}:
	case <-p.ended:
		return ErrNotSent
	case <-ctx.Done():
		return ErrNotSent
	}
	defer func() { <-p.writing }()
	if ctx.Err() != nil || p.hasEnded() {
		return ErrNotSent
	}
	if p.unfinished {
		// The mark keeps the line that was broken off from ever being valid JSON.
		line = append([]byte("\x00\n"), line...)
	}
	if header.Get(gate.AttemptHeader) == "" && len(line) > atomicWrite {
		// An agent that hangs up on a poll must not get half a line written, at which some servers end.
		ctx = context.WithoutCancel(ctx)
	}
	n, err := p.write(ctx, line)
	if n == 0 {
		return ErrNotSent
	}
	p.unfinished = err != nil
	if p.unfinished {
		return ErrNoAnswer
	}
	return nil
}

// write gives up when ctx ends, even in the middle of a line, since nothing may be sent once a call has returned.
func (p *process) write(ctx context.Context, line []byte) (int, error) {
	interrupted := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		_ = p.input.SetWriteDeadline(time.Now())
		close(interrupted)
	})
	n, err := p.input.Write(line)
	if !stop() {
		<-interrupted
		_ = p.input.SetWriteDeadline(time.Time{})
	}
	return n, err
}

// stop closes the server's input, and uses signals if that does not end it.
func (p *process) stop() {
	p.input.Close()
	p.command.Stop()
}
