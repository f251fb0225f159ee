package sink_test

import (
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/reason"
)

func TestNoNewRowHasASecretInItsKey(t *testing.T) {
	w := coretest.NewWorld(t)
	pay, mail := w.Carrier(w.Root("p", 0, "pay"), "c", "pay"), w.Carrier(w.Root("m", 0, "mail"), "c", "mail")
	random := strings.Repeat("aB3", 20)
	rests := map[string]string{"rft1_": random[:28] + ".pay~" + random[:22], "rfk_": strings.Repeat("a3", 32)}
	for prefix, rest := range rests {
		key := "order:" + prefix + rest
		w.Want(w.Do(coretest.Commit(pay, key)).Err(), reason.Forbidden)
		w.Want(w.Do(coretest.Admit(mail, key, "h")).Err(), reason.Forbidden)
		w.Want(w.Do(coretest.GiveUp(mail, key, "h")).Err(), reason.Forbidden)
		w.Expect(coretest.Commit(pay, prefix+"name"), sink.Recorded)
		w.Expect(coretest.Commit(pay, prefix+random), sink.Recorded)
	}
}
