package fault

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

func TestASlowLinkDelaysBytesTogetherAndInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sent = "each byte is a piece of its own"
		source, began := iotest.OneByteReader(strings.NewReader(sent)), time.Now()
		got, err := io.ReadAll(delayed(t.Context(), source, func() time.Duration { return time.Second }))
		if took := time.Since(began); err != nil || string(got) != sent || took != time.Second {
			t.Errorf("got %q and %v after %v", got, err, took)
		}
	})
}

func TestASlowLinkLiesBetweenItsVictimsAndTheRest(t *testing.T) {
	named := func(name string) *node { return &node{ClusterNode: client.ClusterNode{Name: name}} }
	in := &Injector{inForce: []*incident{
		{workload.Fault{Kind: workload.SlowLink, Amount: 300}, []*node{named("a"), named("b")}},
		{workload.Fault{Kind: workload.SlowDisk, Amount: 100}, []*node{named("c")}},
	}}
	const half = 150 * time.Millisecond
	for link, want := range map[string]time.Duration{"ac": half, "ca": half, "ab": 0, "cd": 0} {
		if got := in.delays()(link[:1], link[1:]); got != want {
			t.Errorf("%s takes %v, want %v", link, got, want)
		}
	}
}
