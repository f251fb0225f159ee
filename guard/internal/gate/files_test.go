package gate_test

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"testing/synctest"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

func TestTheCallsOfAllServicesFitTheLimitOnOpenFiles(t *testing.T) {
	const files, limited = 1024, "GATE_TEST_HAS_FEW_FILES"
	if os.Getenv(limited) == "" {
		script := fmt.Sprintf(`ulimit -n %d && %s=1 exec "$0" -test.run='^%s$'`, files, limited, t.Name())
		if out, err := exec.CommandContext(t.Context(), "sh", "-c", script, os.Args[0]).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	synctest.Test(t, func(t *testing.T) {
		sink, all := slowSink{closed: make(chan struct{})}, 0
		keyring := token.Keyring{Masters: map[uint16][]byte{0: []byte("master")}}
		for service := range 6 {
			g, refused := gate.New(guard.New(sink, nil), 0), make(chan error, files)
			defer g.Close()
			for i := range files {
				carrier := ident.Carrier{Birth: ident.NewRoot(fmt.Sprint("run-", i%100), 1), Ordinal: 1}
				effect := guard.Effect{Token: keyring.Mint(carrier, []string{"tools"}), Key: fmt.Sprint(i)}
				go func() {
					_, err := g.Do(t.Context(), effect, nil)
					refused <- err
				}()
			}
			synctest.Wait()
			held := files - len(refused)
			if all += held; held == 0 || all > files/5 || reason.Of(<-refused) != reason.Overloaded {
				t.Errorf("service %d has %d calls under way, and all together have %d", service, held, all)
			}
		}
		close(sink.closed)
	})
}
