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
	last       reason.Reason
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
	r.last = reason.Reason(answer.Error.GetReason())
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
	call, before := Call{Ticket: Ticket{Caller: r, Op: op}, Request: must.Get(proto.Marshal(request))}, r.overloaded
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
		r.door.crowding.mu.Lock()
		r.door.crowding.until = time.Now().Add(time.Minute)
		r.door.crowding.mu.Unlock()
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

func TestACallCannotShowTheDoorOneTokenAndTheDecoderAnother(t *testing.T) {
	// The generated decoder reads each of these as a later field 1, where protobuf allows none.
	for _, hidden := range []string{
		"\x8a\x80\x80\x80\x80\x01\x03own",
		"\x0a\x83\x80\x80\x80\x80\x80\x80\x80\x80\x02own",
	} {
		r, request := newRig(), []byte("\x0a\x06victim"+hidden)
		var decoded apiv1.CommitRequest
		if err := decoded.UnmarshalVTUnsafe(request); err != nil || decoded.Token != "own" {
			t.Fatalf("the decoder reads the token %q (%v)", decoded.Token, err)
		}
		call := Call{Ticket: Ticket{Caller: r, Op: framing.Commit}, Request: request}
		r.door.Take(&Batch{Conn: r.proven(), Calls: []Call{call}})
		if len(r.held) != 0 || r.last != reason.Invalid {
			t.Errorf("%q reached the backend, or got %q", request, r.last)
		}
	}
}

func TestForgedCallsOnAnEdgesConnectionKeepOutNoSettlement(t *testing.T) {
	r := newRig()
	edge := r.proven()
	r.offer(edge, framing.Commit, "forged", 50)
	r.answerAll(reason.Unauthenticated.Errorf("forged"))
	settlement := Call{Ticket: Ticket{Caller: r, Op: framing.Settle}}
	r.door.Take(&Batch{Conn: edge, Calls: slices.Repeat([]Call{settlement}, connectionsWeight)})
	before := r.overloaded
	r.door.Take(&Batch{Conn: edge, KeyIsValid: true, Calls: []Call{settlement}})
	if before == 0 || r.overloaded != before {
		t.Errorf("%d calls without a key were refused, and %d with one", before, r.overloaded-before)
	}
}

func TestALongKeyWeighsOnItsCalls(t *testing.T) {
	r := newRig()
	call := Call{Ticket: Ticket{Caller: r, Op: framing.Settle}}
	r.door.Take(&Batch{Conn: r.connect(), Key: string(large[:16<<10]), Calls: []Call{call}})
	if held := r.pool.Usage().AnonymousBytes; held < 16<<10 {
		t.Errorf("only %d bytes count", held)
	}
}

// stall makes the next probe wait that long for a processor, while a call of a busy root arrives.
// It reports whether a call of that root gets in afterwards.
func (r *rig) stall(conn *connlimit.Conn, wait time.Duration) bool {
	commit := func() {
		r.door.Take(&Batch{Conn: conn, Calls: []Call{{Ticket: Ticket{Caller: r, Op: framing.Commit}}}})
	}
	commit()
	before := r.overloaded
	r.door.crowding.began = r.door.crowding.began.Add(-wait)
	commit()
	time.Sleep(probeInterval)
	synctest.Wait()
	commit()
	return r.overloaded == before
}

func TestOnlyALastingWantOfProcessorsIsACrowd(t *testing.T) {
	const ms = time.Millisecond
	waits := func(n int, each ...time.Duration) []time.Duration { return slices.Repeat(each, n) }
	for name, c := range map[string]struct {
		waits   []time.Duration
		crowded bool
	}{
		"a pause":         {slices.Concat(waits(1, time.Minute), waits(3, 30*ms)), false},
		"collections":     {slices.Repeat(slices.Concat(waits(10, 25*ms), waits(200, 0)), 5), false},
		"a busy machine":  {slices.Repeat(append(waits(9, 0), 40*ms), 100), false},
		"an overload":     {waits(50, 30*ms, 0), true},
		"a deep overload": {waits(5, 300*ms), true},
	} {
		check := func(t *testing.T) {
			r := newRig()
			conn := r.proven()
			// These wait for an election, or for a slow upstream.
			for range 2 * manyBatches {
				r.door.Take(&Batch{Conn: conn, Calls: []Call{{Ticket: Ticket{Caller: r, Op: framing.Settle}}}})
			}
			crowded := false
			for _, wait := range c.waits {
				crowded = !r.stall(conn, wait) || crowded
			}
			if crowded != c.crowded {
				t.Errorf("%s: crowded is %v", name, crowded)
			}
			if time.Sleep(time.Second); r.stall(conn, 20*ms) == c.crowded {
				t.Errorf("%s: a second later, after one short wait, crowded is %v", name, !c.crowded)
			}
			if time.Sleep(time.Minute); !r.stall(conn, 20*ms) {
				t.Errorf("%s: a minute later, one short wait made the door refuse", name)
			}
		}
		t.Run(name, func(t *testing.T) { synctest.Test(t, check) })
	}
}

func TestAVeryLongQueueNeedsOnlyOneLateProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		conn := r.proven()
		for range tooManyBatches {
			r.door.Take(&Batch{Conn: conn, Calls: []Call{{Ticket: Ticket{Caller: r, Op: framing.Settle}}}})
		}
		if !r.stall(conn, 0) || r.stall(conn, 10*time.Millisecond) {
			t.Error("the door refused with processors to spare, or took more without them")
		}
	})
}
