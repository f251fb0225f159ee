package rpcserver

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/base/readloop"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// frameRig is a server with TLS, whose batched calls the test itself answers.
type frameRig struct {
	apiv1.UnimplementedSinkServer
	*testing.T
	server  *Server
	pool    *connlimit.Pool
	web     *httptest.Server
	tickets chan intake.Ticket
}

func newFrameRig(t *testing.T) *frameRig {
	r := &frameRig{T: t, tickets: make(chan intake.Ticket, 100)}
	keys := map[string]connlimit.Caller{"valid": {Name: "operator", IsKey: true}}
	r.server = New(Config{
		Life: t.Context(), Door: intake.NewDoor(r), Observe: func(string, error) {},
		Callers: Callers{ByKey: func(key string) connlimit.Caller { return keys[key] }},
	})
	apiv1.RegisterSinkServer(r.server, r)
	r.web = httptest.NewUnstartedServer(r.server)
	r.pool = connlimit.New(connlimit.Limits{Connections: 64, KnownBytes: 1 << 30, AnonymousBytes: 1 << 30})
	r.web.Listener = r.pool.Listener(must.Get(readloop.Listener(t.Context(), r.web.Listener, nil)))
	connlimit.Watch(r.web.Config, nil)
	r.web.StartTLS()
	t.Cleanup(r.web.Close)
	return r
}

func (r *frameRig) Take(batch *intake.Batch) {
	for _, call := range batch.Calls {
		r.tickets <- call.Ticket
	}
}

// ListPermits waits until it is canceled, and then names its key.
func (*frameRig) ListPermits(ctx context.Context, _ *apiv1.ListPermitsRequest) (*apiv1.ListPermitsResponse, error) {
	<-ctx.Done()
	return nil, reason.Pending.Errorf("%s", rpc.Key(ctx))
}

func (r *frameRig) answer(encoded []byte) {
	var answers intake.Answers
	ticket := <-r.tickets
	answers.Give(&ticket, encoded)
	answers.Flush()
}

type frameCaller struct {
	*testing.T
	conn   net.Conn
	frames *framing.Reader
}

func (r *frameRig) dial() frameCaller {
	security := r.web.Client().Transport.(*http.Transport).TLSClientConfig
	conn := must.Get(tls.Dial("tcp", r.web.Listener.Addr().String(), security))
	r.Cleanup(func() { conn.NetConn().Close() })
	must.Do(r, conn.SetDeadline(time.Now().Add(time.Minute)))
	must.Get(framing.Upgrade(conn, "host", "first"))
	c := frameCaller{r.T, conn, framing.NewReader(conn, 1<<10, framing.MaxReply)}
	// A loop gets the test's first frames, and the goroutine those that the loop leaves.
	for range lendAfter {
		c.send(framing.Ping, 0, nil)
		c.expect(framing.Pong)
	}
	return c
}

func (c frameCaller) send(kind framing.Kind, tag uint32, body []byte) {
	must.Get(c.conn.Write(framing.Append(nil, kind, tag, body)))
}

// commit returns once the server has read the calls.
func (c frameCaller) commit(calls int) {
	var body []byte
	for id := range calls {
		body = framing.AppendBatched(body, framing.Commit, uint64(id), nil)
	}
	c.send(framing.SinkBatch, 0, body)
	c.send(framing.Ping, 0, nil)
	c.expect(framing.Pong)
}

func (c frameCaller) expect(kind framing.Kind) []byte {
	c.Helper()
	frame, err := c.frames.Next()
	if frame.Kind != kind {
		c.Fatalf("got a frame of the kind %d (%v), and want %d", frame.Kind, err, kind)
	}
	return frame.Body
}

func (c frameCaller) expectError(kind framing.Kind, want reason.Reason) (message string) {
	c.Helper()
	var e apiv1.Error
	if err := proto.Unmarshal(c.expect(kind), &e); err != nil || e.Reason != string(want) {
		c.Fatalf("got %v (%v), and want %s", &e, err, want)
	}
	return e.Message
}

func TestACallerThatDoesNotReadHoldsUpNoOther(t *testing.T) {
	const calls = 32
	r := newFrameRig(t)
	deaf, other := r.dial(), r.dial()
	deaf.commit(calls)
	other.commit(1)
	large := must.Get(proto.Marshal(&apiv1.SinkAnswer{Receipt: &apiv1.Receipt{Result: make([]byte, maxSend)}}))
	for range calls + 1 {
		r.answer(large)
	}
	other.expect(framing.SinkAnswers)
	for id := range uint64(calls) {
		var got apiv1.SinkAnswers
		if err := proto.Unmarshal(deaf.expect(framing.SinkAnswers), &got); err != nil || got.Answers[0].Id != id {
			t.Fatalf("the queued answer %d is damaged (%v)", id, err)
		}
	}
}

func TestNoFrameIsLostOrRepeatedBetweenALoopAndTheGoroutine(t *testing.T) {
	const pings = 400
	r := newFrameRig(t)
	var frames []byte
	for tag := range uint32(pings) {
		size := []int{0, 1, 900, 5, 3000, smallBody, 7, 0, 2, 40, 5 * smallBody}[tag%11]
		frames = framing.Append(frames, framing.Ping, tag, make([]byte, size))
	}
	for _, part := range []int{997, smallBody, len(frames)} {
		c := r.dial()
		for chunk := range slices.Chunk(frames, part) {
			must.Get(c.conn.Write(chunk))
		}
		for tag := range uint32(pings) {
			if frame, err := c.frames.Next(); err != nil || frame.Kind != framing.Pong || frame.Tag != tag {
				t.Fatalf("in parts of %d, ping %d got %v (%v)", part, tag, frame, err)
			}
		}
	}
}

func TestEarlierCallsAreAnsweredAfterABadFrame(t *testing.T) {
	for want, bad := range map[reason.Reason][]byte{
		reason.Invalid:  framing.Append(nil, framing.SinkBatch, 0, []byte{0xff}),
		reason.TooLarge: {0xff, 0, 0, 0, byte(framing.SinkBatch), 0, 0, 0, 0},
	} {
		t.Run(string(want), func(t *testing.T) {
			t.Parallel()
			r := newFrameRig(t)
			c := r.dial()
			c.commit(1)
			must.Get(c.conn.Write(bad))
			c.expectError(framing.GoingAway, want)
			r.answer(nil)
			c.expect(framing.SinkAnswers)
			if _, err := c.frames.Next(); !errors.Is(err, io.EOF) {
				t.Errorf("the connection ended with %v", err)
			}
		})
	}
}

func TestAStoppingServerAnswersWhatItHasAndRefusesTheRest(t *testing.T) {
	r := newFrameRig(t)
	c := r.dial()
	c.commit(1)
	r.server.sendAway()
	c.expectError(framing.GoingAway, reason.Unavailable)
	c.send(framing.SpawnBatch, 0, framing.AppendBatched(nil, framing.Spawn, 1, nil))
	var late apiv1.SpawnAnswers
	must.Do(t, proto.Unmarshal(c.expect(framing.SpawnAnswers), &late))
	if late.Answers[0].Error.GetReason() != string(reason.Unavailable) {
		t.Errorf("a late call got %v", &late)
	}
	r.answer(nil)
	c.expect(framing.SinkAnswers)
	r.server.Drain(closingTimeout)
}

func TestACallThatCrossesAnInvitationToLeaveIsServed(t *testing.T) {
	for name, invite := range map[string]func(*frameRig, frameCaller){
		"a stop": func(r *frameRig, c frameCaller) {
			r.server.AnnounceStop()
			c.expectError(framing.GoingAway, reason.Unavailable)
			c.send(framing.SinkBatch, 0, framing.AppendBatched(nil, framing.Commit, 1, nil))
		},
		"old age": func(r *frameRig, c frameCaller) {
			r.pool.Part(0, 0)
			c.send(framing.SinkBatch, 0, framing.AppendBatched(nil, framing.Commit, 1, nil))
			if why := c.expect(framing.GoingAway); len(why) != 0 {
				c.Errorf("the server gave the reason %q", why)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newFrameRig(t)
			c := r.dial()
			invite(r, c)
			// A caller that stays is sent away for good, and still gets its answer.
			c.expectError(framing.GoingAway, reason.Unavailable)
			r.answer(nil)
			c.expect(framing.SinkAnswers)
			if _, err := c.frames.Next(); !errors.Is(err, io.EOF) {
				t.Errorf("the connection ended with %v", err)
			}
		})
	}
}

func TestACallKeepsItsKeyAndEndsWhenCanceled(t *testing.T) {
	c := newFrameRig(t).dial()
	head := framing.CallHead{Method: apiv1.Sink_ListPermits_FullMethodName}
	must.Get(c.conn.Write(framing.AppendCall(nil, 0, head, nil)))
	c.send(framing.Key, 0, []byte("second"))
	must.Get(c.conn.Write(framing.AppendCall(nil, 1, head, nil)))
	for id, want := range []string{"first", "second"} {
		c.send(framing.Cancel, uint32(id), nil)
		if key := c.expectError(framing.Failure, reason.Pending); key != want {
			t.Errorf("call %d had the key %q", id, key)
		}
	}
	must.Get(c.conn.Write(framing.AppendCall(nil, 0, framing.CallHead{Method: "/no/Such"}, nil)))
	c.expectError(framing.Failure, reason.NotFound)
}

func TestCallsWithoutAValidKeyKeepOutNoneThatHasOne(t *testing.T) {
	c := newFrameRig(t).dial()
	head := framing.CallHead{Method: apiv1.Sink_ListPermits_FullMethodName}
	// An edge's connection has had some valid key, and passes on any other.
	c.send(framing.Key, 0, []byte("valid"))
	c.send(framing.Key, 0, nil)
	var calls []byte
	for id := range uint32(maxStreams + 1) {
		calls = framing.AppendCall(calls, id, head, nil)
	}
	must.Get(c.conn.Write(calls))
	c.expectError(framing.Failure, reason.Overloaded)
	c.send(framing.Key, 0, []byte("valid"))
	must.Get(c.conn.Write(framing.AppendCall(nil, maxStreams, head, nil)))
	c.send(framing.Cancel, maxStreams, nil)
	c.expectError(framing.Failure, reason.Pending)
}

// sweepFor does what so much time would.
func (r *frameRig) sweepFor(d time.Duration) {
	for range d/sweepInterval + 1 {
		r.server.eachConn(keptConn.sweep)
	}
}

func TestAnIdleConnectionEndsAndOneThatAwaitsAnAnswerStays(t *testing.T) {
	r := newFrameRig(t)
	idle, waiting := r.dial(), r.dial()
	idle.commit(0)
	waiting.commit(1)
	r.sweepFor(IdleTimeout)
	idle.expectError(framing.GoingAway, reason.Unavailable)
	r.answer(nil)
	waiting.expect(framing.SinkAnswers)
}

func TestAFrameThatNeverEndsLosesItsConnection(t *testing.T) {
	r := newFrameRig(t)
	c := r.dial()
	c.commit(1)
	must.Get(c.conn.Write(framing.Append(nil, framing.Key, 0, []byte("key"))[:framing.HeaderSize+1]))
	go pause.Every(t.Context(), time.Millisecond, func() { r.sweepFor(frameTimeout) })
	if frame, err := c.frames.Next(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("got %v (%v)", frame, err)
	}
}
