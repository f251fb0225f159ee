package vectors

import (
	"cmp"
	"testing"
	"time"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/reason"
)

func TestStampedKeys(t *testing.T) {
	var vectors []struct {
		Created  time.Time
		ID, Want string
	}
	load(t, "keys.json", &vectors)
	for _, v := range vectors {
		key, err := client.StampedKey(v.Created, v.ID)
		if got := cmp.Or(key, string(reason.Of(err))); got != v.Want {
			t.Errorf("%+v gives %s", v, got)
		}
		if stamp := ledger.StampOf([]byte(key)); err == nil && stamp != v.Created.UnixMilli() {
			t.Errorf("a partition reads the stamp %d from %+v", stamp, v)
		}
	}
}
