package authorityapi

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// cuttingShard plays a shard whose revokes stay pending, and the node's keys.
type cuttingShard struct {
	*steadyShard
	access.Authorizer
	api *Server
	// waits is what each revoke waits for.
	waits []*apiv1.Wait

	mu     sync.Mutex
	silent bool
	cut    map[ident.Root]bool
	// freeAt is when it will have worked off its cuts, each of which takes 200 ms.
	freeAt time.Time
}

func newCuttingShard(t *testing.T) *cuttingShard {
	s := &cuttingShard{steadyShard: newSteadyShard(), cut: map[ident.Root]bool{}}
	s.api = &Server{config: Config{
		Life: t.Context(), Caller: s, Access: s, Authority: true,
	}}
	return s
}

func (s *cuttingShard) locked(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

func (*cuttingShard) RevokesOnly(string, ...access.Role) []string { return nil }

func (*cuttingShard) Authorize(key string, _ ...access.Role) (string, error) { return key, nil }

func (s *cuttingShard) pending(root string) *apiv1.Revocation {
	return &apiv1.Revocation{Root: root, Epoch: 1, WaitingOn: s.waits}
}

func (s *cuttingShard) Call(_ topology.GroupID, request proto.Message, o replica.CallOptions, done replica.Reply) {
	s.mu.Lock()
	defer s.mu.Unlock()
	out := &pb.Revocations{}
	switch request := request.(type) {
	case *pb.Cut:
		took := max(time.Until(s.freeAt), 0) + 200*time.Millisecond
		if s.silent || took > o.Timeout {
			done(nil, reason.Overloaded)
			return
		}
		for _, key := range request.Roots {
			s.cut[ident.Root(key)] = true
			out.Revocations = append(out.Revocations, s.pending(ident.Root(key).Name()))
		}
		s.freeAt = time.Now().Add(took)
		time.AfterFunc(took, func() { done(out, nil) })
	case *pb.Await:
		for _, root := range request.Roots {
			out.Revocations = append(out.Revocations, s.pending(root.Root))
		}
		time.AfterFunc(waitSlice, func() { done(out, nil) })
	case *pb.ListPermits: // A busy partition does not answer in time.
	default:
		done(&pb.Empty{}, nil)
	}
}

func (s *cuttingShard) revoke(t *testing.T, roots int, wait time.Duration, want reason.Reason) {
	t.Helper()
	const key = "valid"
	request := &apiv1.RevokeRequest{WaitMs: new(uint32(wait.Milliseconds()))}
	for i := range roots {
		request.Roots = append(request.Roots, &apiv1.RootEpoch{Root: fmt.Sprint(key, i), Epoch: 1})
	}
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	ctx = metadata.NewIncomingContext(ctx, metadata.Pairs(rpc.KeyHeader, "Bearer "+key))
	if _, err := s.api.Revoke(ctx, request); reason.Of(err) != want {
		t.Errorf("the revoke with the %s key got %v, want %s", key, err, want)
	}
}

// wantCut lets a minute of the test's own clock pass first.
func (s *cuttingShard) wantCut(t *testing.T, roots int) {
	t.Helper()
	time.Sleep(time.Minute)
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.cut) != roots {
		t.Errorf("%d roots are cut, want %d", len(s.cut), roots)
	}
}

func TestNoCutIsGivenUpBehindItsOwnCallsOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newCuttingShard(t)
		s.revoke(t, 10_000, 0, reason.Pending)
		s.wantCut(t, 10_000)
	})
}

func TestAnUnconfirmedCutEndsTheWaitSoThatTheCallCanBeRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := newCuttingShard(t), time.Now()
		time.AfterFunc(time.Millisecond, func() { s.locked(func() { s.silent = true }) })
		if s.revoke(t, 5000, time.Minute, reason.OutcomeUnknown); time.Since(began) > 6*time.Second {
			t.Errorf("the caller heard of the unconfirmed cuts after %v", time.Since(began))
		}
		time.Sleep(time.Minute)
		s.locked(func() { s.silent = false })
		s.revoke(t, 5000, 0, reason.Pending)
		s.wantCut(t, 5000)
	})
}

func TestALargeRevokeDoesNotHoldEveryWaitOfEveryEpoch(t *testing.T) {
	for _, wait := range []time.Duration{0, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s, roots := newCuttingShard(t), make([]ident.Root, 1280)
			s.waits = slices.Repeat([]*apiv1.Wait{{Step: "fence"}}, 64)
			for i := range roots {
				roots[i] = ident.NewRoot(fmt.Sprint(i), 1)
			}
			states, err := s.api.cutAndFollow(t.Context(), roots, "operator", "", time.Now().Add(wait), nil)
			held := 0
			for _, state := range states {
				held += len(state.WaitingOn)
			}
			if first := len(states[0].WaitingOn); err != nil || held > 8*len(roots) || first != 64 {
				t.Errorf("the call got %v, and holds %d waits, of which the first epoch has %d", err, held, first)
			}
		})
	}
}

func TestAMassRevokeWithAShortWaitDoesNotAlsoWaitForWhatItsPermitsAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := newCuttingShard(t), time.Now()
		s.waits = []*apiv1.Wait{{Step: "permit", AttemptId: "attempt", Group: s.Map().Groups[0].Name}}
		if s.revoke(t, 100, waitSlice, reason.Pending); time.Since(began) >= 2*waitSlice {
			t.Errorf("the answer came after %v", time.Since(began))
		}
		time.Sleep(time.Minute)
	})
}
