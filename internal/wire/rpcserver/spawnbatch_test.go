package rpcserver

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/test/must"
)

func encodedSpawns(calls int, services func(call int) []string) []byte {
	batch := &apiv1.SpawnBatch{}
	for i := range calls {
		child := &apiv1.CarrierSpec{Name: fmt.Sprint("c", i), Kind: "task", Services: services(i)}
		request := &apiv1.SpawnRequest{Token: "token", Carriers: []*apiv1.CarrierSpec{child}}
		batch.Calls = append(batch.Calls, &apiv1.SpawnCall{Id: uint64(i), Request: request})
	}
	return must.Get(proto.Marshal(batch))
}

func FuzzASpawnBatchDecodesAsTheGeneratedCodeWould(f *testing.F) {
	lists := [][]string{{"a", "b"}, {"a", "b"}, {"a"}, nil, {"b", "c", "d"}, {"a", "b"}}
	f.Add(encodedSpawns(2*spawnsPerSlab+1, func(call int) []string { return lists[call%len(lists)] }))
	f.Add([]byte("\x0a\x0a\x12\x03\x0a\x01t\x12\x03\x0a\x01u\x0a\x00\x10\x01"))
	f.Add([]byte("\x0a\x04\x12\x02\x10\x01"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var got, want apiv1.SpawnBatch
		err, wantErr := new(spawnDecoder).batch(encoded, &got), want.UnmarshalVTUnsafe(encoded)
		// The generated code lets some fields pass that are no valid protobuf.
		if err == nil && (wantErr != nil || !proto.Equal(&got, &want)) {
			t.Errorf("got %v, want %v (%v)", &got, &want, wantErr)
		}
		if err != nil && wantErr == nil && proto.Unmarshal(encoded, &want) == nil {
			t.Errorf("a valid batch is refused: %v", err)
		}
	})
}

func BenchmarkDecodeASpawn(b *testing.B) {
	const calls = 256
	services := []string{"s0", "s1", "s2", "s3", "s4", "s5", "s6", "s7", "s8", "s9", "s10", "s11"}
	encoded := encodedSpawns(calls, func(int) []string { return services })
	for name, decode := range map[string]func(*apiv1.SpawnBatch) error{
		"generated": func(batch *apiv1.SpawnBatch) error { return batch.UnmarshalVTUnsafe(encoded) },
		"shared":    func(batch *apiv1.SpawnBatch) error { return new(spawnDecoder).batch(encoded, batch) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for done := 0; done < b.N; done += calls {
				if err := decode(new(apiv1.SpawnBatch)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
