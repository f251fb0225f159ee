// Package generations looks after an archive as a whole: whose it is, restoring from it, and checking it.
//
// An archive belongs to one cluster and its successors, each of which is a generation with a folder of its own:
//
//	generation-N/generation.json   whose the folder is and, after a restore, what it began from
//	generation-N/_points/          the restore points: see package archive
//	generation-N/_moves/           the moves to this place and away from it: see move.go and departure.go
//	generation-N/GROUP/            one group's stream and packs: see package archive
//	copy.json                      which archive a restore has copied here, if any: see copy.go
//
// Only an operator's command claims a folder. A node writes nowhere else, so one whose directory is not
// mounted archives nothing, and keeps everything.
package generations

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/server/config"
)

const (
	recordVersion = 1
	recordFile    = "generation.json"
	maxFileBytes  = 16 << 20
)

// Record is generation.json.
type Record struct {
	Version int    `json:"version"`
	Cluster string `json:"cluster"`
	// From is absent in the first generation.
	From *Origin `json:"from,omitzero"`
}

// Origin says what a restored generation began from. Its groups do not go by it, since it is not signed.
type Origin struct {
	Generation uint32 `json:"generation"`
	Cluster    string `json:"cluster"`
	Point      uint64 `json:"point,omitzero"`
	// KnownUntilMs is the time before which the archive has all that the cluster did.
	KnownUntilMs int64 `json:"knownUntilMs"`
	RestoredMs   int64 `json:"restoredMs"`
	// Batches is from version 3, and has the first and the last batch that were read, by group.
	Batches map[string][2]uint64 `json:"batches,omitempty"`
}

// folder is one generation's.
type folder struct {
	store      archive.Store
	generation uint32
}

func (f folder) name(parts ...string) string {
	return archive.GenerationFolder(f.generation) + "/" + strings.Join(parts, "/")
}

func (f folder) group(name string) archive.Folder {
	return archive.Folder{Store: f.store, Generation: f.generation, Group: name}
}

func (f folder) readJSON(name string, into any) error {
	text, err := f.store.Get(f.name(name), 0, maxFileBytes)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, into); err != nil {
		return fmt.Errorf("%s: %w: %w", f.name(name), archive.ErrDamaged, err)
	}
	return nil
}

// claim fails with ErrExists if another cluster has the folder.
func (f folder) claim(r *Record) error { return f.writeRecord(r, f.store.Create) }

func (f folder) writeRecord(r *Record, write func(name string, data []byte) error) error {
	text, err := json.Marshal(r, json.Deterministic(true), jsontext.WithIndent("  "))
	if err != nil {
		return err
	}
	return write(f.name(recordFile), append(text, '\n'))
}

func (f folder) record() (*Record, error) {
	r := &Record{}
	if err := f.readJSON(recordFile, r); err != nil {
		return nil, err
	}
	if r.Version != recordVersion || r.Cluster == "" {
		return nil, fmt.Errorf("%s: %w, or is for a newer program", f.name(recordFile), archive.ErrDamaged)
	}
	return r, nil
}

// newestPoint returns the last that can be read, by its own keys. It is nil if there is none.
func (f folder) newestPoint() (*archive.Point, error) {
	p, err := f.points().Find(nil, true, func(*archive.Point) error { return nil })
	if _, notWhole := errors.AsType[*archive.NotWholeError](err); notWhole || errors.Is(err, archive.ErrNoPoint) {
		return nil, nil
	}
	return p, err
}

// recordByPoint is record for a file that may be lost or damaged. It has no checksum, so where it differs from the
// newest restore point, which is signed, that is right. What the point says is then returned beside the error.
// The trust may be nil.
func (f folder) recordByPoint(trust *certificate.Trust) (*Record, error) {
	r, loss := f.record()
	if loss != nil && !archive.IsLoss(loss) || r != nil && trust.Of(r.Cluster) != nil {
		return r, loss
	}
	p, err := f.newestPoint()
	if err != nil {
		return nil, err
	} else if p == nil || r != nil && r.Cluster == p.Map.ClusterId {
		return r, loss
	}
	signed := &Record{Version: recordVersion, Cluster: p.Map.ClusterId}
	if n := len(p.Map.Restored); n > 0 && p.Keys.Earlier != nil {
		signed.From = &Origin{Generation: p.Map.Restored[n-1].Generation, Cluster: p.Keys.Earlier.Cluster}
	}
	return signed, cmp.Or(loss, fmt.Errorf("%s: %w", f.name(recordFile), archive.ErrDamaged))
}

const reclaimAdvice = "`rootfence archive set` writes it again"

var errNoArchive = errors.New("there is no archive there; give the directory or URL that holds generation-1")

func newestGeneration(store archive.Store) (uint32, error) { return newestBeside(store, nil) }

// newestBeside passes over the folders that only an interrupted restore has claimed. Its plan may be nil.
func newestBeside(store archive.Store, interrupted *config.Plan) (newest uint32, err error) {
	names, err := store.List("")
	if err != nil {
		return 0, fmt.Errorf("the archive cannot be read: %w", err)
	}
	for _, name := range names {
		var generation uint32
		if _, err := fmt.Sscanf(name, "generation-%d", &generation); err != nil || generation < newest {
			continue
		}
		// A claim that failed may have left an empty folder.
		inside, err := store.List(archive.GenerationFolder(generation))
		isOwn := false
		if err == nil && interrupted != nil && slices.Equal(inside, []string{recordFile}) {
			isOwn, err = folder{store, generation}.belongsTo(interrupted)
		}
		if err != nil {
			return 0, fmt.Errorf("the archive cannot be read: %w", err)
		} else if len(inside) > 0 && !isOwn {
			newest = generation
		}
	}
	if newest == 0 {
		return 0, errNoArchive
	}
	return newest, nil
}

func (f folder) belongsTo(plan *config.Plan) (bool, error) {
	r, err := f.record()
	return err == nil && r.Cluster == plan.Map.ClusterId, unlessLoss(err)
}

// Claim gives a cluster its folder in the archive. From is nil unless the cluster is being restored. In that
// case, the nodes of the generation before that reach the store will stop. Claiming again changes nothing.
func Claim(store archive.Store, plan *config.Plan, from *Origin) error {
	f, cluster := folder{store, plan.Map.Generation}, plan.Map.ClusterId
	r, err := f.record()
	if errors.Is(err, archive.ErrMissing) {
		err = f.claim(&Record{Version: recordVersion, Cluster: cluster, From: from})
		if err != nil && !errors.Is(err, archive.ErrExists) {
			return fmt.Errorf("the archive cannot be written: %w", err)
		}
		r, err = f.record()
	}
	switch {
	case err != nil:
		return fmt.Errorf("the archive cannot be read: %w", err)
	case r.Cluster == cluster && from != nil:
		return f.claimSkipped(cluster, from.RestoredMs)
	case r.Cluster == cluster:
		return nil
	case from != nil:
		return fmt.Errorf("another restore has just taken the archive over, as the cluster %s; use that one", r.Cluster)
	}
	return errTaken(r)
}

func errTaken(r *Record) error {
	return fmt.Errorf("the archive belongs to the cluster %s; choose another directory or prefix, "+
		"or use --restore-from to take that cluster's place", r.Cluster)
}
