package incident

import (
	"context"
	"path/filepath"
	"slices"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/test/must"
)

func TestARefusedUnseenRevokeLeavesTheEarlierSet(t *testing.T) {
	dir := t.TempDir()
	earlier := record{Version: recordVersion, Cluster: "c", Finished: true, Epochs: []Ref{{"run", 1}}}
	p := &Plan{
		request: Request{Dir: dir}, path: filepath.Join(dir, recordPrefix+"run"+recordSuffix),
		record:      record{Version: recordVersion, Cluster: "c", Unseen: &unseen{"run", "id"}},
		provisional: true, displaced: &earlier,
	}
	must.Do(t, p.Confirm())
	must.Do(t, p.Refused())
	list, err := ConfirmedIn(dir, "c")
	must.Do(t, err)
	if list.incomplete != nil || len(list.entries) != 1 {
		t.Fatalf("the directory has %v, and lacks %v", list.entries, list.incomplete)
	}
}

func TestOnlyArgumentsWithAnEpochAreSentToASilentShard(t *testing.T) {
	lookup := func(_ context.Context, e *apiv1.RootEpoch) (*apiv1.Revocation, error) {
		if e.Root == "waits" {
			return nil, errSilent
		}
		return &apiv1.Revocation{Root: e.Root, Epoch: 1, State: "live"}, nil
	}
	for epoch, want := range map[uint32][]Ref{0: nil, 1: {{"waits", 1}}} {
		list := Named([]string{"waits", "answers"}, epoch)
		_, err := list.Resolve(t.Context(), lookup)
		must.Do(t, err)
		if got := list.silentArguments(); !slices.Equal(got, want) {
			t.Errorf("with the epoch %d it sends %v, want %v", epoch, got, want)
		}
	}
}
