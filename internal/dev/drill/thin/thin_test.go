package thin

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// sink answers an effect with its key as the receipt's id. It refuses the key "no", and never answers "silent".
type sink struct {
	Backend
	tls  *tls.Config
	sick atomic.Bool

	mu           sync.Mutex
	byConnection map[string]int
}

func (s *sink) note(connection string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.byConnection[connection]++
}

func (s *sink) calls() (total, connections, most int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range s.byConnection {
		total, most = total+n, max(most, n)
	}
	return total, len(s.byConnection), most
}

func (s *sink) serveFrames(w http.ResponseWriter) {
	conn, _, _ := http.NewResponseController(w).Hijack()
	defer conn.Close()
	_, err := io.WriteString(conn, framing.Accepted)
	for frames := framing.NewReader(conn, smallBuffer, framing.MaxRequest); err == nil; {
		frame, _ := frames.Next()
		var batch apiv1.SinkBatch
		if batch.UnmarshalVTUnsafe(frame.Body) != nil || len(batch.Calls) != 1 || batch.Service != "mail" {
			return
		}
		s.note(conn.RemoteAddr().String())
		call := batch.Calls[0]
		answer := &apiv1.SinkAnswer{
			Id: call.Id, Receipt: &apiv1.Receipt{Id: call.Commit.Key, Result: call.Commit.Payload},
		}
		if call.Commit.Key == "no" {
			answer.Error = &apiv1.Error{Reason: string(reason.Revoked)}
		}
		if call.Commit.Key != "silent" {
			answers := &apiv1.SinkAnswers{Answers: []*apiv1.SinkAnswer{answer}}
			_, err = conn.Write(framing.Append(nil, framing.SinkAnswers, 0, must.Get(answers.MarshalVT())))
		}
	}
}

func (s *sink) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if framing.IsUpgrade(r) {
		s.serveFrames(w)
		return
	}
	if r.Method == http.MethodGet {
		if s.sick.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return
	}
	var request apiv1.CommitRequest
	body, _ := io.ReadAll(r.Body)
	s.note(r.RemoteAddr)
	switch err := protojson.Unmarshal(body, &request); {
	case err != nil || r.Header.Get(rpc.ServiceHeader) != "mail":
		w.WriteHeader(http.StatusBadRequest)
	case request.Key == "silent":
		<-r.Context().Done()
	case request.Key == "no":
		w.Header().Set(reason.Header, string(reason.Revoked))
		w.WriteHeader(http.StatusForbidden)
	default:
		_, _ = w.Write(must.Get(protojson.Marshal(&apiv1.CommitResponse{Receipt: &apiv1.Receipt{Id: request.Key}})))
	}
}

func startSink(t *testing.T) *sink {
	s := &sink{byConnection: map[string]int{}}
	web := httptest.NewTLSServer(s)
	t.Cleanup(web.Close)
	s.Backend, s.tls = Backend{URL: web.URL, Health: web.URL}, web.Client().Transport.(*http.Transport).TLSClientConfig
	return s
}

func open(t *testing.T, protocol Protocol, callers int, sinks ...*sink) *Pool {
	config := Config{Callers: map[Protocol]int{protocol: callers}}
	for _, s := range sinks {
		config.Backends, config.TLS = append(config.Backends, s.Backend), s.tls
	}
	p := must.Get(Open(context.Background(), config))
	t.Cleanup(p.Close)
	if err := p.AwaitConnected(t.Context()); err != nil {
		t.Fatal(err)
	}
	return p
}

func commit(p *Pool, key string, payload []byte, timeout time.Duration) (answer Answer, err error) {
	done := make(chan struct{})
	p.Send(&Call{
		Commit: &apiv1.CommitRequest{Key: key, Payload: payload}, Service: "mail", Timeout: timeout,
		Done: func(a Answer, failure error) {
			answer, err = a, failure
			close(done) // A second end panics.
		},
	})
	<-done
	return answer, err
}

func eachProtocol(t *testing.T, test func(*testing.T, Protocol)) {
	t.Run("frames", func(t *testing.T) { test(t, Frames) })
	t.Run("JSON", func(t *testing.T) { test(t, JSON) })
}

func TestCallsAreSpreadOverTheConnectionsAndGetTheirOwnAnswers(t *testing.T) {
	eachProtocol(t, func(t *testing.T, protocol Protocol) {
		s := startSink(t)
		p := open(t, protocol, 20, s)
		var senders sync.WaitGroup
		for sender := range 50 {
			senders.Go(func() {
				for n := range 20 {
					key := fmt.Sprint(sender, "-", n)
					if answer, err := commit(p, key, nil, time.Minute); err != nil || answer.Receipt.Id != key {
						t.Errorf("%s got %v, %v", key, answer, err)
					}
				}
			})
		}
		senders.Wait()
		total, connections, most := s.calls()
		if total != 1000 || connections != 20 || protocol == Frames && most > 60 {
			t.Errorf("%d calls came on %d connections, and %d on one", total, connections, most)
		}
	})
}

func TestLargeCallsTakeManyWritesAndReads(t *testing.T) {
	p, payload := open(t, Frames, 1, startSink(t)), bytes.Repeat([]byte("payload!"), 1<<17)
	for range 40 {
		answer, err := commit(p, "k", payload, time.Minute)
		if err != nil || !bytes.Equal(answer.Receipt.Result, payload) {
			t.Fatalf("a large call got %d bytes, and %v", len(answer.Receipt.GetResult()), err)
		}
	}
}

func TestHowACallFails(t *testing.T) {
	eachProtocol(t, func(t *testing.T, protocol Protocol) {
		p := open(t, protocol, 1, startSink(t))
		if _, err := commit(p, "no", nil, time.Minute); reason.Of(err) != reason.Revoked {
			t.Errorf("a refusal gave %v", err)
		}
		if _, err := commit(p, "silent", nil, time.Millisecond); reason.Of(err) != reason.OutcomeUnknown {
			t.Errorf("silence gave %v", err)
		}
		p.Disconnect()
		if answer, err := commit(p, "again", nil, time.Minute); err != nil || answer.Receipt.Id != "again" {
			t.Errorf("after a reconnection: %v, %v", answer, err)
		}
		p.Close()
		if _, err := commit(p, "late", nil, time.Minute); reason.Of(err) != reason.Unavailable {
			t.Errorf("a call that never left gave %v", err)
		}
	})
}

func TestCallersLeaveABackendThatFailsItsChecks(t *testing.T) {
	sick, well := startSink(t), startSink(t)
	p := open(t, Frames, 10, sick, well)
	sick.sick.Store(true)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		_, _ = commit(p, "k", nil, time.Minute) // One that meets the move fails.
		if _, connections, _ := well.calls(); connections == 10 {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("only %d of 10 callers are at the backend that is well", connections)
		}
	}
}
