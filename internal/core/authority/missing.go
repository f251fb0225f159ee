package authority

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Rows says what a cluster can list of an epoch's ledger.
type Rows struct {
	// Partitions has those to ask.
	Partitions []uint32
	// Missing describes the rows that did not reach the archive before the epoch's cluster was lost.
	Missing []string
	// KnownUntil is set for an epoch that a restore ended. Rows from after it may be missing too.
	KnownUntil string
}

// FindRows asks a partition only where the map says that the archive had a part of its history.
func FindRows(
	d *pb.RootDetail, m *topology.Map, ask func(*topology.Group, *pb.FindRows) (*pb.ArchivedRows, error),
) (Rows, error) {
	found := Rows{Partitions: d.Partitions}
	if d.Loss != nil {
		found.KnownUntil = formatTime(d.Loss.KnownUntilMs)
	}
	_, generation := RowsOf(d, m.Proto.ClusterId)
	at := slices.IndexFunc(m.Proto.Restored, func(r *apiv1.Restored) bool { return r.Generation == generation })
	if at < 0 {
		return found, nil
	}
	restored, request := m.Proto.Restored[at], &pb.FindRows{Root: []byte(RootBehind(d)), Generation: generation}
	found.Partitions = slices.DeleteFunc(slices.Clone(d.Partitions), func(id uint32) bool {
		return id > restored.LastGroup
	})
	if len(found.Partitions) < len(d.Partitions) || len(d.Partitions) == 0 && d.Root.Revocation.GetCarriers() > 0 {
		found.Missing = append(found.Missing, "all those at a partition that the archive does not have")
	}
	for _, gap := range restored.Gaps {
		if !slices.Contains(found.Partitions, gap.Group) {
			continue
		}
		g := m.Group(topology.GroupID(gap.Group))
		rows, err := ask(g, request)
		if err != nil {
			return Rows{}, err
		}
		if rows.Packed {
			continue
		}
		created, err := time.Parse(time.RFC3339, d.Root.CreatedAt)
		if err == nil && created.UnixMilli() <= gap.BeforeMs {
			found.Missing = append(found.Missing, fmt.Sprintf("any at %s before %s", g.Name, formatTime(gap.BeforeMs)))
		}
		// An incomplete certificate counts no rows, and says that the last seconds are unknown.
		if gap.AfterMs != 0 && !rows.Drained && (d.Loss == nil || gap.Stale) {
			found.Missing = append(found.Missing, fmt.Sprintf("any at %s after %s", g.Name, formatTime(gap.AfterMs)))
		}
	}
	return found, nil
}

// RowsOf returns the cluster whose partitions recorded an epoch's rows and, if that is not this one, its generation.
func RowsOf(d *pb.RootDetail, thisCluster string) (cluster string, generation uint32) {
	cluster = cmp.Or(d.Loss.GetCluster(), d.Cluster, thisCluster)
	if cluster == thisCluster {
		return cluster, 0
	}
	return cluster, cmp.Or(d.Loss.GetGeneration(), d.Generation)
}
