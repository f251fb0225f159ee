package framing

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/iotest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestFramesSurviveAnySplit(t *testing.T) {
	head, request := CallHead{"/a/B", "mail", 2 * time.Millisecond}, bytes.Repeat([]byte("x"), 100)
	wire := Append(AppendCall(Append(nil, Ping, 7, nil), 8, head, request), Key, 0, []byte("key"))
	for _, from := range []io.Reader{bytes.NewReader(wire), iotest.OneByteReader(bytes.NewReader(wire))} {
		r := NewReader(from, 32, MaxRequest)
		if f := must.Get(r.Next()); f.Kind != Ping || f.Tag != 7 || len(f.Body) != 0 {
			t.Errorf("the ping is %v", f)
		}
		gotHead, gotRequest, err := CutCall(must.Get(r.Next()).Body)
		if gotHead != head || !bytes.Equal(gotRequest, request) || err != nil {
			t.Errorf("the call is %v, %q, %v", gotHead, gotRequest, err)
		}
		if f := must.Get(r.Next()); string(f.Body) != "key" {
			t.Errorf("the key is %v", f)
		}
		if _, err := r.Next(); !errors.Is(err, io.EOF) {
			t.Errorf("the end is %v", err)
		}
	}
}

func TestALongFrameIsRefusedByItsHeader(t *testing.T) {
	if _, _, err := Cut(Append(nil, Key, 0, make([]byte, 11))[:HeaderSize], 10); reason.Of(err) != reason.TooLarge {
		t.Errorf("got %v", err)
	}
}

func TestPartsMakeTheGeneratedMessages(t *testing.T) {
	same := func(encoded []byte, want proto.Message) {
		t.Helper()
		got := want.ProtoReflect().New().Interface()
		if err := proto.Unmarshal(encoded, got); err != nil || !proto.Equal(got, want) {
			t.Errorf("got %v (%v), and want %v", got, err, want)
		}
	}
	settle, spawn := &apiv1.SettleRequest{Permit: "p"}, &apiv1.SpawnRequest{Token: "t"}
	same(AppendBatched(AppendService(nil, "mail"), Settle, 300, must.Get(proto.Marshal(settle))),
		&apiv1.SinkBatch{Service: "mail", Calls: []*apiv1.SinkCall{{Id: 300, Settle: settle}}})
	same(AppendBatched(nil, Spawn, 1, must.Get(proto.Marshal(spawn))),
		&apiv1.SpawnBatch{Calls: []*apiv1.SpawnCall{{Id: 1, Request: spawn}}})

	answer := must.Get(proto.Marshal(&apiv1.SinkAnswer{Permit: "p"}))
	body := AppendLeader(AppendAnswer(nil, 300, answer), 4, 500)
	same(body, &apiv1.SinkAnswers{
		Answers: []*apiv1.SinkAnswer{{Id: 300, Permit: "p"}}, Leaders: map[uint32]uint64{4: 500},
	})
	var again []byte
	err := EachAnswer(body, func(id uint64, answer []byte) { again = AppendAnswer(again, id, answer) },
		func(group uint32, node uint64) { again = AppendLeader(again, group, node) })
	if err != nil || !bytes.Equal(again, body) {
		t.Errorf("the answers were read as %x (%v), and are %x", again, err, body)
	}
}

func TestUpgradeTellsAnOldServerFromABusyBalancer(t *testing.T) {
	for status, notServed := range map[int]bool{http.StatusNotFound: true, http.StatusServiceUnavailable: false} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !IsUpgrade(r) {
				t.Errorf("the request is no upgrade: %v", r)
			}
			w.WriteHeader(status)
		}))
		conn := must.Get(net.Dial("tcp", server.Listener.Addr().String()))
		if _, err := Upgrade(conn, "host", "key"); err == nil || errors.Is(err, ErrNotServed) != notServed {
			t.Errorf("%d gave %v", status, err)
		}
		conn.Close()
		server.Close()
	}
}
