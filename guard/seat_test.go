package guard_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/token"
)

// keeper ends each act at once, and keeps it.
type keeper struct {
	guard.Upstream
	acts  []*guard.Act
	seen  []string
	acted []*guard.Seat
}

func (k *keeper) Start(_ context.Context, acts []*guard.Act) {
	for _, a := range acts {
		k.acts, k.seen = append(k.acts, a), append(k.seen, a.Key+string(a.Payload))
		a.End(guard.Result{}, nil)
	}
}

func (k *keeper) Settle(s *guard.Seat)    { k.acted = append(k.acted, s) }
func (*keeper) Permit(*guard.Seat) string { return "" }

type forgetter struct{ *keeper }

func (forgetter) KeepsNoAttempt() {}

func TestOnlyAForgetfulUpstreamsMemoryIsUsedAgain(t *testing.T) {
	for _, forgets := range []bool{false, true} {
		k := &keeper{}
		var upstream guard.Upstream = k
		if forgets {
			upstream = forgetter{k}
		}
		g := newGuard(&fakeSink{})
		p := guard.NewPipeline(g, upstream)
		for n := range 50 {
			var c guard.Convoy
			var burst guard.Burst
			c.Begin(t.Context(), p, k, nil)
			seat := must.Get(p.Seat(&token.Token{}, "token", "key", fmt.Append(nil, 50-n)))
			c.Add(seat)
			c.Start()
			seat.Permitted(uint64(n+1), "id", nil, &burst)
			burst.Flush()
			guard.Retire(k.acted)
			k.acted = nil
		}
		spoiled := 0
		for n, a := range k.acts {
			if want := fmt.Sprint("key", 50-n); k.seen[n] != want {
				t.Fatalf("act %d began with %q", n, k.seen[n])
			} else if a.Key+string(a.Payload) != want {
				spoiled++
			}
		}
		if len(k.acts) != 50 || (spoiled > 0) != forgets {
			t.Errorf("forgetful is %t, and %d of %d acts have changed", forgets, spoiled, len(k.acts))
		}
		must.Do(t, g.Close(t.Context()))
	}
}

// echo answers each act with its payload, which it does not read afterwards.
type echo struct {
	guard.Upstream
	acted chan *guard.Seat
}

func (echo) Act(_ context.Context, _ guard.Attempt, payload []byte) (guard.Result, error) {
	return guard.Result{Body: payload}, nil
}

func (echo) KeepsNoAttempt()           {}
func (e echo) Settle(s *guard.Seat)    { e.acted <- s }
func (echo) Permit(*guard.Seat) string { return "" }

// A node encodes a receipt after its seat has retired, and perhaps been taken by another caller.
func TestAResultThatIsAPartOfItsPayloadOutlastsItsSeat(t *testing.T) {
	e, g := echo{acted: make(chan *guard.Seat)}, newGuard(&fakeSink{})
	p := guard.NewPipeline(g, e)
	var results [][]byte
	for n := range 50 {
		var c guard.Convoy
		var burst guard.Burst
		c.Begin(t.Context(), p, e, nil)
		seat := must.Get(p.Seat(&token.Token{}, "token", "key", fmt.Append(nil, 100+n)))
		c.Add(seat)
		c.Start()
		seat.Permitted(uint64(n+1), "id", nil, &burst)
		burst.Flush()
		results = append(results, (<-e.acted).Result().Body)
		guard.Retire([]*guard.Seat{seat})
	}
	for n, result := range results {
		if string(result) != fmt.Sprint(100+n) {
			t.Fatalf("the effect with the payload %d is answered with %s", 100+n, result)
		}
	}
	must.Do(t, g.Close(t.Context()))
}
