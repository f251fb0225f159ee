package rpcserver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

func TestSmallItemsCannotFillMemory(t *testing.T) {
	empty := slices.Repeat([]*apiv1.CarrierSpec{{}}, maxItems/itemsPerObject+1)
	for name, c := range map[string]struct {
		request proto.Message
		want    error
	}{
		"empty carriers": {&apiv1.SpawnRequest{Carriers: empty}, errTooManyItems},
		"nested in a batch": {
			&apiv1.SpawnBatch{Calls: []*apiv1.SpawnCall{{Request: &apiv1.SpawnRequest{Carriers: empty}}}},
			errTooManyItems,
		},
		"empty services": {&apiv1.CreateRootRequest{Services: make([]string, maxItems+2)}, errTooManyItems},
		"the largest revoke": {
			&apiv1.RevokeRequest{
				Roots: slices.Repeat([]*apiv1.RootEpoch{{Root: `"{,` + strings.Repeat("{", 60), Epoch: 1}}, 50_000),
			}, nil,
		},
		"a large payload": {&apiv1.CommitRequest{Payload: bytes.Repeat([]byte{0x12, 0}, limits.Payload/2)}, nil},
	} {
		for format, decoder := range map[string]bodyCodec{"binary": binaryCodec{}, "JSON": jsonCodec{}} {
			into := c.request.ProtoReflect().New().Interface()
			err := decoder.UnmarshalRead(t.Context(), bytes.NewReader(spell(t, format, c.request)), into)
			if !errors.Is(err, c.want) || (err == nil) != (proto.Size(into) > 0) {
				t.Errorf("%s as %s: decoded %d bytes with %v, want %v", name, format, proto.Size(into), err, c.want)
			}
		}
	}
}

func TestLargeRequestsAreDecodedAFewAtATime(t *testing.T) {
	var decoding sync.WaitGroup
	defer decoding.Wait()
	began, finish := make(chan struct{}), make(chan struct{})
	defer close(finish)
	none := func() int { return 0 }
	for range maxDecoding {
		decoding.Go(func() {
			_ = ordinaryQueue.bounded(limits.Message, none, func() error {
				began <- struct{}{}
				<-finish
				return nil
			})
		})
		<-began
	}
	if ordinaryQueue.decoders.TryAcquire(maxUnqueued + 1) {
		t.Error("there is room for another large request")
	}
	if err := ordinaryQueue.bounded(maxUnqueued, none, func() error { return io.EOF }); !errors.Is(err, io.EOF) {
		t.Errorf("a small request was not decoded: %v", err)
	}
}

func TestTheBytesThatWaitAreBounded(t *testing.T) {
	var waiting sync.WaitGroup
	counting, finish := make(chan struct{}), make(chan struct{})
	// offer reports whether a request was let in. It then stays until the end.
	offer := func(size int) bool {
		refused := make(chan error, 1)
		waiting.Go(func() {
			refused <- ordinaryQueue.bounded(size, func() int {
				counting <- struct{}{}
				<-finish
				return 0
			}, func() error { return nil })
		})
		select {
		case <-counting:
			return true
		case err := <-refused:
			if reason.Of(err) != reason.Overloaded {
				t.Errorf("a request of %d bytes ended with %v", size, err)
			}
			return false
		}
	}
	held := 0
	for _, c := range []struct{ size, limit int }{{limits.Message, maxBacklog / 2}, {maxOrdinary, maxBacklog}} {
		for held <= maxBacklog && offer(c.size) {
			held += c.size
		}
		if held != c.limit {
			t.Errorf("requests of %d bytes were let in up to %d bytes, want %d", c.size, held, c.limit)
		}
	}
	close(finish)
	waiting.Wait()
	for _, items := range []int{0, maxItems + 1} {
		_ = ordinaryQueue.bounded(limits.Message, func() int { return items }, func() error { return io.EOF })
	}
	if left := ordinaryQueue.backlog.Load(); left != 0 {
		t.Errorf("%d bytes are still counted", left)
	}
}

// FillBacklog leaves no room for a request to wait, until the test ends.
func FillBacklog(t *testing.T) {
	ordinaryQueue.backlog.Add(maxBacklog)
	t.Cleanup(func() { ordinaryQueue.backlog.Add(-maxBacklog) })
}

type bodyCodec interface {
	UnmarshalRead(ctx context.Context, from io.Reader, into any) error
}

func spell(t *testing.T, format string, request proto.Message) []byte {
	marshal := proto.Marshal
	if format == "JSON" {
		marshal = protojson.Marshal
	}
	encoded, err := marshal(request)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}
