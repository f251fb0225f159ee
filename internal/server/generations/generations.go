// Package generations looks after an archive as a whole: whose it is, restoring from it, and checking it.
//
// An archive belongs to one cluster and its successors, each of which is a generation with a folder of its own:
//
//	generation-N/generation.json   whose the folder is and, after a restore, what it began from
//	generation-N/services.json     the services as they were described, without secrets
//	generation-N/maps/VERSION      the cluster map
//	generation-N/trust/REVISION    the public keys
//	generation-N/GROUP/            one group's stream and packs: see package archive
//
// Only an operator's command claims a folder. A node writes nowhere else, so one whose directory is not
// mounted archives nothing, and keeps everything.
package generations

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/base/secreturl"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	recordVersion = 1
	recordFile    = "generation.json"
	servicesFile  = "services.json"
	mapsFolder    = "maps"
	trustFolder   = "trust"
	maxFileBytes  = 16 << 20
)

// Record is generation.json.
type Record struct {
	Version int    `json:"version"`
	Cluster string `json:"cluster"`
	// From is absent in the first generation.
	From *Origin `json:"from,omitzero"`
}

// Origin fixes what a restored generation began from, so that every replica begins alike.
type Origin struct {
	Generation uint32 `json:"generation"`
	Cluster    string `json:"cluster"`
	// KnownUntilMs is the time before which the archive has all that the cluster did.
	KnownUntilMs int64 `json:"knownUntilMs"`
	RestoredMs   int64 `json:"restoredMs"`
	// Batches has the first and the last batch to read, by group.
	Batches map[string][2]uint64 `json:"batches"`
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

func (f folder) writeJSON(name string, value any) error {
	text, err := json.Marshal(value, json.Deterministic(true), jsontext.WithIndent("  "))
	if err != nil {
		return err
	}
	return archive.PutChecked(f.store, f.name(name), append(text, '\n'))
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

func numbered(kind string, number uint64) string { return fmt.Sprintf("%s/%012d.json", kind, number) }

// readNewest reads the file of a folder that has the highest number.
func (f folder) readNewest(kind string) ([]byte, error) {
	names, err := f.store.List(f.name(kind))
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Backward(names) {
		if number, err := strconv.ParseUint(strings.TrimSuffix(name, ".json"), 10, 64); err == nil {
			return f.store.Get(f.name(numbered(kind, number)), 0, maxFileBytes)
		}
	}
	return nil, fmt.Errorf("%s: %w", f.name(kind), archive.ErrMissing)
}

func (f folder) clusterMap() (*topology.Map, error) {
	text, err := f.readNewest(mapsFolder)
	if err != nil {
		return nil, err
	}
	m := &apiv1.ClusterMap{}
	if err := protojson.Unmarshal(text, m); err != nil {
		return nil, fmt.Errorf("the newest of %s: %w: %w", f.name(mapsFolder), archive.ErrDamaged, err)
	}
	return topology.New(m)
}

func (f folder) writeMap(m *apiv1.ClusterMap) error {
	text, err := protojson.MarshalOptions{Multiline: true}.Marshal(m)
	if err != nil {
		return err
	}
	// Nodes may spell it differently, so one that another has replaced is not damaged.
	return f.store.Put(f.name(numbered(mapsFolder, m.Version)), text)
}

func (f folder) trust() (*certificate.Trust, error) {
	text, err := f.readNewest(trustFolder)
	if err != nil {
		return nil, err
	}
	return certificate.ParseTrust(text)
}

func newestGeneration(store archive.Store) (newest uint32, err error) {
	names, err := store.List("")
	if err != nil {
		return 0, fmt.Errorf("the archive cannot be read: %w", err)
	}
	for _, name := range names {
		var generation uint32
		if _, err := fmt.Sscanf(name, "generation-%d", &generation); err == nil {
			newest = max(newest, generation)
		}
	}
	if newest == 0 {
		return 0, errors.New("there is no archive there; give the directory or URL that holds generation-1")
	}
	return newest, nil
}

// Claim gives a cluster its folder in the archive. From is nil unless the cluster is being restored. In that
// case, whatever nodes of the generation before still run will stop. Claiming again changes nothing.
func Claim(store archive.Store, plan *config.Plan, from *Origin) error {
	f, cluster := folder{store, plan.Map.Generation}, plan.Map.ClusterId
	switch r, err := f.record(); {
	case err == nil && r.Cluster == cluster:
		return nil
	case err == nil:
		return errTaken(r)
	case !errors.Is(err, archive.ErrMissing):
		return fmt.Errorf("the archive cannot be read: %w", err)
	}
	// The record goes first, so that a folder without one holds nothing.
	err := f.writeJSON(recordFile, &Record{Version: recordVersion, Cluster: cluster, From: from})
	if err == nil {
		err = errors.Join(f.writeMap(plan.Map), f.writeJSON(servicesFile, withoutSecrets(plan.Description.Services)),
			f.writeJSON(numbered(trustFolder, plan.Secrets.Revision), plan.Trust()))
	}
	if err != nil {
		return fmt.Errorf("the archive cannot be written: %w", err)
	}
	return nil
}

func errTaken(r *Record) error {
	return fmt.Errorf("the archive belongs to the cluster %s; choose another directory or prefix, "+
		"or use --restore-from to take that cluster's place", r.Cluster)
}

// withoutSecrets leaves out each address that may hold a secret.
func withoutSecrets(services []config.ServiceDescription) []config.ServiceDescription {
	services = slices.Clone(services)
	for i := range services {
		for _, address := range []*string{&services[i].Upstream, &services[i].Resolver} {
			if secreturl.Hide(*address) != *address {
				*address = ""
			}
		}
	}
	return services
}
