package generations

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/objectstore"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Source is what an archive offers a new generation.
type Source struct {
	config.Predecessor
	Origin   *Origin
	location string
	// Services may lack those that were added later, and addresses that had secrets.
	Services []config.ServiceDescription
}

// errNotRestorable says that a generation was lost before it had archived all that it began with.
var errNotRestorable = errors.New("it had not finished its first copy")

// FindSource reads what the newest generation that can be restored has left. It changes nothing.
func FindSource(ctx context.Context, location string) (*Source, error) {
	setting, err := config.NewArchive(location, 0)
	if err != nil {
		return nil, err
	}
	store, err := objectstore.Open(ctx, setting.Location)
	if err != nil {
		return nil, err
	}
	newest, err := newestGeneration(store)
	if err != nil {
		return nil, err
	}
	for f := (folder{store, newest}); ; {
		record, err := f.record()
		var source *Source
		if err == nil {
			source, err = f.source(record)
		}
		if errors.Is(err, errNotRestorable) && record.From != nil && record.From.Generation < f.generation {
			f.generation = record.From.Generation
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("generation %d of the archive cannot be restored: %w", f.generation, err)
		}
		source.NextGeneration, source.location = newest+1, setting.Location
		return source, nil
	}
}

func (f folder) source(record *Record) (*Source, error) {
	m, err := f.clusterMap()
	if err != nil {
		return nil, err
	}
	s := &Source{Predecessor: config.Predecessor{Map: m}}
	if s.Trust, err = f.trust(); err != nil {
		return nil, err
	}
	if err := f.readJSON(servicesFile, &s.Services); err != nil {
		return nil, err
	}
	now := time.Now().UnixMilli()
	s.Origin = &Origin{
		Generation: f.generation, Cluster: record.Cluster, RestoredMs: now, Batches: map[string][2]uint64{},
	}
	for _, g := range m.Groups {
		if g.Kind == topology.KindControl {
			continue
		}
		last, err := f.lastBatch(g, record, s.Trust)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", g.Name, err)
		}
		s.Origin.Batches[g.Name] = [2]uint64{last.GetRestoreFrom(), last.GetNumber()}
		if last != nil && (s.Origin.KnownUntilMs == 0 || last.KnownUntilMs < s.Origin.KnownUntilMs) {
			s.Origin.KnownUntilMs = last.KnownUntilMs
		}
	}
	return s, nil
}

// lastBatch returns nil for a partition that was added in the last moments.
func (f folder) lastBatch(g *topology.Group, record *Record, trust *certificate.Trust) (*pb.BatchInfo, error) {
	number, err := f.group(g.Name).NewestBatch()
	if err != nil {
		return nil, err
	}
	if number == 0 {
		if g.Kind == topology.KindAuthority || record.From.restores(g) {
			return nil, errNotRestorable
		}
		return nil, nil
	}
	batch, err := f.group(g.Name).OpenSigned(number, trust, archive.SignerOf(g))
	if err != nil {
		return nil, fmt.Errorf("%w; put a good copy back, or move it away to restore without it", err)
	}
	if batch.Info.RestoreFrom == 0 {
		return nil, errNotRestorable
	}
	return batch.Info, nil
}

func (o *Origin) restores(g *topology.Group) bool {
	if o == nil {
		return false
	}
	_, listed := o.Batches[g.Name]
	return listed
}

// Seeds returns the function that fills a group's first store from the generation before. It is nil in the first.
func Seeds(ctx context.Context, c *config.Node) (func(*topology.Group, store.DB) error, error) {
	if c.Keys.Trust == nil || c.Keys.Trust.Earlier == nil || c.Archive == nil {
		return nil, nil
	}
	objects, err := objectstore.Open(ctx, c.Archive.Location)
	if err != nil {
		return nil, err
	}
	record, err := folder{objects, c.Map.Proto.Generation}.record()
	if err != nil {
		return nil, fmt.Errorf("a restored cluster begins from its archive, which cannot be read: %w", err)
	}
	from := record.From
	if record.Cluster != c.Map.Proto.ClusterId || from == nil {
		return nil, errTaken(record)
	}
	pastOf := func(g *topology.Group) *archive.Past {
		return &archive.Past{
			Folder: folder{objects, from.Generation}.group(g.Name),
			First:  from.Batches[g.Name][0], Last: from.Batches[g.Name][1], RestoredMs: from.RestoredMs,
			Loss:  &pb.Loss{Cluster: from.Cluster, Generation: from.Generation, KnownUntilMs: from.KnownUntilMs},
			Trust: c.Keys.Trust.Earlier, Signer: archive.SignerOf(g),
		}
	}
	return func(g *topology.Group, db store.DB) error {
		if !from.restores(g) {
			return nil
		}
		past := pastOf(g)
		if g.Kind == topology.KindSink {
			return sink.Restore(db, past, c.Map.Proto.Generation)
		}
		for _, shard := range c.Map.Shards {
			if shard.Name != g.Name {
				past.Peers = append(past.Peers, *pastOf(shard))
			}
		}
		_, keyID := c.Keys.Signers(certificate.Authority)
		return authority.Restore(db, c.Map, g, past, keyID)
	}, nil
}

// Begin plans a new cluster, and returns what claims its archive, if it has one. With a source it is a restore.
// If the description has another archive, the claim first copies the source there, and leaves it as it was.
func Begin(ctx context.Context, d config.Description, source *Source) (*config.Plan, func() error, error) {
	var plan *config.Plan
	var from *Origin
	var err error
	if source == nil {
		plan, err = config.Generate(d)
	} else {
		from, d.Archive = source.Origin, cmp.Or(d.Archive, &config.Archive{Location: source.location})
		plan, err = config.Succeed(d, source.Predecessor)
	}
	claim := func() error {
		if d.Archive == nil {
			return nil
		}
		store, err := objectstore.Open(ctx, d.Archive.Location)
		if err == nil && source != nil && source.location != d.Archive.Location {
			err = copyArchive(ctx, source.location, store)
		}
		if err != nil {
			return err
		}
		return Claim(store, plan, from)
	}
	return plan, claim, err
}

// SetArchive gives a cluster an archive, or changes its settings. Once it has one, a new location must be a copy.
func SetArchive(ctx context.Context, plan *config.Plan, dir string, setting *config.Archive) error {
	store, err := objectstore.Open(ctx, setting.Location)
	if err != nil {
		return err
	}
	if plan.Description.Archive != nil {
		if _, err := (folder{store, plan.Map.Generation}).record(); err != nil {
			return fmt.Errorf("the cluster's history is in %s, and not at the new location: %w; copy all of it first",
				plan.Description.Archive.Location, err)
		}
	}
	if err := Claim(store, plan, nil); err != nil {
		return err
	}
	return plan.SetArchive(dir, setting)
}
