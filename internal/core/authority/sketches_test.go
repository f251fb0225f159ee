package authority

import (
	"fmt"
	"slices"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

func TestLateSpawnsSeldomReadAFinalRootsManifest(t *testing.T) {
	g := newRig(t)
	root := g.root(issuer, "ended", 0)
	parent := g.child(itself(root), names10000()[:2000]...)
	known := g.child(parent, "known")
	g.want(g.cut(root), "")
	g.finish(root)
	g.restart()

	ms, read := g.shardOf(root).machine.manifests, 0
	for i := range 1000 {
		_, err := g.spawn(parent, fmt.Sprint("late-", i))
		g.want(err, reason.Revoked)
		if ms.final.get(root) != nil {
			read, ms.final.recent, ms.final.older = read+1, nil, nil
		}
	}
	if read > 50 {
		t.Errorf("%d of 1,000 late spawns read the manifest", read)
	}
	if again := g.child(parent, "known"); again != known {
		t.Errorf("a repeated spawn gives %s, and the first gave %s", again, known)
	}
}

func TestASketchHasEveryEntrysScopeAndIdentity(t *testing.T) {
	root, scopes := ident.NewRoot("r", 1), []scope{1, 1, 3, 2, 2, 2, 1}
	var data []byte
	for i, s := range scopes {
		data = appendEntry(data, root, itself(root), &apiv1.CarrierSpec{Name: fmt.Sprint(i), Kind: "task"}, s)
	}
	f, ms := &manifest{}, newManifests(nil, 'm')
	f.addAll(root, data)
	ms.final.put(root, f)
	record := &pb.RootRecord{Final: true, Carriers: uint32(len(scopes))}
	var got []scope
	for ordinal := uint32(1); int(ordinal) <= len(scopes); ordinal++ {
		got = append(got, ms.scopeAt(root, record, ordinal))
		if found := ms.find(root, record, f.at(ordinal).identity); found != ordinal {
			t.Errorf("entry %d is found as %d", ordinal, found)
		}
	}
	if !slices.Equal(got, scopes) || ms.sketches.get(root) == nil {
		t.Errorf("the scopes are %v, want %v from a sketch", got, scopes)
	}
}
