package history

import (
	"cmp"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
)

// stop is what a Root has besides, if it is the stop of a carrier.
type stop struct {
	under *Root
	named *Carrier
	// members is set for a seal, which names no carrier. It has those that the seal is known to have taken.
	members map[string]bool
}

// Behind returns the root whose authority a revoke or a stop withdraws.
func (r *Root) Behind() *Root { return cmp.Or(r.under, r) }

// Cuts returns the roots, and then the stops that clients have heard of.
func (h *History) Cuts() []*Root { return slices.Concat(h.Roots, h.Stops) }

// line returns the carrier and its ancestors. The stop of any of them under a root takes that root from the carrier.
func (c *Carrier) line() (line []*Carrier) {
	for ; c != nil; c = c.parent {
		line = append(line, c)
	}
	return line
}

// stopAskedUnder is the first request for a stop that could take the root from the carrier. An ancestor that was
// never given the root has no stop under it.
func (c *Carrier) stopAskedUnder(root *Root) (first moment) {
	for _, ancestor := range c.line() {
		if slices.Contains(ancestor.Roots(), root) {
			first = earlier(first, ancestor.stopAsked)
		}
	}
	return first
}

// cutsUnder returns the root, and those of its stops that take the carrier.
func (c *Carrier) cutsUnder(root *Root) []*Root {
	cuts := []*Root{root}
	for _, s := range root.stops {
		if slices.Contains(c.line(), s.named) || s.members[c.String()] {
			cuts = append(cuts, s)
		}
	}
	return cuts
}

// askedUnder is the first request that could take the root's authority from the carrier.
func (c *Carrier) askedUnder(root *Root) moment {
	return earlier(earlier(root.asked, c.mayBeSealed), c.stopAskedUnder(root))
}

// cutUnder is when a client first heard that this had been decided.
func (c *Carrier) cutUnder(root *Root) (first moment) {
	for _, cut := range c.cutsUnder(root) {
		first = earlier(first, cut.cut)
	}
	return first
}

func (c *Carrier) liveUnder(root *Root) bool { return !c.askedUnder(root).seen }

// mayBeStoppedUnder leaves the root's own revoke aside.
func (c *Carrier) mayBeStoppedUnder(root *Root) bool {
	return c.stopAskedUnder(root).seen
}

func earlier(a, b moment) moment {
	if !a.seen || b.before(a.at) {
		return b
	}
	return a
}

// Stop records a request to stop a carrier under all its roots. Call its answer with the other roots that the
// birth root names.
func (h *History) Stop(c *Carrier) func(others [][]byte) {
	c.stopAsked.mark(h.now())
	held := c.confirmedBonds()
	return func(others [][]byte) {
		for _, b := range held {
			isNamed := func(key []byte) bool { return ident.Root(key) == b.root.ID }
			if b.root.ID != c.ID.Birth && !slices.ContainsFunc(others, isNamed) {
				Violate(P5, "the stop of %s passes over its root %s", c, b.root)
			}
		}
	}
}

func (c *Carrier) confirmedBonds() []*bond {
	return slices.DeleteFunc(slices.Clone(c.bonds), func(b *bond) bool { return !b.confirmed.seen })
}

// Stopped records one root's answer to that request, and returns the stop or the revoke that it names.
func (h *History) Stopped(c *Carrier, under *Root, status *apiv1.Revocation) *Root {
	cut := h.HeardOf(status)
	if !slices.Contains(c.cutsUnder(under), cut) || !cut.Cut() || cut.members != nil {
		Violate(P5, "the stop of %s under %s was answered with %v, which is not its stop", c, under, status)
	}
	if first := under.answers[c]; first != nil && first != cut {
		Violate(P5, "the stop of %s under %s was answered with %s, and then with %s", c, under, first, cut)
	}
	if under.answers == nil {
		under.answers = map[*Carrier]*Root{}
	}
	under.answers[c] = cut
	return cut
}

// HeardOf records a status that may be of a stop which no client knew.
func (h *History) HeardOf(status *apiv1.Revocation) *Root {
	id := ident.NewRoot(status.Root, status.Epoch)
	if s := status.Stop; s != nil && h.roots[id] == nil && s.Carrier == "" {
		h.addSeal(id, h.roots[ident.NewRoot(s.Root, s.Epoch)])
	} else if s != nil && h.roots[id] == nil {
		under, named := h.roots[ident.NewRoot(s.Root, s.Epoch)], h.carriers[s.Carrier]
		if under == nil || named == nil || !named.stopAsked.seen {
			Violate(P6, "nobody asked for the stop %v", status)
		}
		cut := &Root{ID: id, asked: named.stopAsked, findings: map[string]finding{}}
		cut.under, cut.named = under, named
		h.roots[id], h.Stops, under.stops = cut, append(h.Stops, cut), append(under.stops, cut)
	}
	h.statusSince(h.roots[id], 0)(status)
	return h.roots[id]
}

// checkPart judges one root's word on a cut, which claims either that nothing more can land, or to be only a part.
// One root cannot speak for a carrier that has had another.
func (r *Root) checkPart(claimsWhole, claimsPart bool) {
	var mayHaveHadOthers, hasHadOthers bool
	if r.named != nil {
		for _, b := range r.named.bonds {
			if b.root != r.under {
				mayHaveHadOthers, hasHadOthers = true, hasHadOthers || b.confirmed.seen
			}
		}
	}
	if claimsWhole && hasHadOthers {
		Violate(P5, "%s passes for the whole stop of %s, which has had other roots than %s", r, r.named, r.under)
	}
	if claimsPart && !mayHaveHadOthers {
		Violate(P5, "%s is called a part of a stop, and its carrier has had no other root", r)
	}
}

// Finish records a request to finish a carrier. Call its answer once every root has recorded that.
func (h *History) Finish(c *Carrier) func() {
	c.finishAsked.mark(h.now())
	held := c.confirmedBonds()
	return func() {
		for _, b := range held {
			b.finished = b.finished || c.liveUnder(b.root)
		}
	}
}

// checkEnding judges how a final certificate says that a carrier had ended before the cut.
func (h *History) checkEnding(cut *Root, entry certificate.Carrier) {
	c, root := h.carriers[entry.ID], cut.Behind()
	if c == nil {
		return
	}
	finished := slices.ContainsFunc(c.bonds, func(b *bond) bool { return b.root == root && b.finished })
	switch ended := entry.Ended; {
	case !slices.Contains(c.cutsUnder(root), cut):
		Violate(P6, "the stop of %s under %s has taken %s", cut.named, root, c)
	case ended == certificate.Finished && (!c.finishAsked.seen || c.cutUnder(root).before(c.finishAsked.at)),
		ended != certificate.Finished && finished,
		ended == certificate.Stopped && !c.mayBeStoppedUnder(root),
		ended == "" && cut == root && len(c.cutsUnder(root)) > 1:
		Violate(P4, "the certificate of %s is wrong about how %+v had ended", cut, entry)
	}
}

// checkHolder requires that a carrier is not called rebound to a root that was known to have cut it before this cut
// was asked for. An earlier stop of the carrier is no excuse.
func (h *History) checkHolder(cut *Root, entry certificate.Carrier) {
	to := h.roots[ident.NewRoot(entry.ReboundTo, entry.ReboundToEpoch)]
	if to == nil {
		return
	}
	wasCut := to.cut
	if c := h.carriers[entry.ID]; c != nil {
		wasCut = c.cutUnder(to)
		if c == cut.named {
			Violate(P4, "the certificate of %s calls %s rebound, which it was to stop", cut, c)
		}
	}
	if wasCut.before(cut.asked.at) {
		Violate(P4, "the certificate of %s calls %s rebound to %s, which was cut before it", cut, entry.ID, to)
	}
}
