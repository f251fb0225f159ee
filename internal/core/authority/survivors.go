package authority

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/revisions"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// namedSurvivors is how many carriers of each bucket a status names. The certificate names them all.
const namedSurvivors = 10

// recordSurvivors keeps a final root's survivors in its record, so that a status need not read its evidence.
// A root with a leaf of version 1 gets none, since that version's entries must replay as they first applied.
func (m *machine) recordSurvivors(root ident.Root, record *pb.RootRecord, e evidence) {
	sinceSecond := func(leaf *pb.PartitionLeaf) bool { return leaf.Unknown != nil }
	if e.PackedLeaves != nil || len(e.Leaves) > 0 && all(e.Leaves, sinceSecond) {
		record.Survivors = m.findSurvivors(root, record, e)
	}
}

func mustReadEvidence(record *pb.RootRecord) bool {
	return record.Final && record.Survivors == nil && record.Carriers > 0
}

// findSurvivors returns the carriers that the evidence makes rebound or indeterminate. It must agree with
// the final certificate, as the simulator checks. Its work grows with the survivors, not with the manifest.
func (m *machine) findSurvivors(root ident.Root, record *pb.RootRecord, e evidence) *pb.Survivors {
	doubts := m.doubts(record, e)
	heldBy := map[ident.Carrier]ident.Root{}
	carriers := slices.Collect(maps.Keys(doubts))
	for _, release := range e.Releases {
		if len(release.HeldBy) > 0 {
			carrier := ident.CarrierFromKey(release.Carrier)
			heldBy[carrier], carriers = ident.Root(release.HeldBy), append(carriers, carrier)
		}
	}
	slices.SortFunc(carriers, ident.Carrier.Compare)
	found := &pb.Survivors{}
	for _, carrier := range slices.Compact(carriers) {
		bucket, count := certificate.Rebound, &found.Rebound
		if len(doubts[carrier]) > 0 {
			bucket, count = certificate.Indeterminate, &found.Indeterminate
		}
		*count++
		if *count > namedSurvivors {
			continue
		}
		survivor := &apiv1.Survivor{
			Carrier: carrier.String(), Name: m.carrierName(carrier, root, record),
			Bucket: string(bucket), Why: strings.Join(doubts[carrier], "; "),
		}
		if holder, held := heldBy[carrier]; held {
			survivor.ReboundTo, survivor.ReboundToEpoch = holder.Name(), holder.Epoch()
		}
		found.First = append(found.First, survivor)
	}
	return found
}

// doubts returns what makes each indeterminate carrier so.
func (m *machine) doubts(record *pb.RootRecord, e evidence) map[ident.Carrier][]string {
	doubts := map[ident.Carrier][]string{}
	note := func(ids []string, doubt string, partition uint32) {
		for _, id := range ids {
			if carrier, err := ident.ParseCarrier(id); err == nil {
				doubts[carrier] = append(doubts[carrier], doubt+" at "+m.serviceOf(partition, record))
			}
		}
	}
	for _, leaf := range e.Leaves {
		note(revisions.UnknownCarriers(leaf), "unknown outcome", leaf.Partition)
		note(leaf.Abandoned, "abandoned permit", leaf.Partition)
	}
	for _, release := range e.Releases {
		if carrier := ident.CarrierFromKey(release.Carrier); release.Abandoned && len(doubts[carrier]) == 0 {
			doubts[carrier] = []string{"abandoned permit under another root"}
		}
	}
	return doubts
}

func (m *machine) serviceOf(partition uint32, record *pb.RootRecord) string {
	for _, service := range record.Services {
		adoptedThere := func(a *pb.Adoption) bool { return a.Layouts[service] == partition }
		if record.Layouts[service] == partition || slices.ContainsFunc(record.Adopted, adoptedThere) {
			return service
		}
		for _, p := range m.routes.Get(service).GetPartitions() {
			if p.Group == partition {
				return service
			}
		}
	}
	return fmt.Sprintf("partition %d", partition)
}

// carrierName returns the name that the root's manifest gives the carrier.
func (m *machine) carrierName(carrier ident.Carrier, root ident.Root, record *pb.RootRecord) string {
	if at, adopted := findAdoption(record, carrier.Key()); adopted {
		return record.Adopted[at].Spec.Name
	}
	born := m.manifests.Get(root, record)
	if at, copied := slices.BinarySearch(record.Stop.GetOrdinals(), carrier.Ordinal); copied {
		return string(born.At(uint32(at + 1)).Name)
	}
	if carrier.Birth != root || carrier.Ordinal == 0 || record.Sealed.Has(carrier) ||
		int(carrier.Ordinal) > born.Len()+record.Sealed.Len() {
		return ""
	}
	return string(born.At(carrier.Ordinal).Name)
}
