package generations

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/objectstore"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

// place is where a cluster with the node 1 has its archive.
type place struct {
	folder
	t   *testing.T
	dir string
}

func newPlace(t *testing.T) place {
	dir := t.TempDir()
	p := place{folder{must.Get(objectstore.Open(t.Context(), dir)), 1}, t, dir}
	must.Do(t, p.claim(&Record{Version: recordVersion, Cluster: mapWith(t, 1).Proto.ClusterId}))
	return p
}

func (p place) after(old place) *config.Archive {
	return &config.Archive{Location: p.dir, MovedFrom: old.dir}
}

func (p place) addPoint(timeMs int64, positions ...*pb.GroupPosition) {
	m, key := mapWith(p.t, 1).Proto, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	m.Generation = p.generation
	trust := &certificate.Trust{Version: certificate.TrustVersion, Cluster: m.ClusterId, Keys: []certificate.TrustedKey{
		{ID: "1", Signer: certificate.Authority, PublicKey: ed25519.PublicKey(key[ed25519.SeedSize:])},
	}}
	number := must.Get(p.points().Newest()) + 1
	listed := must.Get(json.Marshal(trust))
	point := store.Encode(&pb.RestorePoint{Number: number, TimeMs: timeMs, Map: m, Trust: listed, Positions: positions})
	signature := ed25519.Sign(key, append([]byte("rootfence restore point v1\x00"), point...))
	signed := store.Encode(&pb.SignedPoint{Point: point, KeyId: "1", Signature: signature})
	must.Do(p.t, p.store.Put(p.points().Name(number), signed))
	must.Get(p.points().Open(number, nil))
}

func (p place) names(want, when string) {
	p.t.Helper()
	if got, err := p.movedTo(); got != want || err != nil {
		p.t.Fatalf("%s, the place names %q, and should name %q: %v", when, got, want, err)
	}
}

func TestOnlyAFinishedMoveWithLaterHistoryIsNoted(t *testing.T) {
	from, to := newPlace(t), newPlace(t)
	try := func(when string, old place, wantDone bool, want string) {
		t.Helper()
		if done, err := to.leave(old.folder, to.after(from)); done != wantDone || err != nil {
			t.Fatalf("%s, done is %t: %v", when, done, err)
		}
		old.names(want, when)
	}
	m := move{From: from.dir, Nodes: []topology.NodeID{1}, number: 1}
	must.Do(t, to.writeJSON(moveFile(1), m))
	from.addPoint(10)
	try("with no point at the new place", from, false, "")
	to.addPoint(20)
	try("before the node has arrived", from, false, "")
	must.Do(t, to.writeJSON(m.arrivalFile(1), arrival{Point: 1}))
	to.addPoint(30)
	try("before the groups have answered", from, false, "")
	to.addPoint(40)
	try("for the same place under another name", to, true, "")
	try("with no archive at the old place", place{folder{from.store, 2}, t, from.dir}, true, "")
	try("after the move", from, true, to.dir)

	from.addPoint(5)
	from.names("", "once it is used again, by any clock")
	from.addPoint(50)
	try("for a node that is late for a move back", from, true, "")
	to.addPoint(60)
	try("after the next move", from, true, to.dir)
}

// leaves has a node try once, and checks whether it is done and what the old place then names.
func (p place) leaves(old place, wantDone bool, want, when string) {
	p.t.Helper()
	if done, err := p.leave(old.folder, p.after(old)); done != wantDone || err != nil {
		p.t.Fatalf("%s, done is %t: %v", when, done, err)
	}
	old.names(want, when)
}

func TestABackupAtTheOldPlaceGetsNoNote(t *testing.T) {
	from, to := newPlace(t), newPlace(t)
	must.Do(t, from.writeJSON(moveFile(1), move{From: to.dir}))
	must.Do(t, to.writeJSON(moveFile(1), move{From: from.dir}))
	from.addPoint(10)
	to.addPoint(20)
	to.addPoint(30)
	to.leaves(from, true, to.dir, "with the record of another move")

	must.Do(t, os.RemoveAll(from.dir))
	must.Do(t, os.CopyFS(from.dir, os.DirFS(to.dir)))
	to.addPoint(40)
	to.leaves(from, true, "", "with a backup")
}

func TestAnotherClustersArchiveAtTheOldPlaceGetsNoNote(t *testing.T) {
	dir, to := t.TempDir(), newPlace(t)
	from := place{folder{must.Get(objectstore.Open(t.Context(), dir)), 1}, t, dir}
	must.Do(t, from.claim(&Record{Version: recordVersion, Cluster: "another"}))
	to.addPoint(20)
	to.leaves(from, true, "", "with another cluster's claim")
}

func TestAMoveIsNotNotedWhileAGroupHasNoLaterHistory(t *testing.T) {
	from, to := newPlace(t), newPlace(t)
	from.addPoint(10)
	to.addPoint(20, &pb.GroupPosition{Group: 1, KnownUntilMs: 10})
	to.leaves(from, false, "", "with only a later point")
	to.addPoint(30, &pb.GroupPosition{Group: 1, KnownUntilMs: 11})
	to.leaves(from, true, to.dir, "with later history")
}

func TestANoteCountsOnlyForItsOwnPointAndAnotherPlace(t *testing.T) {
	from, to, copied := newPlace(t), newPlace(t), newPlace(t)
	from.addPoint(10)
	to.addPoint(20)
	to.leaves(from, true, to.dir, "after the move")
	if _, err := from.checkNotLeft(Restore{Location: from.dir}); err == nil {
		t.Error("the old place is not refused")
	}
	if left, err := from.checkNotLeft(Restore{Location: to.dir}); left != "" || err != nil {
		t.Errorf("copied to the place that its note names, it has left for %q: %v", left, err)
	}

	var note departure
	must.Do(t, from.readJSON(departureFile, &note))
	must.Do(t, copied.writeJSON(departureFile, note))
	copied.addPoint(15)
	copied.names("", "with another point of the same number")
}

// onLog runs a function for each line of a log.
type onLog func()

func (do onLog) Write(line []byte) (int, error) {
	do()
	return len(line), nil
}

// Neither place has the record of this move, as after an earlier release's. The old one has that of the move before.
func TestANodeNotesAMoveAtTheOldPlaceOnceItCan(t *testing.T) {
	from, to := newPlace(t), newPlace(t)
	must.Do(t, from.writeJSON(moveFile(1), move{From: "the first place"}))
	from.addPoint(10)
	to.addPoint(20)
	obstacle := filepath.Join(from.dir, from.name(departureFile))
	must.Do(t, os.MkdirAll(obstacle, 0o700))
	mend := onLog(func() { must.Do(t, syscall.Rmdir(obstacle)) })
	ctx, cancel := context.WithTimeout(t.Context(), 5*moveRetry)
	defer cancel()
	node := &config.Node{Settings: config.Settings{Archive: &config.Archive{Location: to.dir, MovedFrom: from.dir}}}
	(&Keeper{node: node, folder: to.folder}).leaveOldPlace(ctx, slog.New(slog.NewTextHandler(mend, nil)))
	from.names(to.dir, "after a failure")
	if ctx.Err() != nil {
		t.Fatal("the node went on trying after it had written the note")
	}
}
