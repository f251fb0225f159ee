package front_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

func TestAnEmbeddedEffectIsSettledInFullUnlessSettleEachHasFiledIt(t *testing.T) {
	t.Parallel()
	const effects = 10
	for name, c := range map[string]struct {
		version topology.Version
		// reply and err answer a SettleEach.
		reply []byte
		err   error
	}{
		"before version 8":  {version: topology.SeventhVersion},
		"refused":           {version: topology.EighthVersion, err: reason.Invalid.Errorf("not yet")},
		"lost":              {version: topology.EighthVersion, err: reason.OutcomeUnknown.Errorf("no answer")},
		"no room":           {version: topology.EighthVersion, reply: []byte{byte(sink.PartitionFull)}},
		"unusual and short": {version: topology.EighthVersion, reply: []byte{byte(sink.SettledEach), 0, 3, 0, 0, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var each, full atomic.Int32
				upstream := &gatedUpstream{opened: make(chan struct{})}
				close(upstream.opened)
				r := newRig(t, upstream, func(_ *topology.Group, request proto.Message, reply replica.Reply) {
					ops := request.(*pb.Ops)
					answer, kinds := results(ops)
					var err error
					switch {
					case ops.Data[0] == byte(sink.SettleEach):
						each.Add(1)
						answer, err = &pb.Results{Data: c.reply}, c.err
					case kinds[0] == sink.Settle:
						full.Add(int32(len(kinds)))
					}
					go reply(answer, err)
				})
				r.routes.Proto.ClusterVersion = uint32(c.version)
				batch := commits("mail", 0, effects, same(r.token("a", "mail")))
				for _, answer := range exchange(t.Context(), t, r.sink, batch) {
					equal(t, "the outcome", answer.Receipt.GetOutcome(), "committed")
				}
				equal(t, "a SettleEach was sent", each.Load() > 0, c.version >= topology.EighthVersion)
				equal(t, "full settlements", full.Load(), effects)
				equal(t, "acts", upstream.acting.Load(), effects)
			})
		})
	}
}
