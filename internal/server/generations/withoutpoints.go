package generations

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// This file reads stored data: the archives of version 3, which have no restore points. They have these in their place,
// apart from the batches and not signed.
const (
	servicesFile = "services.json"
	mapsFolder   = "maps"
	trustFolder  = "trust"
)

// highestNumber returns that of a folder's numbered files, or 0.
func (f folder) highestNumber(kind string) (uint64, error) {
	name, err := f.newestName(kind)
	number, _ := numberOf(name)
	return number, err
}

func numberOf(name string) (uint64, error) {
	return strconv.ParseUint(strings.TrimSuffix(name, ".json"), 10, 64)
}

// newestName returns that of the folder's file with the highest number, or "".
func (f folder) newestName(kind string) (string, error) {
	names, err := f.store.List(f.name(kind))
	for _, name := range slices.Backward(names) {
		if _, malformed := numberOf(name); malformed == nil {
			return name, err
		}
	}
	return "", err
}

// readNewest reads the file of a folder that has the highest number.
func (f folder) readNewest(kind string) ([]byte, error) {
	name, err := f.newestName(kind)
	if err != nil || name == "" {
		return nil, cmp.Or(err, archive.ErrNoPoint)
	}
	return f.store.Get(f.name(kind, name), 0, maxFileBytes)
}

func (f folder) unsignedKeys() (*certificate.Trust, error) {
	text, err := f.readNewest(trustFolder)
	if err != nil {
		return nil, err
	}
	return certificate.ParseTrust(text)
}

// unsignedPoint returns what stands in for a point, without its positions.
func (f folder) unsignedPoint(record *Record, pinned *certificate.Trust) (*archive.Point, error) {
	text, err := f.readNewest(mapsFolder)
	if err != nil {
		return nil, err
	}
	p := &archive.Point{RestorePoint: &pb.RestorePoint{Map: &apiv1.ClusterMap{}}, Store: f.store}
	if protojson.Unmarshal(text, p.Map) != nil ||
		p.Map.ClusterId != record.Cluster || p.Map.Generation != f.generation {
		return nil, fmt.Errorf("the newest of %s: %w", f.name(mapsFolder), archive.ErrDamaged)
	}
	if p.Layout, err = topology.New(p.Map); err != nil {
		return nil, err
	}
	if pinned == nil {
		if pinned, err = f.unsignedKeys(); err != nil {
			return nil, err
		}
	}
	if p.Keys = pinned.Of(record.Cluster); p.Keys == nil {
		return nil, errOtherTrust(record)
	}
	var services []config.ServiceDescription
	if err := f.readJSON(servicesFile, &services); err != nil && !errors.Is(err, archive.ErrMissing) {
		return nil, err
	}
	for _, s := range services {
		p.Services = append(p.Services, s.Setup())
	}
	return p, nil
}

// pieceTogether fills a source from each group's last batch. Nothing says that those agree, so every partition
// counts as behind. With older, a group ends before its first batch that is lost.
func (f folder) pieceTogether(
	s *Source, record *Record, pinned *certificate.Trust, older bool, check func(*archive.Point) error,
) (err error) {
	if s.Point, err = f.unsignedPoint(record, pinned); err != nil {
		return err
	}
	for before := map[string]uint64{}; ; s.PassedOver = true {
		if err = f.findPositions(s.Point, record, before); err == nil {
			err = check(s.Point)
		}
		lost, isBatch := errors.AsType[*archive.BatchError](err)
		if !isBatch || !archive.IsLoss(err) {
			break
		}
		if !older {
			return fmt.Errorf("%w; put a good copy back, or %s", err, olderAdvice)
		}
		before[lost.Group] = lost.Number
	}
	if err != nil {
		return err
	}
	s.Gaps = s.Restored()
	for _, gap := range s.Gaps.Gaps {
		// A partition that was not empty when it began to archive did not upload the rows that it had.
		first, err := f.group(s.Layout.Group(topology.GroupID(gap.Group)).Name).OpenBatch(1)
		if err == nil && first.Info.RestoreFrom == 0 && record.From == nil {
			gap.BeforeMs = first.Info.TimeMs
		} else if err != nil && !archive.IsLoss(err) {
			return err
		}
	}
	return nil
}

// findPositions takes each group's last batch, of those before a number if the group has one.
func (f folder) findPositions(p *archive.Point, record *Record, before map[string]uint64) error {
	p.Positions, p.TimeMs = nil, 0
	for _, g := range p.Layout.Groups {
		if g.Kind == topology.KindControl {
			continue
		}
		last, err := f.lastBatch(g, p.Keys, before[g.Name])
		if err != nil {
			return err
		}
		// Only a partition that was added in the last moments may have none.
		if last.GetRestoreFrom() == 0 && (last != nil || g.Kind == topology.KindAuthority || record.From.restores(g)) {
			return fmt.Errorf("%w, since %s had not finished its first copy", archive.ErrNoPoint, g.Name)
		}
		p.Positions = append(p.Positions,
			&pb.GroupPosition{Group: uint32(g.ID), Last: last, KnownUntilMs: last.GetKnownUntilMs(), Behind: true})
		p.TimeMs = max(p.TimeMs, last.GetTimeMs())
	}
	for _, at := range p.Positions {
		if at.Last == nil {
			at.KnownUntilMs = p.TimeMs
		}
	}
	return nil
}

// lastBatch returns nil if the group has none that ends between two entries.
func (f folder) lastBatch(g *topology.Group, keys *certificate.Trust, before uint64) (*pb.BatchInfo, error) {
	group, signer := f.group(g.Name), archive.SignerOf(g)
	number, err := group.NewestBatch()
	if before != 0 {
		number = min(number, before-1)
	}
	for ; err == nil && number > 0; number-- {
		batch, err := group.OpenBatch(number)
		if err == nil && !batch.HasKeyIn(keys, signer) {
			return nil, fmt.Errorf("the key that signs for %s is not among those at hand; "+
				"give --trust the lost cluster's newest trust.json", g.Name)
		}
		if err == nil {
			err = batch.Verify(keys, signer)
		}
		if err != nil {
			return nil, &archive.BatchError{Group: g.Name, Number: number, Err: err}
		}
		if !archive.MayEndInsideEntry(batch.Info) {
			return batch.Info, nil
		}
	}
	return nil, err
}

func (o *Origin) restores(g *topology.Group) bool {
	if o == nil {
		return false
	}
	_, listed := o.Batches[g.Name]
	return listed
}
