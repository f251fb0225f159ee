package gate_test

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// slowSink answers no admission until it is closed.
type slowSink struct {
	guard.Sink
	closed chan struct{}
}

func (s slowSink) Admit(context.Context, *apiv1.AdmitRequest) (*apiv1.AdmitResponse, error) {
	<-s.closed
	return nil, reason.Revoked
}

func TestAbandonedCallsAreBoundedByTheirSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls = 100
		sink, payload := slowSink{closed: make(chan struct{})}, make([]byte, 1<<20)
		g := gate.New(guard.New(sink, nil), 0)
		keyring := token.Keyring{Masters: map[uint16][]byte{0: []byte("master")}}
		gone, hangUp := context.WithCancel(t.Context())
		hangUp()
		for _, root := range []string{"a", "b", "c", "d", "e", "f", "newcomer"} {
			text := keyring.Mint(ident.Carrier{Birth: ident.NewRoot(root, 1), Ordinal: 1}, []string{"tools"})
			refused := make(chan error, calls)
			for range calls {
				go func() {
					_, err := g.Do(gone, guard.Effect{Token: text, Key: "k", Payload: payload}, nil)
					refused <- err
				}()
			}
			synctest.Wait()
			if held := calls - len(refused); held < 1 || held > 16 || reason.Of(<-refused) != reason.Overloaded {
				t.Errorf("root %s has %d calls of 1 MiB under way", root, held)
			}
		}
		close(sink.closed)
		g.Close()
	})
}

func TestAKeyThatIsRepeatedOnOneLineIsRefused(t *testing.T) {
	for value, want := range map[string]string{
		"k1, k1": "", "k,k, k": "", "a,b, a,b": "", "a,b": "a,b", `"1,1"`: "1,1",
	} {
		if got, err := gate.Key(http.Header{gate.KeyHeader: {value}}); got != want || (err == nil) != (want != "") {
			t.Errorf("%s gave %q, %v", value, got, err)
		}
	}
}
