package archive

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	pointSignedAs = "rootfence restore point v1\x00"
	// PointsFolder sorts before the groups' folders. So a tool that copies a live archive in the order of the names
	// copies each point before its parts, and the newest point of the copy is whole.
	PointsFolder  = "_points"
	maxPointBytes = 16 << 20

	// MaxLoss is the most history that a restore lacks, while the store keeps up.
	MaxLoss = 10 * time.Second
)

// Points is the restore points of one generation.
type Points struct {
	Store      Store
	Generation uint32
	// Exact believes no key but the pinned ones. A key that was removed from them looks like one that is newer.
	Exact bool
	// Last, unless it is 0, hides the later points from Newest and Find.
	Last uint64
}

// UnlistedAdvice is for what a key has signed that the pinned ones lead to, and that Exact does not believe.
const UnlistedAdvice = "give --trust the cluster's newest trust.json, or add --follow-keys if no key was removed " +
	"from this one"

func (ps Points) series() string { return GenerationFolder(ps.Generation) + "/" + PointsFolder }

// Name returns that of a point's object.
func (ps Points) Name(number uint64) string { return numberedName(ps.series(), number) }

// Newest returns the highest number that a point has, or 0.
func (ps Points) Newest() (uint64, error) {
	newest, err := newestIn(ps.Store, ps.series())
	if ps.Last != 0 {
		newest = min(newest, ps.Last)
	}
	return newest, err
}

// Point is a restore point whose signature has been checked.
type Point struct {
	*pb.RestorePoint
	Layout *topology.Map
	// Keys has those that it was checked against, and all that they lead to.
	Keys  *certificate.Trust
	Store Store
	// Unlisted has the ids of the keys that it lists, and that Points.Exact has kept out of Keys.
	Unlisted []string
	// Listed is Keys with those.
	Listed *certificate.Trust
	// keyID is that of the key which has signed it.
	keyID string
}

// Open reads a point, which must be signed by a key that the pinned ones lead to.
// Without any, it believes the point's own.
func (ps Points) Open(number uint64, pinned *certificate.Trust) (*Point, error) {
	name := ps.Name(number)
	data, err := ps.Store.Get(name, 0, maxPointBytes)
	if err != nil {
		return nil, err
	}
	signed, p := &pb.SignedPoint{}, &Point{RestorePoint: &pb.RestorePoint{}, Store: ps.Store}
	if proto.Unmarshal(data, signed) != nil || proto.Unmarshal(signed.Point, p.RestorePoint) != nil {
		return nil, damaged(name, "it is malformed")
	}
	listed, err := certificate.ParseTrust(p.Trust)
	if err != nil || p.Number != number || p.Map.GetGeneration() != ps.Generation || p.Map.ClusterId != listed.Cluster {
		return nil, damaged(name, "it is not this restore point")
	}
	believed, exact := listed, ps.Exact && pinned != nil
	if pinned != nil {
		if believed = pinned.Of(listed.Cluster); believed == nil {
			return nil, unverified(name,
				fmt.Sprintf("the trust file has no keys of its cluster, %.40q", listed.Cluster))
		}
	}
	followed := follow(believed, p.KeyChanges)
	if !isSigned(followed.Keys, certificate.Authority, signed.KeyId, pointSignedAs, signed.Point, signed.Signature) {
		return nil, unverified(name, "no key that the trust file has, or leads to, has signed it")
	}
	if exact && !hasKey(believed, certificate.Authority, signed.KeyId) {
		return nil, unverified(name, fmt.Sprintf("the trust file lacks the key %.80q, which has signed it; %s",
			signed.KeyId, UnlistedAdvice))
	}
	if err := store.Decode(signed.Point, &pb.RestorePoint{}); err != nil {
		return nil, fmt.Errorf("%s is from a newer program: %w", name, err)
	}
	p.Keys = WithKeys(followed, listed.Keys...)
	// A file of this generation has all the keys of the earlier ones, but for those that were removed.
	p.Keys.Earlier = believed.Earlier
	p.Listed, p.keyID = p.Keys, signed.KeyId
	if exact {
		for _, key := range p.Keys.Keys[len(believed.Keys):] {
			p.Unlisted = append(p.Unlisted, key.ID)
		}
		p.Keys = believed
	}
	p.Layout, err = topology.New(p.Map)
	return p, err
}

// write signs and creates a point, and returns it as a restore would read it.
func (ps Points) write(p *pb.RestorePoint, signer certificate.Signer, trust *certificate.Trust) (*Point, error) {
	encoded := store.Encode(p)
	signed := store.Encode(&pb.SignedPoint{
		Point: encoded, KeyId: signer.KeyID,
		Signature: ed25519.Sign(signer.Key, append([]byte(pointSignedAs), encoded...)),
	})
	// A deposed leader must not put an older point in the place of its successor's.
	if err := ps.Store.Create(ps.Name(p.Number), signed); err != nil {
		return nil, err
	}
	return ps.Open(p.Number, trust)
}

// Position returns a group's, or nil. The point may be nil.
func (p *Point) Position(group topology.GroupID) *pb.GroupPosition {
	if p == nil {
		return nil
	}
	at := slices.IndexFunc(p.Positions, func(g *pb.GroupPosition) bool { return g.Group == uint32(group) })
	if at < 0 {
		return nil
	}
	return p.Positions[at]
}

// KnownUntilMs returns the time before which the point has all that the cluster did.
func (p *Point) KnownUntilMs() int64 {
	known := p.TimeMs
	for _, position := range p.Positions {
		known = min(known, position.KnownUntilMs)
	}
	return known
}

func (p *Point) isStale(position *pb.GroupPosition) bool {
	return position.Behind && p.TimeMs-position.KnownUntilMs > MaxLoss.Milliseconds()
}

// Restored returns what the next generation's map says of the rows that the point lacks.
func (p *Point) Restored() *apiv1.Restored {
	r := &apiv1.Restored{Generation: p.Map.Generation}
	for _, position := range p.Positions {
		r.LastGroup = max(r.LastGroup, position.Group)
		if position.Behind && p.Layout.Group(topology.GroupID(position.Group)).Kind == topology.KindSink {
			r.Gaps = append(r.Gaps, &apiv1.Gap{
				Group: position.Group, AfterMs: max(position.KnownUntilMs, 1), Stale: p.isStale(position),
			})
		}
	}
	return r
}

func (p *Point) folder(g *topology.Group) Folder {
	return Folder{Store: p.Store, Generation: p.Map.Generation, Group: g.Name}
}

// Past returns what a group of the next generation begins from, which is nil if the point has no such group.
func (p *Point) Past(group topology.GroupID, restoredMs int64) *Past {
	if p.Position(group) == nil {
		return nil
	}
	loss := &pb.Loss{Cluster: p.Map.ClusterId, Generation: p.Map.Generation, KnownUntilMs: p.KnownUntilMs()}
	pastOf := func(g *topology.Group) Past {
		at := p.Position(g.ID)
		return Past{
			Folder: p.folder(g), First: at.Last.GetRestoreFrom(), Last: at.Last.GetNumber(), Digest: at.Digest,
			Behind: at.Behind, Loss: loss, RestoredMs: restoredMs, Trust: p.Keys, Signer: SignerOf(g),
		}
	}
	g := p.Layout.Group(group)
	past := pastOf(g)
	for _, hook := range p.KeptWebhooks() {
		past.Webhooks = append(past.Webhooks, hook.Id)
	}
	for _, shard := range p.Layout.Shards {
		if g.Kind == topology.KindAuthority && shard != g {
			past.Peers = append(past.Peers, pastOf(shard))
		}
	}
	return &past
}

// KeptWebhooks returns those that the next generation begins with. They have no URL, so their events wait until an
// operator has set one. A point of an earlier release has no ids, and its batches no events.
func (p *Point) KeptWebhooks() (kept []*apiv1.Webhook) {
	for _, hook := range p.Webhooks {
		if hook.Id != 0 {
			kept = append(kept, &apiv1.Webhook{Name: hook.Name, Id: hook.Id})
		}
	}
	return kept
}

// HasOlderRows looks for the batches from before a group's last sweep that have rows of live roots.
// A restore needs them only for those roots' exports.
func (p *Point) HasOlderRows(g *topology.Group) error {
	last := p.Position(g.ID).GetLast()
	if last.GetWholeFrom() == 0 {
		return nil
	}
	return p.folder(g).HasBatches(last.WholeFrom, last.RestoreFrom-1)
}

// ErrNoPoint says that a generation has no restore point at all.
var ErrNoPoint = errors.New("it has no restore point")

// NotWholeError says that a generation's newest restore point cannot be used.
type NotWholeError struct {
	Number uint64
	Cause  error
}

func (e *NotWholeError) Error() string {
	return fmt.Sprintf("its newest restore point, number %d, is not whole: %v", e.Number, e.Cause)
}

// maxUnusable bounds the points in a row that Find passes over without being able to read them.
const maxUnusable = 256

// Find returns the newest point, once check has accepted it. With older, a point that is not whole is passed over.
// An error of the store ends the search, since it says nothing about the point.
func (ps Points) Find(pinned *certificate.Trust, older bool, check func(*Point) error) (*Point, error) {
	newest, err := ps.Newest()
	if err != nil {
		return nil, err
	}
	first := ErrNoPoint
	var lost []*BatchError
	for number, unusable := newest, 0; number > 0 && unusable < maxUnusable; number-- {
		p, err := ps.Open(number, pinned)
		if unusable++; err == nil {
			if unusable = 0; slices.ContainsFunc(lost, p.needs) {
				continue
			}
			err = check(p)
		}
		if !IsLoss(err) {
			return p, err
		}
		if batch, ok := errors.AsType[*BatchError](err); ok {
			lost = append(lost, batch)
		}
		if number == newest {
			first = &NotWholeError{number, err}
		}
		if !older {
			break
		}
	}
	return nil, first
}

func (p *Point) needs(batch *BatchError) bool {
	return slices.ContainsFunc(p.Layout.Groups, func(g *topology.Group) bool {
		last := p.Position(g.ID).GetLast()
		return g.Name == batch.Group && last.GetRestoreFrom() <= batch.Number && batch.Number <= last.GetNumber()
	})
}
