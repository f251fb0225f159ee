package generations

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/objectstore"
	"github.com/rootfence/rootfence/test/must"
)

func planOf(cluster string, generation uint32) *config.Plan {
	return &config.Plan{Map: &apiv1.ClusterMap{ClusterId: cluster, Generation: generation}}
}

func TestAClaimStopsTheNodesOfAPlaceThatAnEarlierRestoreLeftOut(t *testing.T) {
	store := must.Get(objectstore.Open(t.Context(), t.TempDir()))
	keeper := &Keeper{node: ourNode(), folder: folder{store, 1}}
	must.Do(t, Claim(store, planOf("ours", 1), nil))
	must.Do(t, Claim(store, planOf("fourth", 4), &Origin{Generation: 3, Cluster: "third"}))
	if keeper.successorIn(store) == nil {
		t.Error("the first generation's nodes find no claim")
	}
}

func TestOnlyAnUnclaimedCopyOfTheSameArchiveIsFinished(t *testing.T) {
	source, other := t.TempDir(), t.TempDir()
	from, to := must.Get(objectstore.Open(t.Context(), source)), must.Get(objectstore.Open(t.Context(), t.TempDir()))
	must.Do(t, Claim(from, planOf("ours", 1), nil))
	must.Do(t, claimAt(t.Context(), other, planOf("ours", 1), nil))
	must.Do(t, copyArchive(t.Context(), source, to))

	const rest = "generation-1/rest.json"
	must.Do(t, from.Put(rest, []byte("{}")))
	must.Do(t, copyArchive(t.Context(), source, to))
	must.Get(to.Get(rest, 0, archive.MaxObject))

	if copyArchive(t.Context(), other, to) == nil {
		t.Error("two archives were mixed in a copy")
	}
	if copyArchive(t.Context(), other, from) == nil {
		t.Error("an archive that is no copy was written to")
	}
	must.Do(t, Claim(to, planOf("next", 2), &Origin{Generation: 1, Cluster: "ours"}))
	if copyArchive(t.Context(), source, to) == nil {
		t.Error("a copy that a cluster uses was taken again")
	}
}
