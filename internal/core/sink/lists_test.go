package sink_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

func TestPollersShareAListAndCannotKeepAPartitionFromItsWork(t *testing.T) {
	const permits, pollers = 1500, 200
	w := coretest.NewWorld(t)
	c := w.Carrier(w.Root("r", 0, "mail"), "c", "mail")
	var settle sink.Op
	for i := range permits {
		settle = w.Permit(c, fmt.Sprint(i), ident.Committed)
	}
	partition := w.Layout.Partition("mail", c.Home())
	var same, different []*coretest.Pending
	for i := range pollers {
		same = append(same, w.Send(partition, &pb.ListPermits{}))
		different = append(different, w.Send(partition, &pb.ListPermits{After: uint64(i + 1)}))
	}
	w.Expect(settle, sink.Recorded)
	if different[pollers/2].Done {
		t.Error("the settlement waited for most of the lists")
	}
	pages := map[proto.Message]bool{}
	for _, list := range slices.Concat(same, different) {
		page, err := list.Wait()
		w.Must(err)
		pages[page] = true
	}
	if len(pages) != 1+pollers {
		t.Errorf("%d pages were made for %d different requests", len(pages), 1+pollers)
	}
	first := same[0].Reply.(*pb.PermitPage)
	rest, err := w.Send(partition, &pb.ListPermits{After: first.Next}).Wait()
	w.Must(err)
	listed := slices.Concat(first.Permits, rest.(*pb.PermitPage).Permits)
	for i, permit := range listed {
		if permit.Key != fmt.Sprint(i) || len(listed) != permits-1 {
			t.Fatalf("permit %d of %d has the key %s", i, len(listed), permit.Key)
		}
	}
}
