package generations

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/server/objectstore"
	"github.com/rootfence/rootfence/internal/wire/pb"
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

// moveTo does what `archive set` does at both places, once the operator has copied the archive.
func (p place) moveTo(to place) {
	p.t.Helper()
	must.Do(p.t, to.depart(p.t.Context(), mapWith(p.t, 1).Proto.ClusterId, p.dir, to.dir, false))
}

// copyTo copies as the usual tools do: it replaces files, and deletes none.
func (p place) copyTo(to place) place {
	must.Do(p.t, exec.Command("cp", "-r", p.dir+"/.", to.dir).Run())
	return to
}

func (p place) backup() place { return p.copyTo(newPlace(p.t)) }

// sealed adds a point at which the shard has that many batches.
func (p place) sealed(batches uint64, timeMs int64) {
	p.addPoint(timeMs, &pb.GroupPosition{Group: 2, Last: &pb.BatchInfo{Number: batches}})
}

// chooses requires that a restore from these places takes the wanted one, or is refused with the text.
func chooses(t *testing.T, when, want string, older bool, places ...place) {
	t.Helper()
	var candidates []*candidate
	for _, p := range places {
		c := &candidate{location: p.dir}
		if c.failure = c.look(p.store, nil); c.failure == nil {
			c.source = &Source{Point: c.newest}
		}
		candidates = append(candidates, c)
	}
	source, err := choose(candidates, older)
	if err == nil && source.Location != want || err != nil && (!strings.Contains(err.Error(), want) || want[0] == '/') {
		t.Errorf("%s, the restore should give %q, and got %+v with the error %v", when, want, source, err)
	}
}

const needsBoth = "add --also-from"

func TestARestoreComparesBothPlacesOfAMove(t *testing.T) {
	from := newPlace(t)
	from.sealed(1, 10)
	to := from.backup()
	from.moveTo(to)
	from.sealed(2, 20)
	chooses(t, "with the old place alone", needsBoth, false, from)
	chooses(t, "with its backup alone", needsBoth, false, from.backup())
	chooses(t, "with the loss accepted", from.dir, true, from)
	chooses(t, "before any node has moved", from.dir, false, to, from)

	to.sealed(3, 5)
	chooses(t, "after the move, by any clock", to.dir, false, from, to)
	chooses(t, "with the new place alone", to.dir, false, to)
	backup := to.backup()
	chooses(t, "with a backup of the new place", backup.dir, false, from, backup)
	chooses(t, "with an earlier copy of the old place", needsBoth, false, from, from.backup())

	gone := newPlace(t)
	must.Do(t, os.RemoveAll(gone.dir))
	chooses(t, "with a place that is not mounted", "may have later history", false, to, gone)
	chooses(t, "with its loss accepted", to.dir, true, to, gone)
}

func TestANoteEndsWhereverItsMoveDoes(t *testing.T) {
	a := newPlace(t)
	a.sealed(1, 10)
	b, c := a.backup(), a.backup()
	a.moveTo(b)
	a.copyTo(b)
	backup := b.backup()
	chooses(t, "when the copy has brought the note along", backup.dir, false, backup)

	a.moveTo(c)
	c.sealed(2, 20)
	chooses(t, "after a move that no node began", c.dir, false, a, c)

	c.moveTo(a)
	a.sealed(3, 30)
	chooses(t, "after a move back", a.dir, false, a)
	chooses(t, "at the place between", needsBoth, false, c)
	chooses(t, "once that place has a backup", c.dir, false, a.copyTo(c))

	a.moveTo(b)
	must.Do(t, a.welcome())
	chooses(t, "after a move that was taken back", a.dir, false, a)

	a.moveTo(a)
	backup = a.backup()
	chooses(t, "after the store got a second name", backup.dir, false, backup)
}

func TestADamagedNoteStillCounts(t *testing.T) {
	from := newPlace(t)
	from.sealed(1, 10)
	to := from.backup()
	from.moveTo(to)
	to.sealed(2, 20)
	must.Do(t, os.Truncate(must.Get(filepath.Glob(from.dir + "/*/_moves/to-*"))[0], 3))
	chooses(t, "alone", needsBoth, false, from)
	chooses(t, "with the new place", to.dir, false, from, to)
}

func TestAMoveNeedsItsNoteOrAnAcceptedLoss(t *testing.T) {
	to, unmounted, foreign := newPlace(t), t.TempDir(), t.TempDir()
	cluster := mapWith(t, 1).Proto.ClusterId
	if err := to.depart(t.Context(), cluster, unmounted, to.dir, false); err == nil {
		t.Error("the move began without a note")
	}
	must.Do(t, to.depart(t.Context(), cluster, unmounted, to.dir, true))
	other := folder{must.Get(objectstore.Open(t.Context(), foreign)), 1}
	must.Do(t, other.claim(&Record{Version: recordVersion, Cluster: "another"}))
	must.Do(t, to.depart(t.Context(), cluster, foreign, to.dir, false))
	for _, dir := range []string{unmounted, foreign} {
		if notes := must.Get(filepath.Glob(dir + "/*/_moves")); len(notes) > 0 {
			t.Errorf("a place without this archive got %v", notes)
		}
	}
}

func TestTheNoteOfVersionFiveHoldsForItsOwnPoint(t *testing.T) {
	from, to := newPlace(t), newPlace(t)
	from.sealed(1, 10)
	to.sealed(2, 20)
	note := fmt.Appendf(nil, `{"to":%q,"last":{"number":1,"timeMs":10}}`, to.dir)
	must.Do(t, from.store.Put(from.name(lateNoteFile), note))
	chooses(t, "alone", needsBoth, false, from)
	chooses(t, "with the new place", to.dir, false, from, to)
	from.sealed(3, 30)
	chooses(t, "once the place is used again", from.dir, false, from)
}
