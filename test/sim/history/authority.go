package history

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
)

// Root is what clients know of an epoch.
type Root struct {
	ID ident.Root
	// Self is the root as a parent.
	Self *Carrier

	// asked is the first request to revoke it. The others are what clients heard.
	asked, cut, ended moment
	forced            bool
	// ending is the first status that said that its revoke had ended.
	ending *apiv1.Revocation

	suspensions suspensions
	stop
	stops []*Root
	// answers has what the stop of each carrier under this root was first answered with.
	answers map[*Carrier]*Root
	// sealed is when its shard first applied a seal.
	sealed moment

	findings  map[string]finding
	envelope  string
	revisions revisions
	final     *certificate.Certificate
}

func (r *Root) String() string { return r.ID.String() }

// Live reports that nobody has asked to revoke it.
func (r *Root) Live() bool { return !r.asked.seen }

// Cut reports that a client has heard of its cut.
func (r *Root) Cut() bool { return r.cut.seen }

// Ended reports that a client has heard that its revoke was acknowledged or forced.
func (r *Root) Ended() bool { return r.ended.seen }

// Carrier is a carrier whose token a client has.
type Carrier struct {
	ID       ident.Carrier
	Services []string

	// bonds has its birth root, and then each that a client tried to rebind it to.
	bonds []*bond
	// children and refused have the names that it spawned, and those that were REVOKED.
	children map[string]*Carrier
	refused  map[string]bool
	steps    []*Carrier
	// tiedTo is a step's parent, and nil for any other carrier.
	tiedTo *Carrier
	parent *Carrier
	// stopAsked and finishAsked are the first such requests that named it.
	stopAsked, finishAsked moment
	// mayBeSealed is the first seal that was allowed to take it.
	mayBeSealed moment
	// settledBy is the first root whose certificate said that it can never act again.
	settledBy *Root
	settledAt time.Duration
	// revokedAt has the services that have answered it REVOKED.
	revokedAt map[string]moment
}

// bond is a carrier's tie to one root.
type bond struct {
	root *Root
	// possible counts the requests for it that were not refused, and timely those of them
	// that left before the root's revoke had ended and before the carrier was settled.
	possible, timely   int
	confirmed, revoked moment
	// happened says that a rebind succeeded, or that the carrier made use of one.
	happened bool
	// finished says that a finish was confirmed before anyone asked to cut the carrier here.
	finished bool
}

func (c *Carrier) String() string { return c.ID.String() }

// Roots returns the roots that may hold it.
func (c *Carrier) Roots() (roots []*Root) {
	for _, b := range c.bonds {
		roots = append(roots, b.root)
	}
	return roots
}

// Live reports that a live root is known to hold it.
func (c *Carrier) Live() bool { return c.liveSince(1<<63-1) != nil }

// liveSince returns a root that was known to hold the carrier before that time, and is still live.
func (c *Carrier) liveSince(t time.Duration) *Root {
	for _, b := range c.bonds {
		if b.confirmed.before(t) && c.liveUnder(b.root) {
			return b.root
		}
	}
	return nil
}

func (c *Carrier) bondTo(root *Root) *bond {
	at := slices.IndexFunc(c.bonds, func(b *bond) bool { return b.root == root })
	if at < 0 {
		c.bonds = append(c.bonds, &bond{root: root})
		return c.bonds[len(c.bonds)-1]
	}
	return c.bonds[at]
}

// actUnder records an effect or a child under the root, and reports whether the answers so far allow one.
func (c *Carrier) actUnder(root *Root) bool {
	if root.ID == c.ID.Birth {
		return true
	}
	if c.IsStep() {
		return c.tiedTo.actUnder(root)
	}
	b := c.bondTo(root)
	b.happened = true
	return b.possible > 0 && !b.revoked.seen
}

func newCarrier(id ident.Carrier, services []string, birth *Root) *Carrier {
	return &Carrier{
		ID: id, Services: services, bonds: []*bond{{root: birth, possible: 1, confirmed: moment{seen: true}}},
		children: map[string]*Carrier{}, refused: map[string]bool{}, revokedAt: map[string]moment{},
	}
}

// refuseFinally records that a carrier was told to stop.
func (c *Carrier) refuseFinally(now time.Duration) {
	if root := c.liveSince(now + 1); root != nil {
		Violate(P6, "%s was answered REVOKED, and the live root %s holds it", c, root)
	}
}

// Authorize records a request for an epoch. Its answer returns the root, or nil if it was refused.
func (h *History) Authorize(id ident.Root, services []string) func(error) *Root {
	sent := h.now()
	return func(err error) *Root {
		root := h.roots[id]
		switch {
		case errors.Is(err, reason.Revoked) && (root == nil || root.Live()):
			Violate(Truthful, "%s is called revoked, and nobody revoked it", id)
		case err != nil:
			return nil
		case root == nil:
			root = &Root{ID: id, findings: map[string]finding{}}
			root.Self = newCarrier(ident.Carrier{Birth: id}, services, root)
			h.roots[id], h.Roots = root, append(h.Roots, root)
		case root.cut.before(sent):
			Violate(Final, "%s was authorized again after its cut", id)
		}
		return root
	}
}

// Spawn records a request for children. Its answer returns them, or nil if it was refused.
func (h *History) Spawn(parent *Carrier, specs []*apiv1.CarrierSpec) func([]ident.Carrier, error) []*Carrier {
	sent := h.now()
	return func(ids []ident.Carrier, err error) (children []*Carrier) {
		if errors.Is(err, reason.Revoked) {
			parent.refuseFinally(h.now())
			// One missing child is enough to refuse a request for several.
			if len(specs) == 1 {
				parent.refused[specs[0].Name] = true
			}
		}
		for i, id := range ids {
			children = append(children, h.born(parent, specs[i], id))
		}
		if !slices.ContainsFunc(parent.bonds, func(b *bond) bool { return !parent.cutUnder(b.root).before(sent) }) {
			for _, child := range children {
				if live := child.liveSince(sent); live != nil {
					Violate(P1, "the revoked %s got the token of %s, which the live root %s holds", parent, child, live)
				}
			}
		}
		// Only a child that another root may hold is withheld from a revoked parent.
		name := specs[0].Name
		if child := parent.children[name]; parent.refused[name] && child != nil && len(child.bonds) == 1 {
			Violate(Final, "the child %q of %s was answered REVOKED, and is also %s", name, parent, child)
		}
		return children
	}
}

func (h *History) born(parent *Carrier, spec *apiv1.CarrierSpec, id ident.Carrier) *Carrier {
	child, birth := parent.children[spec.Name], h.roots[id.Birth]
	switch {
	case child != h.carriers[id.String()]:
		Violate(NoTwins,
			"the child %q of %s is %s, but that name was %v, or that id another's", spec.Name, parent, id, child)
	case birth == nil || !parent.actUnder(birth):
		Violate(Truthful, "%s spawned %s under a root that it was never rebound to", parent, id)
	case child == nil:
		child = newCarrier(id, spec.Services, birth)
		child.parent = parent
		parent.children[spec.Name], h.carriers[id.String()], h.Carriers = child, child, append(h.Carriers, child)
		if spec.Kind == stepKind {
			parent.addStep(child)
		}
	}
	if child.IsStep() {
		h.expectRoots(child)
	}
	return child
}

// Rebind records a request to add a root to a carrier. A late one may succeed only as the repeat of a timely one.
func (h *History) Rebind(c *Carrier, to *Root) func(error) {
	if c.IsStep() {
		return h.rebindStep(c, to)
	}
	for _, step := range c.steps {
		step.bondTo(to)
	}
	b, timely := c.bondTo(to), 0
	if c.settledBy == nil && !to.Ended() {
		timely = 1
	}
	b.possible, b.timely = b.possible+1, b.timely+timely
	return func(err error) {
		switch {
		case err == nil && c.settledBy != nil && !c.askedUnder(to).before(c.settledAt+1):
			Violate(P4,
				"%s was rebound to %s, which was live when the certificate of %s settled it", c, to, c.settledBy)
		case err == nil && b.timely == 0:
			Violate(P4,
				"%s was rebound to %s after a certificate had settled it, or that root's revoke had ended", c, to)
		case err == nil:
			b.confirmed.mark(h.now())
			b.happened = true
			for _, step := range c.steps {
				h.expectRoots(step)
			}
			// A carrier is settled only once every root that got it has been cut.
			if c.settledBy != nil && !c.mayBeStoppedUnder(to) {
				to.cut.mark(h.now())
			}
		case errors.Is(err, reason.Revoked):
			b.revoked.mark(h.now())
			if c.liveUnder(to) {
				c.refuseFinally(h.now())
			}
		}
		if b.happened && b.revoked.seen {
			Violate(Final, "the rebind of %s to %s was answered REVOKED, and also happened", c, to)
		}
		if didNothing(err) {
			b.possible, b.timely = b.possible-1, b.timely-timely
		}
		if b.happened && b.timely == 0 {
			Violate(P4, "the rebind of %s to %s happened, and every timely request for it was refused", c, to)
		}
	}
}

// Revoke records a request to revoke a root.
func (h *History) Revoke(root *Root) func(*apiv1.Revocation) {
	root.asked.mark(h.now())
	answered := h.Status(root)
	return func(status *apiv1.Revocation) {
		answered(status)
		if status.State == "live" {
			Violate(P5, "the revoke of %s left it live", root)
		}
	}
}

// Status records a question about a root's revoke.
func (h *History) Status(root *Root) func(*apiv1.Revocation) { return h.statusSince(root, h.now()) }

func (h *History) statusSince(root *Root, sent time.Duration) func(*apiv1.Revocation) {
	return func(status *apiv1.Revocation) {
		cut, ended := status.State != "live", status.Acknowledged || status.Drained || status.Forced
		root.checkPart(status.Acknowledged, status.Drained)
		switch {
		case cut && root.Live():
			Violate(P5, "%s is %s, and nobody revoked it", root, status.State)
		case !cut && root.cut.before(sent), ended && root.ended.seen && root.forced != status.Forced,
			!ended && !status.Unconfirmed && root.ended.before(sent):
			Violate(P5, "the revoke of %s has gone back to %q", root, status.State)
		case ended:
			root.forced, root.ending = status.Forced, cmp.Or(root.ending, status)
			root.ended.mark(h.now())
		}
		if cut {
			root.cut.mark(h.now())
		}
	}
}
