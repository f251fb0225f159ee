package generations

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/objectstore"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Only the nodes know what a lost archive had. So a loss is accepted twice: once to give them an empty place, and
// again when their restore points show what that lacks. A check then takes those objects, and no others, for given up.

const givenUpAdvice = "A loss of the archive was accepted. If that is all that it lacks, run " +
	"`rootfence archive set --accept-loss` again."

// givenUp is accepted-loss.json. It has only Kept until the second time.
type givenUp struct {
	Cluster string `json:"cluster,omitempty"`
	// Objects has the names of packs, and of the folders or the last points of earlier generations.
	Objects   []string `json:"objects,omitempty"`
	KeyID     string   `json:"keyId,omitempty"`
	Signature []byte   `json:"signature,omitempty"`
	// Kept has the packs that a backup had at the first time. It needs no signature, since it gives nothing up.
	Kept []string `json:"kept,omitempty"`
}

func (g *givenUp) message() []byte { return fmt.Appendf(nil, "%q %q", g.Cluster, g.Objects) }

// readGivenUp returns the newest record, which has all of the earlier ones, or nil if no loss was accepted.
// There is an empty one beside the error for one that is damaged.
func readGivenUp(store archive.Store, generation uint32, trust *certificate.Trust) (*givenUp, error) {
	name, text, err := archive.NewestGivenUp(store, generation)
	if errors.Is(err, archive.ErrMissing) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	g := &givenUp{}
	err = json.Unmarshal(text, g)
	keys := trust.Of(g.Cluster)
	if err != nil || g.Objects != nil && (keys == nil || !archive.HasGivenUp(keys, g.KeyID, g.message(), g.Signature)) {
		return &givenUp{}, fmt.Errorf("%s: %w, or the trust file lacks its key", name, archive.ErrDamaged)
	}
	return g, nil
}

// acceptLoss writes the first record, unless the store has one.
func (f folder) acceptLoss(plan *config.Plan) error {
	if accepted, err := readGivenUp(f.store, f.generation, plan.Trust()); accepted != nil {
		return nil
	} else if err != nil {
		return err
	}
	kept, err := f.packsSoFar(plan)
	if err != nil {
		return fmt.Errorf("the archive cannot be read: %w", err)
	}
	return f.writeGivenUp(&givenUp{Kept: kept})
}

// packsSoFar lists the packs of the plan's groups, in this generation and the earlier ones.
func (f folder) packsSoFar(plan *config.Plan) ([]string, error) {
	layout, err := topology.New(plan.Map)
	if err != nil {
		return nil, err
	}
	packs := make([][]string, len(layout.Groups)*int(f.generation))
	var looks errgroup.Group
	looks.SetLimit(copiesAtOnce)
	for i := range packs {
		generation, g := uint32(i/len(layout.Groups))+1, layout.Groups[i%len(layout.Groups)]
		looks.Go(func() (err error) {
			packs[i], err = folder{f.store, generation}.group(g.Name).Packs()
			return err
		})
	}
	err = looks.Wait()
	return slices.Concat(packs...), err
}

func (f folder) writeGivenUp(g *givenUp) error {
	text, err := json.Marshal(g)
	if err != nil {
		return err
	}
	return archive.PutChecked(f.store, archive.GivenUpName(f.generation), append(text, '\n'))
}

// GiveUp records what a cluster's archive lacks, if its loss has been accepted. It returns how many objects that is.
// It is 0, and nothing is recorded, while the archive shows no loss. A backup shows none until the nodes write to it.
func GiveUp(ctx context.Context, plan *config.Plan) (int, error) {
	store, err := objectstore.Open(ctx, plan.Description.Archive.Location)
	if err != nil {
		return 0, err
	}
	f := folder{store, plan.Map.Generation}
	if accepted, err := readGivenUp(store, f.generation, plan.Trust()); accepted == nil {
		return 0, err
	}
	if p, err := f.newestPoint(); err != nil || p == nil || f.checkMove(p) != nil {
		return 0, err
	}
	c := newChecker(ctx, store, plan.Trust(), false)
	c.readStreams(f.generation)
	lost, err := c.lost()
	if err := errors.Join(err, ctx.Err()); err != nil || len(lost) == 0 {
		return 0, err
	}
	signers, active := (&config.Keys{Signing: plan.Secrets.Signing}).Signers(certificate.Authority)
	g := &givenUp{Cluster: plan.Map.ClusterId, Objects: slices.Sorted(maps.Keys(lost)), KeyID: active}
	g.Signature = archive.SignGivenUp(signers[active], g.message())
	return len(lost), f.writeGivenUp(g)
}

// lost returns the errors of the earlier generations and the packs that the store lacks, by their names.
func (c *checker) lost() (map[string]error, error) {
	lost, err := c.items.missingPacks(c.store)
	maps.Copy(lost, c.lostGenerations)
	return lost, err
}

// passOverGivenUp keeps the check from the objects that were given up. One that has been put back is checked.
func (c *checker) passOverGivenUp(generation uint32) {
	accepted, err := readGivenUp(c.store, generation, c.trust)
	if c.note(err); accepted != nil {
		lost, err := c.lost()
		c.note(err)
		for _, name := range accepted.Objects {
			if lost[name] != nil {
				c.givenUp[name] = true
			}
		}
		if c.report.GivenUp = len(c.givenUp); accepted.KeyID == "" && len(lost) > 0 {
			c.report.Advice = givenUpAdvice
		}
	}
	for name, err := range c.lostGenerations {
		if !c.givenUp[name] {
			c.note(err)
		}
	}
}
