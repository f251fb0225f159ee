package front_test

import (
	"context"
	"fmt"
	"net/http/httptest"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/spawns"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// rawCodec sends a batch that is already encoded and only counts answers, so the client costs next to nothing.
type rawCodec struct{}

func (rawCodec) Name() string { return "proto" }

func (rawCodec) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(v.([]byte))}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, v any) error {
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	for rest := buffer.ReadOnlyData(); len(rest) > 0; {
		field, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			return protowire.ParseError(size)
		}
		rest = rest[size:]
		if field == 1 {
			*v.(*int)++
		}
	}
	return nil
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	got(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage)).ok(b)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// benchmarkStream keeps four batches under way. One operation is one call; cpu-ns/op is the whole process's.
func benchmarkStream(b *testing.B, r *rig, method string, batch proto.Message, calls int) {
	// A node's heap is large, so its collections are far apart.
	ballast := make([]byte, 256<<20)
	encoded := got(proto.Marshal(batch)).ok(b)
	stream := got(r.conn.NewStream(b.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method,
		grpc.ForceCodecV2(rawCodec{}))).ok(b)
	b.ReportAllocs()
	b.ResetTimer()
	start, answered := cpuTime(b), 0
	for sent := 0; answered < b.N; got(0, stream.RecvMsg(&answered)).ok(b) {
		for ; sent-answered < 4*calls && sent < b.N; sent += calls {
			got(0, stream.SendMsg(encoded)).ok(b)
		}
	}
	b.ReportMetric(float64(cpuTime(b)-start)/float64(answered), "cpu-ns/op")
	runtime.KeepAlive(ballast)
}

type instantBatches struct{ guard.Upstream }

func (instantBatches) Start(_ context.Context, acts []*guard.Act) {
	for _, act := range acts {
		act.End(guard.Result{}, nil)
	}
}

func BenchmarkCommit(b *testing.B) {
	instant := guard.Func(func(context.Context, guard.Attempt, []byte) (guard.Result, error) {
		return guard.Result{}, nil
	})
	for _, way := range []struct {
		name, service string
		upstream      guard.Upstream
	}{{"atomic", "tickets", nil}, {"external", "mail", instant}, {"batch-upstream", "mail", instantBatches{instant}}} {
		service := way.service
		for _, calls := range []int{1, 16, 256} {
			b.Run(fmt.Sprintf("%s/batch=%d", way.name, calls), func(b *testing.B) {
				var requests atomic.Int64
				r := newRigOnTCP(b, way.upstream, func(to *topology.Group, request proto.Message, reply replica.Reply) {
					// A real leader answers later, on another goroutine.
					requests.Add(1)
					if to.External {
						time.AfterFunc(time.Millisecond, func() { answerOps(to, request, reply) })
					} else {
						answerOps(to, request, reply)
					}
				})
				batch := commits(service, 1<<30, calls, func(id int) string {
					return r.token(fmt.Sprint("root-", id), service)
				})
				for _, call := range batch.Calls {
					call.Commit.Payload = make([]byte, 64)
				}
				benchmarkStream(b, r, apiv1.Sink_Stream_FullMethodName, batch, calls)
				b.ReportMetric(float64(requests.Load())/float64(b.N), "requests/op")
			})
		}
	}
}

// BenchmarkUnaryCommit includes its client, whose cost cannot be left out.
func BenchmarkUnaryCommit(b *testing.B) {
	r := newRigOnTCP(b, nil, answerOps)
	server := httptest.NewServer(r.web)
	defer server.Close()
	request := &apiv1.CommitRequest{Token: r.token("root-1", "tickets"), Key: "key", Payload: make([]byte, 64)}
	for _, way := range []struct {
		name string
		sink apiv1.SinkClient
	}{{"gRPC", r.sink}, {"JSON", apiv1.NewSinkClient(wire{url: server.URL})}} {
		b.Run(way.name, func(b *testing.B) {
			start := cpuTime(b)
			for b.Loop() {
				got(way.sink.Commit(b.Context(), request)).ok(b)
			}
			b.ReportMetric(float64(cpuTime(b)-start)/float64(b.N), "cpu-ns/op")
		})
	}
}

func BenchmarkSpawn(b *testing.B) {
	child := ident.Carrier{Birth: ident.NewRoot("root-12345", 1), Ordinal: 2}.Key()
	r := newRigOnTCP(b, nil, func(_ *topology.Group, request proto.Message, reply replica.Reply) {
		one := &pb.SpawnReply{Carriers: [][]byte{child}}
		replies := make([]*pb.SpawnReply, spawns.Count(request.(*pb.Spawns)))
		for i := range replies {
			replies[i] = one
		}
		reply(&pb.SpawnReplies{Replies: replies}, nil)
	})
	batch := &apiv1.SpawnBatch{}
	for _, name := range numbered("root-", 256) {
		request := &apiv1.SpawnRequest{
			Token: r.token(name, "tickets", "mail"), Carriers: []*apiv1.CarrierSpec{task("child", "tickets")},
		}
		batch.Calls = append(batch.Calls, &apiv1.SpawnCall{Id: 1 << 30, Request: request})
	}
	benchmarkStream(b, r, apiv1.Authority_SpawnStream_FullMethodName, batch, len(batch.Calls))
}
