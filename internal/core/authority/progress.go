package authority

import (
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// progressBytes is the most that an entry of evidence holds, unless that is one leaf.
const progressBytes = 1 << 20

// progress packs what the leader has gathered into entries. It splits even one
// root's evidence, whose open permits may be more than an entry can hold.
type progress struct {
	*pb.Progress
	role *role
	size int
}

func (r *role) newProgress() *progress { return &progress{Progress: &pb.Progress{}, role: r} }

// add takes all that has been gathered for the root, and proposes the entries that this fills.
func (p *progress) add(v *revoke) {
	v.uncommitted = false
	key := []byte(v.root)
	p.Roots = append(p.Roots, key)
	makeRoom := func(size int) {
		if p.size+size > progressBytes {
			p.propose(nil)
			p.Roots = [][]byte{key}
		}
		p.size += size
	}
	makeRoom(len(key))
	for _, leaf := range v.Leaves {
		makeRoom(proto.Size(leaf))
		p.Leaves = append(p.Leaves, leaf)
	}
	for _, release := range v.Releases {
		makeRoom(len(key) + len(release.Carrier) + len(release.HeldBy))
		p.Releases = append(p.Releases, &pb.RootRelease{Root: key, Release: release})
	}
}

// propose ends the entry. then, which may be nil, runs once it and those before it are applied.
func (p *progress) propose(then func()) {
	r := p.role
	p.KeyId, p.CertificateFormat = r.config.SigningKeyID, certificateFormat
	r.propose(&pb.ShardEntry{Command: &pb.ShardEntry_Progress{Progress: p.Progress}}, func(result any) {
		for _, root := range result.([]ident.Root) {
			delete(r.revokes, root)
			r.wake(root)
			r.watchlist.add(root, r.leader.Now())
		}
		if then != nil {
			then()
		}
	})
	p.Progress, p.size = &pb.Progress{}, 0
}
