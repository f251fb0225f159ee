package sinkapi

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/permitid"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/token"
)

// station is a Server before leaders that answer at once, whose rounds the test begins. It leads the atomic "tickets"
// and the external "mail". Another node leads the atomic "far".
type station struct {
	access.Authorizer
	*Server
	routes  *topology.Map
	keyring *token.Keyring
	awaited Awaited
	// unleased takes the node's lease away.
	unleased atomic.Bool

	mu       sync.Mutex
	preludes []func() int
	// sent describes each request.
	sent []string
}

func (*station) Authorize(string, ...access.Role) (string, error) { return "tester", nil }
func (s *station) Map() *topology.Map                             { return s.routes }

func (s *station) LeaderOf(group topology.GroupID) topology.NodeID {
	if s.routes.Group(group).Service == "far" {
		return 2
	}
	return 1
}

// Call permits every admission, files every attempt of a SettleEach, and commits the rest with the key as the result.
func (s *station) Call(to topology.GroupID, request proto.Message, options replica.CallOptions, done replica.Reply) {
	var op sink.Op
	var out []byte
	words := []string{s.routes.Group(to).Service}
	for in := (codec.Reader{Rest: request.(*pb.Ops).Data}); len(in.Rest) > 0 && op.Decode(&in); {
		word := string(op.Key)
		switch op.Kind {
		case sink.Admit:
			out = append(out, byte(sink.Permitted), 1, 1)
		case sink.SettleEach:
			var answers []byte
			for each := (codec.Reader{Rest: op.Payload}); len(each.Rest) > 0; answers = append(answers, 1, 0) {
				_, _, _, _ = each.Uvarint(), each.Uvarint(), each.Bytes(), each.Bytes()
			}
			out, word = codec.AppendBytes(append(out, byte(sink.SettledEach), 0), answers), fmt.Sprint(len(answers)/2)
		default:
			out = append(codec.AppendBytes(append(out, byte(sink.Recorded), 0), op.Carrier.Birth), 1)
			out = append(append(out, byte(ident.Committed), 0), make([]byte, 32)...)
			out = append(codec.AppendBytes(out, op.Key), 0, 0)
		}
		if op.Forbidden {
			word += "!"
		}
		words = append(words, word)
	}
	if !options.Gathered {
		words = append(words, "now")
	}
	s.mu.Lock()
	s.sent = append(s.sent, strings.Join(words, " "))
	s.mu.Unlock()
	done(&pb.Results{Data: out}, nil)
}

func atStation(t *testing.T, test func(*testing.T, *station)) {
	synctest.Test(t, func(t *testing.T) {
		m := &apiv1.ClusterMap{
			ClusterId: "0000000000000000", Nodes: []*apiv1.Node{{Id: 1}, {Id: 2}},
			ClusterVersion: uint32(topology.HighestVersion),
		}
		first, last := topology.Range(0, 1)
		for i, name := range []string{"", "tickets", "mail", "far"} {
			g := &apiv1.Group{
				Id: uint32(i + 2), Name: name + ".0", Kind: topology.KindAuthority,
				FirstSlot: uint32(first), LastSlot: uint32(last), Members: []uint64{1, 2},
			}
			if m.Groups = append(m.Groups, g); name != "" {
				g.Kind, g.Service = topology.KindSink, name
				m.Services = append(m.Services, &apiv1.Service{Name: name, External: name == "mail"})
			}
		}
		s := &station{routes: must.Get(topology.New(m))}
		s.keyring = &token.Keyring{Active: 1, Masters: map[uint16][]byte{1: []byte("master")}}
		echo := guard.Func(func(_ context.Context, a guard.Attempt, _ []byte) (guard.Result, error) {
			return guard.Result{Body: []byte(a.Key)}, nil
		})
		s.Server = New(Config{
			Life: t.Context(), Caller: s, Self: 1, Keyring: s.keyring, Access: s, Workers: relay.NewWorkers(2),
			Services: []string{"tickets", "mail", "far"}, Upstreams: map[string]guard.Upstream{"mail": echo},
			Log:    slog.New(slog.DiscardHandler),
			Leased: func() (*topology.Map, bool) { return s.routes, !s.unleased.Load() },
			Shortcuts: Shortcuts{Awaited: &s.awaited, BeforeRound: func(prelude func() int) {
				s.mu.Lock()
				defer s.mu.Unlock()
				s.preludes = append(s.preludes, prelude)
			}},
		})
		test(t, s)
		time.Sleep(2 * time.Minute) // The guard's timers end.
	})
}

func (s *station) round() {
	s.mu.Lock()
	preludes := s.preludes
	s.preludes = nil
	s.mu.Unlock()
	for _, prelude := range preludes {
		prelude()
	}
}

func (s *station) expectSent(t *testing.T, want ...string) {
	t.Helper()
	synctest.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Equal(s.sent, want) {
		t.Fatalf("the leaders got %q, want %q", s.sent, want)
	}
	s.sent = nil
}

// caller notes each answer's id, with its result or its reason.
type caller struct {
	mu                sync.Mutex
	unflushed, gotten []string
	told              int
}

func (c *caller) Answer(_ framing.Op, id uint64, encoded []byte) {
	var answer apiv1.SinkAnswer
	err := proto.Unmarshal(encoded, &answer)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil {
		text := fmt.Sprintf("%d=%s%s", id, answer.Receipt.GetResult(), answer.Error.GetReason())
		if r := answer.Receipt; r.GetKey() != "" {
			text += fmt.Sprintf("(%s,%s,%s,%.2x)", r.Key, r.Service, r.Carrier, r.PayloadDigest)
		}
		c.unflushed = append(c.unflushed, text)
	}
}

func (c *caller) Flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gotten, c.unflushed = append(c.gotten, c.unflushed...), nil
}

func (c *caller) Leader(framing.Op, uint32, uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.told++
}

func (*caller) Gone() bool { return false }

func (c *caller) expect(t *testing.T, want string) {
	t.Helper()
	synctest.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	if slices.Sort(c.gotten); strings.Join(c.gotten, " ") != want {
		t.Fatalf("a caller got %q, want %q", c.gotten, want)
	}
}

// offer sends one frame, whose calls are SERVICE/KEY, or settle/KEY for the end of one of mail's permits.
// It then spoils the frame's memory.
func (s *station) offer(from *caller, inOrder bool, calls ...string) {
	batch := &intake.Batch{InOrder: inOrder}
	carrier := ident.Carrier{Birth: ident.NewRoot("root", 1), Ordinal: 1}
	for i, text := range calls {
		service, key, _ := strings.Cut(text, "/")
		call := intake.Call{Ticket: intake.Ticket{Caller: from, ID: uint64(i + 1), Op: framing.Commit}}
		var request proto.Message = &apiv1.CommitRequest{
			Token: s.keyring.Mint(carrier, []string{service}), Key: key, WholeReceipt: key == "whole",
		}
		if service == "settle" {
			permit := permitid.ID{Cluster: s.cluster, Service: "mail", Carrier: carrier, Key: []byte(key), Attempt: 1}
			call.Op, request = framing.Settle, &apiv1.SettleRequest{Permit: permit.String(), Outcome: "committed"}
		}
		call.Request = must.Get(proto.Marshal(request))
		batch.Calls = append(batch.Calls, call)
	}
	offered := slices.Clone(batch.Calls)
	intake.NewDoor(s).Take(batch)
	for _, call := range offered {
		clear(call.Request)
	}
	synctest.Wait()
}

func TestTheCallsOfARoundShareRequestsAndKeepTheirOwnAnswers(t *testing.T) {
	atStation(t, func(t *testing.T, s *station) {
		var one, other caller
		s.offer(&one, false, "tickets/a", "mail/b", "unknown/c")
		s.offer(&other, false, "mail/d", "tickets/e")
		s.expectSent(t)
		s.round()
		s.expectSent(t, "tickets a e", "mail b d")
		s.round()
		s.expectSent(t, "mail 2")
		one.expect(t, "1=a 2=b 3=FORBIDDEN")
		other.expect(t, "1=d 2=e")
	})
}

func TestCallsThatWouldNotWaitAtTheirLeaderDoNotWaitForTheRound(t *testing.T) {
	atStation(t, func(t *testing.T, s *station) {
		var forwarded, ordered, refused, large caller
		s.offer(&forwarded, false, "far/a")
		s.expectSent(t, "far a")
		if forwarded.expect(t, "1=a"); forwarded.told != 1 {
			t.Errorf("the caller was told of the leader %d times", forwarded.told)
		}
		s.offer(&ordered, true, "tickets/b")
		s.expectSent(t, "tickets b")
		s.offer(&refused, false, "unknown/c")
		refused.expect(t, "1=FORBIDDEN")
		s.offer(&large, false, slices.Repeat([]string{"tickets/d"}, fewCalls+1)...)
		s.expectSent(t, "tickets"+strings.Repeat(" d", fewCalls+1))
		for range callsPerBatch / fewCalls {
			s.offer(&large, false, slices.Repeat([]string{"tickets/e"}, fewCalls)...)
		}
		s.expectSent(t, "tickets"+strings.Repeat(" e", callsPerBatch))
		for range relay.CallersPerCourier {
			s.offer(new(caller), false, "tickets/f")
		}
		s.expectSent(t, "tickets"+strings.Repeat(" f", relay.CallersPerCourier))
	})
}

func TestASettlementWaitsForTheRoundUnlessARevokeWaitsForPermits(t *testing.T) {
	atStation(t, func(t *testing.T, s *station) {
		var c caller
		s.offer(&c, false, "mail/z")
		s.round()
		s.offer(&c, false, "settle/a", "mail/b")
		s.expectSent(t, "mail z")
		s.awaited.Note(s.routes.Partitions("mail")[0].ID, true)
		s.expectSent(t, "mail a now", "mail 1 now")
		s.offer(&c, false, "settle/c")
		s.expectSent(t, "mail c now")
		s.round()
		s.expectSent(t, "mail b", "mail 1 now")
		c.expect(t, "1=a 1=c 1=z 2=b")
	})
}

// A convoy asks only once what the service's settings allow.
func TestNoCallJoinsAConvoyThatBeganUnderOtherSettings(t *testing.T) {
	atStation(t, func(t *testing.T, s *station) {
		var c caller
		s.offer(&c, false, "mail/a")
		s.unleased.Store(true)
		s.offer(&c, false, "mail/b")
		s.expectSent(t, "mail a")
		s.round()
		s.expectSent(t, "mail b!", "mail 1")
		s.round()
	})
}

func TestAnEmbeddedEffectsReceiptIsWholeOnlyIfItsCallerAsks(t *testing.T) {
	// Before version 8 the guard settles in full, and the answer takes another way.
	for _, version := range []topology.Version{topology.SeventhVersion, topology.EighthVersion} {
		atStation(t, func(t *testing.T, s *station) {
			var c caller
			s.routes.Proto.ClusterVersion = uint32(version)
			s.offer(&c, false, "mail/a", "mail/whole")
			for range 2 {
				s.round()
				time.Sleep(50 * time.Millisecond)
			}
			c.expect(t, "1=a 2=whole(whole,mail,root/1/1,e3b0)")
		})
	}
}
