package intake

import (
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/token"
)

// rig is a door's backend, which answers only when it is told to, and every call's caller.
type rig struct {
	door *Door
	pool *connlimit.Pool
	held []Ticket
	// overloaded counts those answers.
	overloaded int
}

func newRig() *rig {
	r := &rig{pool: connlimit.New(connlimit.Limits{Connections: 64, KnownBytes: 4 << 30, AnonymousBytes: 4 << 30})}
	r.door = NewDoor(r)
	return r
}

func (r *rig) Take(batch *Batch) {
	for _, call := range batch.Calls {
		r.held = append(r.held, call.Ticket)
	}
}

func (r *rig) Answer(_ framing.Op, _ uint64, encoded []byte) {
	var answer apiv1.SinkAnswer
	if proto.Unmarshal(encoded, &answer) == nil && answer.Error.GetReason() == string(reason.Overloaded) {
		r.overloaded++
	}
}

func (*rig) Leader(framing.Op, uint32, uint64) {}
func (*rig) Flush()                            {}
func (*rig) Gone() bool                        { return false }

func (r *rig) connect() *connlimit.Conn {
	socket, _ := net.Pipe()
	return r.pool.Add(socket)
}

// large makes a call weigh about a thousand.
var large = make([]byte, 1<<20)

// offer returns how many of n large commits or settlements the door lets in.
func (r *rig) offer(conn *connlimit.Conn, op framing.Op, root string, n int) int {
	var request proto.Message = &apiv1.SettleRequest{Result: large}
	if op == framing.Commit {
		keyring := &token.Keyring{Masters: map[uint16][]byte{0: make([]byte, 32)}}
		text := keyring.Mint(ident.Carrier{Birth: ident.NewRoot(root, 1)}, nil)
		request = &apiv1.CommitRequest{Token: text, Payload: large}
	}
	call, before := Call{Ticket{Caller: r, Op: op}, must.Get(proto.Marshal(request))}, r.overloaded
	r.door.Take(&Batch{Conn: conn, Calls: slices.Repeat([]Call{call}, n)})
	return n - (r.overloaded - before)
}

// answerAll accepts every call, or refuses it with the error.
func (r *rig) answerAll(err error) {
	var answers Answers
	for i := range r.held {
		if err == nil {
			answers.Give(&r.held[i], nil)
		} else {
			answers.Refuse(&r.held[i], err)
		}
	}
	answers.Flush()
	r.held = nil
}

func (r *rig) proven() *connlimit.Conn {
	conn := r.connect()
	r.offer(conn, framing.Commit, "first", 1)
	r.answerAll(nil)
	return conn
}

func TestRunawayRootsLeaveRoomAndNoSettlementIsRefused(t *testing.T) {
	r := newRig()
	conn := r.proven()
	first := r.offer(conn, framing.Commit, "runaway", 1000)
	if first < 100 || first > rootsWeight/2>>10 {
		t.Errorf("one root has %d MiB under way", first)
	}
	other := r.connect()
	other.Identify(connlimit.Caller{Name: "runaway"})
	if n := r.offer(other, framing.Commit, "runaway", 1); n != 0 {
		t.Error("another connection gave the root another share")
	}
	for _, root := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
		r.offer(conn, framing.Commit, root, 1000)
	}
	if r.offer(conn, framing.Commit, "calm", 1) != 1 || r.offer(conn, framing.Settle, "", 1000) != 1000 {
		t.Error("a calm root or a settlement was refused")
	}
	r.answerAll(nil)
	if held := r.pool.Usage().KnownBytes; held != 0 || r.offer(conn, framing.Commit, "runaway", 1000) != first {
		t.Errorf("answers did not give all back, and %d bytes still count", held)
	}
}

func TestForgedTokensDoNotUseTheShareOfTheRootThatTheyName(t *testing.T) {
	r := newRig()
	honest, stranger, turncoat := r.proven(), r.connect(), r.proven()
	r.offer(turncoat, framing.Commit, "victim", 50)
	r.offer(stranger, framing.Commit, "victim", 1)
	r.answerAll(reason.Unauthenticated.Errorf("forged"))
	for _, conn := range []*connlimit.Conn{stranger, turncoat} {
		r.offer(conn, framing.Commit, "victim", 1000)
		if r.offer(conn, framing.Settle, "", 1) != 0 {
			t.Error("a settlement without a good credential is not bounded")
		}
	}
	if n := r.offer(honest, framing.Commit, "victim", 100); n != 100 {
		t.Errorf("only %d calls of the root itself got in", n)
	}
}

func TestACrowdedProcessTakesOnlyCalmRootsAndSettlements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		conn := r.proven()
		for range manyBatches + 1 {
			r.door.Take(&Batch{Conn: conn, Calls: []Call{{Ticket: Ticket{Caller: r, Op: framing.Settle}}}})
		}
		// On the simulated clock nothing waits for a processor, as in an election.
		r.offer(conn, framing.Commit, "busy", 1)
		time.Sleep(time.Second)
		if r.offer(conn, framing.Commit, "busy", 2) != 2 {
			t.Error("calls that merely wait made the door refuse others")
		}
		r.door.crowding.until.Store(int64(time.Minute))
		if r.offer(conn, framing.Commit, "busy", 1) != 0 || r.offer(conn, framing.Commit, "calm", 2) != 1 ||
			r.offer(conn, framing.Settle, "", 2) != 2 {
			t.Error("the crowded door chose the wrong calls")
		}
		r.answerAll(nil)
		if r.offer(conn, framing.Commit, "busy", 2) != 2 {
			t.Error("the door refuses with few calls under way")
		}
	})
}
