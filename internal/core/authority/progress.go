package authority

import (
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

const (
	// progressBytes is the most that a command of evidence holds, unless that is one leaf.
	progressBytes = 512 << 10
	// maxEvidenceBytes bounds the evidence that a cut can find ahead of it, but for the last root's.
	maxEvidenceBytes = 512 << 10
)

// progress packs what the leader has gathered into commands. It splits even one
// root's evidence, whose open permits may be more than an entry can hold.
type progress struct {
	*pb.Progress
	role *role
	size int
	// finishing and acknowledging have the revokes whose last part is in this command.
	finishing, acknowledging []*revoke
}

func (r *role) newProgress() *progress { return &progress{Progress: &pb.Progress{}, role: r} }

// finish adds evidence that is expected to become final.
func (p *progress) finish(v *revoke) {
	p.addAll(v)
	v.finishing, p.finishing = evidenceSubmitted, append(p.finishing, v)
}

// acknowledge adds only what the acknowledgement rests on, besides confirmations.
func (p *progress) acknowledge(v *revoke) {
	p.add(v, func(leaf *pb.PartitionLeaf) bool { return !v.confirmedAt(leaf.Partition) })
	p.Drained = append(p.Drained, []byte(v.root))
	v.acknowledging, p.acknowledging = true, append(p.acknowledging, v)
}

// markSlow is only for a revoke that nobody has acknowledged early.
func (p *progress) markSlow(v *revoke) {
	v.early = false
	p.Slow = append(p.Slow, []byte(v.root))
}

// trimFeeds lets the replicas forget the items that have been delivered.
func (p *progress) trimFeeds() {
	p.Applied = map[uint32]uint64{}
	for _, l := range p.role.linkOrder {
		if l.applied > l.feed.offset {
			p.Applied[l.partition] = l.applied
		}
	}
}

func (p *progress) addAll(v *revoke) {
	v.uncommitted = false
	p.add(v, func(*pb.PartitionLeaf) bool { return true })
}

// add takes the root's releases and some of its leaves, and submits the commands that this fills.
func (p *progress) add(v *revoke, wanted func(*pb.PartitionLeaf) bool) {
	key := []byte(v.root)
	makeRoom := func(size int) {
		if p.size+size > progressBytes {
			p.submit(nil)
			p.Roots = [][]byte{key}
		}
		p.size += size
	}
	p.Roots, p.size = append(p.Roots, key), p.size+len(key)
	for _, leaf := range v.Leaves {
		if wanted(leaf) {
			makeRoom(proto.Size(leaf))
			p.Leaves = append(p.Leaves, leaf)
		}
	}
	for _, release := range v.Releases {
		makeRoom(len(key) + len(release.Carrier) + len(release.HeldBy))
		p.Releases = append(p.Releases, &pb.RootRelease{Root: key, Release: release})
	}
}

// submit ends the command, unless it is empty. then, which may be nil, runs once it and those before it are applied.
func (p *progress) submit(then func()) {
	if len(p.Roots)+len(p.Applied)+len(p.Slow) == 0 {
		return
	}
	sent, r := *p, p.role
	*p = *r.newProgress()
	sent.KeyId, sent.CertificateFormat = r.config.SigningKeyID, certificateFormat
	r.evidenceBytes += sent.size
	entry := &pb.ShardEntry{Command: &pb.ShardEntry_Progress{Progress: sent.Progress}}
	r.submitNow(entry, len(sent.Roots), func(result) {
		r.evidenceBytes -= sent.size
		sent.applied()
		if then != nil {
			then()
		}
	})
}

// applied takes up again each revoke that lacked a release after all, since its holder was cut at the last moment.
func (p *progress) applied() {
	r := p.role
	for _, key := range p.Roots {
		root := ident.Root(key)
		if v := r.revokes[root]; v != nil && r.root(root).Final {
			r.end(v)
		}
	}
	for _, v := range p.acknowledging {
		v.acknowledging = r.root(v.root).Acknowledged
		if v.acknowledging {
			r.announce(v)
		} else {
			r.touch(v)
		}
	}
	for _, v := range p.finishing {
		if r.revokes[v.root] == v {
			v.finishing = gathering
			r.touch(v)
		}
	}
}
