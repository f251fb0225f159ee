package authority

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/shardarchive"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// objects is an archive.Store in memory.
type objects map[string][]byte

func (o objects) Put(name string, data []byte) error {
	o[name] = data
	return nil
}

func (o objects) Create(name string, data []byte) error {
	if old, exists := o[name]; exists && !slices.Equal(old, data) {
		return archive.ErrExists
	}
	return o.Put(name, data)
}

func (o objects) Get(name string, offset, length int64) ([]byte, error) {
	data, found := o[name]
	if !found {
		return nil, archive.ErrMissing
	}
	return data[offset:min(offset+length, int64(len(data)))], nil
}

func (o objects) List(folder string) ([]string, error) {
	names := map[string]bool{}
	for name := range o {
		if rest, inside := strings.CutPrefix(name, folder+"/"); inside {
			names[strings.Split(rest, "/")[0]] = true
		}
	}
	return slices.Sorted(maps.Keys(names)), nil
}

// archivingRig is a rig whose shards can be given an archive, and restored from it.
type archivingRig struct {
	*rig
	config *archive.Config
	// webhooks has the ids that a restore keeps.
	webhooks []uint64
}

func newArchivingRig(t *testing.T) archivingRig {
	signer := certificate.Signer{KeyID: "key", Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	g := archivingRig{rig: newRig(t), config: &archive.Config{
		Store: objects{}, After: time.Hour, Signers: map[string]certificate.Signer{certificate.Authority: signer},
		Trust: &certificate.Trust{Keys: []certificate.TrustedKey{signer.Trusted(certificate.Authority)}},
		Go:    func(job func()) { job() }, Stop: func(err error) { t.Fatal(err) },
	}}
	g.layout.Proto.Generation = 1
	for _, s := range g.shards {
		s.machine.config.SigningKeyID = signer.KeyID
	}
	return g
}

func (g archivingRig) beginArchiving() {
	g.lead()
	g.pass(5 * time.Second)
}

// lead gives each shard a new leader, which has the archive.
func (g archivingRig) lead() {
	for _, s := range g.shards {
		s.machine.config.Archive = g.config
		s.role = s.machine.Lead(s)
	}
}

// pass lets the shards work, and checkpoint, for a while.
func (g archivingRig) pass(d time.Duration) {
	for until := g.now + d; g.now < until; g.now += 50 * time.Millisecond {
		_, err := g.ask(g.nameIn("any", 0), &pb.GetGauges{})
		g.want(err, "")
		for _, s := range g.shards {
			g.want(archive.Save(s, s.machine.Checkpoint()), "")
		}
	}
}

func (g archivingRig) past(s *shard) *archive.Past {
	past := &archive.Past{
		Folder: archive.Folder{Store: g.config.Store, Generation: 1, Group: s.spec.Name},
		Trust:  g.config.Trust, Signer: certificate.Authority, Webhooks: g.webhooks,
	}
	last, err := past.Newest(past.Trust, past.Signer)
	if err != nil || last.GetRestoreFrom() == 0 {
		g.t.Fatalf("%s cannot be restored from %v: %v", s.spec.Name, last, err)
	}
	past.First, past.Last, past.Loss = last.RestoreFrom, last.Number, &pb.Loss{KnownUntilMs: last.KnownUntilMs}
	return past
}

// restore returns the next generation of the root's shard, and until when that is said to know its history.
func (g archivingRig) restore(root ident.Root) (m *machine, knownUntilMs int64) {
	s := g.shardOf(root)
	db, err := store.NewMemory().Open("state")
	g.want(err, "")
	past := g.past(s)
	for _, other := range g.shards {
		if other != s {
			past.Peers = append(past.Peers, *g.past(other))
		}
	}
	g.want(Restore(db, g.layout, s.spec, past, "next"), "")
	return openMachine(Config{}, s.spec, db), past.Loss.KnownUntilMs
}

// certify returns a root whose certificate could be served from that time on.
func (g archivingRig) certify(name string) (root ident.Root, servedMs int64) {
	root = g.root(issuer, name, 0)
	g.want(g.cut(root), "")
	g.pass(200 * time.Millisecond)
	if !g.shardOf(root).machine.root(root).Final {
		g.t.Fatalf("%s is not final", root)
	}
	return root, g.shardOf(root).WallTime().UnixMilli()
}

func (g archivingRig) storeRevision(root ident.Root, number uint32, amendments ...*pb.PartitionAmendments) {
	revision := &pb.Revision{Signature: make([]byte, ed25519.SignatureSize), Amendments: amendments}
	_, err := g.ask(root, &pb.StoreRevisions{
		Revisions: []*pb.RootRevision{{Root: []byte(root), Number: number, Revision: revision}},
	})
	g.want(err, "")
}

// A certificate is served before its signature is stored, and that is before it is in a pack.
func TestARestoreHasEveryCertificateFromBeforeItsKnownTime(t *testing.T) {
	for _, when := range []string{"before the archive", "with the archive"} {
		t.Run(when, func(t *testing.T) {
			g := newArchivingRig(t)
			if when == "with the archive" {
				g.beginArchiving()
			}
			first, _ := g.certify("signed")
			g.storeRevision(first, 0)
			root, servedMs := g.certify("unsigned")
			if when == "before the archive" {
				g.beginArchiving()
			}
			var knownUntilMs int64
			for step := range 80 {
				if step == 40 {
					g.storeRevision(root, 0)
				}
				g.pass(250 * time.Millisecond)
				var restored *machine
				restored, knownUntilMs = g.restore(root)
				if knownUntilMs > servedMs && !restored.root(root).IsTombstone() {
					t.Fatalf("history is known for %d ms after a certificate that is lost", knownUntilMs-servedMs)
				}
			}
			if behindMs := g.shardOf(root).WallTime().UnixMilli() - knownUntilMs; behindMs > 7000 {
				t.Errorf("the archive has every certificate, and is said to be %d ms behind", behindMs)
			}
		})
	}
}

func TestARestoredShardEnforcesEveryBlockInTheArchive(t *testing.T) {
	labels := map[string]string{"user": "ada"}
	block := func(g archivingRig, shards ...int) {
		for _, shard := range shards {
			_, err := g.ask(g.nameIn("run", shard), &pb.BlockRecord{Labels: labels, Stands: true, Revision: 1})
			g.want(err, "")
		}
	}
	for name, story := range map[string]func(archivingRig){
		"from before the archive, on shards without roots": func(g archivingRig) {
			block(g, 0, 1)
			g.beginArchiving()
			g.pass(20 * time.Second)
		},
		"that only the other shard has uploaded": func(g archivingRig) {
			g.beginArchiving()
			before := maps.Clone(g.config.Store.(objects))
			block(g, 0, 1)
			g.pass(20 * time.Second)
			maps.DeleteFunc(g.config.Store.(objects), func(name string, _ []byte) bool {
				return before[name] == nil && strings.Contains(name, g.layout.Shards[0].Name)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newArchivingRig(t)
			story(g)
			restored, _ := g.restore(g.nameIn("run", 0))
			g.want(restored.blocks.Check("run", labels, topology.HighestVersion), reason.Forbidden)
		})
	}
}

func TestALostEpochNamesTheServicesThatWereObserved(t *testing.T) {
	g := newArchivingRig(t)
	mark := func(ended bool) {
		_, err := g.ask(g.nameIn("run", 0), &pb.MarkObserved{Service: "mail", Period: 1, Ended: ended})
		g.want(err, "")
	}
	mark(false)
	g.beginArchiving()
	during := g.root(issuer, "during", 0)
	mark(true)
	after := g.root(issuer, "after", 0)
	g.pass(5 * time.Second)
	restored, _ := g.restore(during)
	if got := restored.root(during).Observed; !slices.Equal(got, mail) {
		t.Errorf("an epoch that ran in observe mode has %v", got)
	}
	if got := restored.root(after).Observed; len(got) > 0 {
		t.Errorf("an epoch that began later has %v", got)
	}
	if marks := restored.observed.Services; len(marks) > 0 {
		t.Errorf("the new generation has the marks %v", marks)
	}
}

func TestARootThatWasGivenUpWithItsArchiveSaysSo(t *testing.T) {
	g := newArchivingRig(t)
	g.config.After = time.Second
	g.beginArchiving()
	root, _ := g.certify("gone")
	g.storeRevision(root, 0)
	g.pass(5 * time.Second)
	store := g.config.Store.(objects)
	kept := maps.Clone(store)
	maps.DeleteFunc(store, func(name string, _ []byte) bool { return strings.Contains(name, "/packs/") })
	store[archive.GivenUpName(1)] = []byte("{}")
	for _, epoch := range []ident.Root{root, nextEpoch(root)} {
		err := g.authorize(issuer, epoch)
		if g.want(err, reason.Unavailable); !strings.Contains(err.Error(), "given up") {
			t.Errorf("%s gets %v", epoch, err)
		}
	}
	maps.Copy(store, kept)
	g.want(g.authorize(issuer, nextEpoch(root)), "")
}

// The root stays on the shard for an hour, or for good with an unknown outcome, and a restore has only this copy.
func TestAPackThatDecaysIsUploadedAgainWhileTheShardHasItsRoot(t *testing.T) {
	g := newArchivingRig(t)
	g.beginArchiving()
	root, _ := g.certify("run")
	g.storeRevision(root, 0)
	g.pass(5 * time.Second)
	for name, data := range g.config.Store.(objects) {
		if strings.Contains(name, "/packs/") {
			data[len(data)/2] ^= 1
		}
	}
	g.pass(30 * time.Second)
	restored, _ := g.restore(root)
	if _, err := shardarchive.ReadEpoch(g.past(g.shardOf(root)).Folder, restored.root(root).Archive); err != nil {
		t.Error(err)
	}
}
