package history

import (
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
)

// Seal records that a shard is about to apply a seal. Whom that may take follows from what clients have asked for.
func (h *History) Seal(id ident.Root) {
	root := h.roots[id]
	root.sealed.mark(h.now())
	for _, c := range h.Carriers {
		if c.ID.Birth == id && c.isSealable(root) {
			c.mayBeSealed.mark(h.now())
		}
	}
}

func (c *Carrier) isSealable(birth *Root) bool {
	for _, child := range c.children {
		if !child.isSealable(birth) {
			return false
		}
	}
	isShared := slices.ContainsFunc(c.bonds, func(b *bond) bool { return b.root != birth && b.confirmed.seen })
	return !isShared && (c.finishAsked.seen || c.mayBeStoppedUnder(birth))
}

func (h *History) addSeal(id ident.Root, under *Root) {
	if under == nil || !under.sealed.seen {
		Violate(P6, "no shard has applied the seal %s", id)
	}
	seal := &Root{
		ID: id, stop: stop{under: under, members: map[string]bool{}}, asked: under.sealed,
		findings: map[string]finding{},
	}
	h.roots[id], h.Stops, under.stops = seal, append(h.Stops, seal), append(under.stops, seal)
}

// SealedBy records that a seal has the carrier, and returns that seal.
func (h *History) SealedBy(c *Carrier, status *apiv1.Revocation) *Root {
	seal := h.HeardOf(status)
	h.noteMember(seal, c.String())
	if !slices.Contains(c.cutsUnder(c.Roots()[0]), seal) || !seal.Cut() {
		Violate(P5, "%s is called sealed by %v, which does not stop it", c, status)
	}
	return seal
}

// noteMember records an answer which says that a cut has taken a carrier, if the cut is a seal.
func (h *History) noteMember(cut *Root, id string) {
	if cut.members == nil {
		return
	}
	if c := h.carriers[id]; c != nil && !c.mayBeSealed.seen && !c.mayBeStoppedUnder(cut.under) {
		Violate(P6, "%s has taken %s, which was shared or had not ended, or has such a descendant", cut, c)
	}
	cut.members[id] = true
}

// sealedBefore reports that a seal which the cut's certificate leads to has settled the carrier.
func (h *History) sealedBefore(cut *Root, c *Carrier) bool {
	for link := cut.final.Seals; link != nil; link = cut.final.Seals {
		if cut = h.roots[ident.NewRoot(link.Last, 1)]; settles(cut.findings[c.String()].entry.Bucket) {
			return true
		}
	}
	return false
}

// checkSeals requires that a root's certificate still counts every effect, and agrees with those of its seals.
func (h *History) checkSeals(root *Root, ledger []*apiv1.Receipt) {
	var effects uint64
	for _, row := range ledger {
		if ident.NewRoot(row.Root, row.Epoch) == root.ID && ident.ParseOutcome(row.Outcome) == ident.Committed {
			effects++
		}
	}
	err := certificate.CheckSeals(root.final, func(id string) (*certificate.Certificate, error) {
		return h.roots[ident.NewRoot(id, 1)].final, nil
	})
	if err != nil || effects != root.final.Counts.Effects {
		Violate(P4, "the certificate of %s has %v, and the ledger %d effects (%v)",
			root, root.final.Counts, effects, err)
	}
}
