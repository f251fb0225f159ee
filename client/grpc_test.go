package client

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestOneCallersMalformedRequestBreaksNoStreamOfAnEdge(t *testing.T) {
	t.Parallel()
	_, c := newFakeCluster(t, nil)
	forward := func(extra ...byte) <-chan []byte {
		caller := &flushedAnswers{flushed: make(chan []byte, 1)}
		must.Do(t, c.Forward("pay", "", &intake.Call{
			Ticket:  intake.Ticket{Caller: caller, Op: framing.Commit},
			Request: append(must.Get(proto.Marshal(commit("k"))), extra...),
		}))
		return caller.flushed
	}
	const payloadTag = 3<<3 | 2
	wanted := []reason.Reason{"", reason.Invalid, ""}
	for i, answer := range []<-chan []byte{forward(), forward(payloadTag, 100), forward()} {
		if err := errorIn(framing.SinkBatch, <-answer); reason.Of(err) != wanted[i] {
			t.Errorf("call %d got %v", i, err)
		}
	}
}
