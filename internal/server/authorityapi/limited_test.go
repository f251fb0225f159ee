package authorityapi

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// shardWithoutArchive has the issuer of each epoch, but for those that only the archive knows, which is down.
type shardWithoutArchive struct {
	*steadyShard
	issuers map[ident.Root]string
}

func (s shardWithoutArchive) Call(
	_ topology.GroupID, request proto.Message, _ replica.CallOptions, done replica.Reply,
) {
	switch request := request.(type) {
	case *pb.GetOwners:
		out := &pb.Owners{}
		for _, root := range rootsOf(request.Roots) {
			out.Owners = append(out.Owners,
				&pb.Owner{Issuer: s.issuers[root], Creator: s.issuers[ident.NewRoot(root.Name(), 1)]})
		}
		done(out, nil)
	case *pb.Inspect:
		if issuer := s.issuers[ident.NewRoot(request.Root.Root, request.Root.Epoch)]; issuer != "" {
			done(&pb.RootDetail{Root: &apiv1.Root{Issuer: issuer}}, nil)
		} else {
			done(nil, reason.Unavailable.Errorf("the answer is in the archive"))
		}
	}
}

func TestAnOlderTombstoneHoldsUpNoOtherRoot(t *testing.T) {
	own, foreign, unsure := ident.NewRoot("own", 1), ident.NewRoot("foreign", 1), ident.NewRoot("unsure", 2)
	issuers := map[ident.Root]string{own: "team", foreign: "other", unsure: "operator"}
	synctest.Test(t, func(t *testing.T) {
		a := &Server{config: Config{Caller: shardWithoutArchive{newSteadyShard(), issuers}}}
		sorted, err := a.sortByReach(t.Context(), reach{"team"}, []ident.Root{unsure, foreign, own})
		got := slices.Concat(sorted.own, sorted.foreign, sorted.undecided)
		if err != nil || !slices.Equal(got, []ident.Root{own, foreign, unsure}) || len(sorted.undecided) != 1 ||
			!errors.Is(sorted.unfinished(), reason.OutcomeUnknown) {
			t.Errorf("got %+v (%v)", sorted, err)
		}
	})
}
