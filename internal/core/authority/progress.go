package authority

import (
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// progressBytes is the most that a command of evidence holds, unless that is one leaf.
const progressBytes = 256 << 10

// progress packs what the leader has gathered into commands. It splits even one
// root's evidence, whose open permits may be more than an entry can hold.
type progress struct {
	*pb.Progress
	revoker *revoker
	// window is the one that its commands wait in, or nil.
	window *window
	size   int
	// waiting has the revokes whose state waits for this command.
	waiting []*revoke
}

func (r *revoker) newProgress(w *window) *progress {
	return &progress{Progress: &pb.Progress{}, revoker: r, window: w}
}

// hasRoom reports that evidence which is added now would not wait for other evidence.
func (p *progress) hasRoom() bool { return p.window.hasRoom(p.size) }

// finish adds evidence that is expected to become final.
func (p *progress) finish(v *revoke, next revokeState) {
	p.revoker.timeEvidence(v)
	packed := v.pack()
	if len(packed) == 0 || len(packed) > progressBytes {
		p.addAll(v)
	} else {
		p.add(v, func(*pb.PartitionLeaf) bool { return false })
		p.makeRoom(v, len(packed))
		p.Packed = append(p.Packed, &pb.PackedLeaves{Root: []byte(v.root), Leaves: packed})
	}
	p.waiting = append(p.waiting, v)
	p.revoker.become(v, next)
}

// acknowledge adds only what the acknowledgement rests on, besides confirmations.
func (p *progress) acknowledge(v *revoke, next revokeState) {
	p.add(v, func(leaf *pb.PartitionLeaf) bool { return !v.confirmedAt(leaf.Partition) })
	p.Drained, p.waiting = append(p.Drained, []byte(v.root)), append(p.waiting, v)
	p.revoker.become(v, next)
}

// markSlow gives up the early way, so that no later leader is in doubt about the revoke.
func (p *progress) markSlow(v *revoke) {
	p.revoker.become(v, draining)
	p.Slow = append(p.Slow, []byte(v.root))
}

func (p *progress) addAll(v *revoke) { p.add(v, func(*pb.PartitionLeaf) bool { return true }) }

// add takes the root's releases and some of its leaves, and submits the commands that this fills.
func (p *progress) add(v *revoke, wanted func(*pb.PartitionLeaf) bool) {
	key := []byte(v.root)
	p.Roots, p.size = append(p.Roots, key), p.size+len(key)
	for _, leaf := range v.Leaves {
		if wanted(leaf) {
			p.makeRoom(v, proto.Size(leaf))
			p.Leaves = append(p.Leaves, leaf)
		}
	}
	for _, release := range v.Releases {
		p.makeRoom(v, len(key)+len(release.Carrier)+len(release.HeldBy))
		p.Releases = append(p.Releases, &pb.RootRelease{Root: key, Release: release})
	}
}

// makeRoom counts a part of a root's evidence, in a new command if this one is full.
func (p *progress) makeRoom(v *revoke, size int) {
	if p.size+size > progressBytes {
		p.submit(nil)
		p.Roots = [][]byte{[]byte(v.root)}
	}
	p.size += size
}

// submit ends the command, unless it is empty. then, which may be nil, runs once it and those before it are applied.
func (p *progress) submit(then func()) {
	if len(p.Roots)+len(p.Applied)+len(p.Slow) == 0 {
		return
	}
	sent, r := *p, p.revoker
	if r.archivist.Suspicion() != nil {
		panic("authority: a shard that may be on old disks is about to commit the progress of a revoke")
	}
	*p = *r.newProgress(p.window)
	sent.KeyId, sent.CertificateFormat = r.config.SigningKeyID, certificateFormatAt(r.leader.Version())
	entry := &pb.ShardEntry{Command: &pb.ShardEntry_Progress{Progress: sent.Progress}}
	sent.window.admit(sent.size, func(leave func()) {
		r.submitNow(entry, len(sent.Roots), func(result) {
			leave()
			sent.applied()
			if then != nil {
				then()
			}
		})
	})
}

func (p *progress) applied() {
	r := p.revoker
	for _, key := range p.Roots {
		root := ident.Root(key)
		if v := r.revokes[root]; v != nil && r.root(root).Final {
			r.end(v)
		}
	}
	for _, v := range p.waiting {
		if v.state != final {
			r.applied(v)
		}
	}
	r.answerWoken()
}
