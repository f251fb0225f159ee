package sink_test

import (
	"slices"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/reason"
)

func TestOneRequestsReplaysAreBoundedInBytes(t *testing.T) {
	const size = 64 << 10
	w := coretest.NewWorld(t)
	c := w.Carrier(w.Root("r", 0, coretest.Both...), "c", coretest.Both...)
	settle := w.Permit(c, "large", ident.Committed)
	settle.Payload = make([]byte, size)
	w.Expect(settle, sink.Recorded)
	w.Expect(w.Permit(c, "small", ident.Committed), sink.Recorded)

	large, small := coretest.Admit(c, "large", "again"), coretest.Admit(c, "small", "again")
	results := w.StartOps(append(slices.Repeat([]sink.Op{large}, 1000), small)...).Results()
	bytes := 0
	for _, r := range results[:1000] {
		if bytes += len(r.Row.Result); len(r.Row.Result) != size {
			w.Want(r.Err(), reason.Overloaded)
		}
	}
	w.Check(bytes >= 16<<20 && bytes <= 32<<20, "the reply has %d bytes of results", bytes)
	w.Check(results[1000].Status == sink.Replayed, "a small replay got %v", results[1000].Err())
	w.Check(len(w.Expect(large, sink.Replayed).Row.Result) == size, "the retry lacks its result")
}
