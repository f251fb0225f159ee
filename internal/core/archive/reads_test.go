package archive

import (
	"testing"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/reason"
)

type clock struct {
	replica.Leader
	now replica.Instant
}

func (c *clock) Now() replica.Instant { return c.now }

func TestOneWhoAsksAgainGetsWhatASlowStoreHasRead(t *testing.T) {
	var jobs []func()
	leader := &clock{}
	w := &Worker{host: Host{Leader: leader}}
	w.config = &Config{Go: func(job func()) { jobs = append(jobs, job) }}
	var item []byte
	var err error
	ask := func() {
		w.Fetch("key", func(Folder) ([]byte, error) { return []byte("rows"), nil },
			func(got []byte, e error) { item, err = got, e })
	}
	for range 3 {
		ask()
		leader.now += readPatience
		if w.expireReads(leader.now); reason.Of(err) != reason.Unavailable {
			t.Fatalf("a call that has waited too long gets %q, %v", item, err)
		}
	}
	jobs[0]()
	w.finishJobs()
	if ask(); string(item) != "rows" || err != nil || len(jobs) != 1 {
		t.Errorf("got %q, %v from %d reads", item, err, len(jobs))
	}
}
