package protocol

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

func TestPollersShareAListAndCannotKeepAPartitionFromItsWork(t *testing.T) {
	const permits, pollers = 1500, 200
	w := newWorld(t)
	c := w.carrier(w.root("r", 0, "mail"), "c", "mail")
	var settle sink.Op
	for i := range permits {
		settle = w.permit(c, fmt.Sprint(i), ident.Committed)
	}
	partition := w.layout.Partition("mail", c.Home())
	var same, different []*pending
	for i := range pollers {
		same = append(same, w.send(partition, &pb.ListPermits{}))
		different = append(different, w.send(partition, &pb.ListPermits{After: uint64(i + 1)}))
	}
	w.expect(settle, sink.Recorded)
	if different[pollers/2].done {
		t.Error("the settlement waited for most of the lists")
	}
	pages := map[proto.Message]bool{}
	for _, list := range slices.Concat(same, different) {
		page, err := list.wait()
		w.must(err)
		pages[page] = true
	}
	if len(pages) != 1+pollers {
		t.Errorf("%d pages were made for %d different requests", len(pages), 1+pollers)
	}
	first := same[0].reply.(*pb.PermitPage)
	rest, err := w.send(partition, &pb.ListPermits{After: first.Next}).wait()
	w.must(err)
	listed := slices.Concat(first.Permits, rest.(*pb.PermitPage).Permits)
	for i, permit := range listed {
		if permit.Key != fmt.Sprint(i) || len(listed) != permits-1 {
			t.Fatalf("permit %d of %d has the key %s", i, len(listed), permit.Key)
		}
	}
}
