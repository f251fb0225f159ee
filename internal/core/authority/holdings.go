package authority

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/manifest"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// holdingOf returns nil for a carrier that no rebind or other root has had to do with.
func holdingOf(birth *pb.RootRecord, ordinal uint32) *pb.Holding {
	if at, found := birth.FindHolding(ordinal); found {
		return birth.Holdings[at]
	}
	return nil
}

func (m *machine) editHolding(carrier ident.Carrier, birth *pb.RootRecord) *pb.Holding {
	h := birth.EditHolding(carrier.Ordinal)
	m.save(carrier.Birth, birth)
	return h
}

// sharedOrdinals lists the carriers that have had a grant. The cut freezes the
// list, since from then on only a carrier that another root holds gets another.
func sharedOrdinals(birth *pb.RootRecord) []uint32 {
	var ordinals []uint32
	for _, h := range birth.Holdings {
		if h.Grants > 0 {
			ordinals = append(ordinals, h.Ordinal)
		}
	}
	return ordinals
}

func names(roots [][]byte, root []byte) bool {
	return slices.ContainsFunc(roots, func(named []byte) bool { return bytes.Equal(named, root) })
}

func holds(h *pb.Holding, root []byte) bool { return names(h.GetHolders(), root) }

// wasRebound reports that a rebind to the root has happened, whether or not that root still holds the carrier.
func wasRebound(h *pb.Holding, root []byte) bool {
	return holds(h, root) || names(h.GetReboundTo(), root)
}

// ended reports that the carrier can never be rebound again.
func ended(birth *pb.RootRecord, carrier ident.Carrier) bool {
	h := holdingOf(birth, carrier.Ordinal)
	return isCutFor(birth, carrier) && len(h.GetHolders()) == 0 && h.GetAnchor() != pb.Anchor_ANCHOR_HOLDS
}

func findAdoption(record *pb.RootRecord, carrier []byte) (int, bool) {
	return slices.BinarySearchFunc(record.Adopted, carrier, func(a *pb.Adoption, key []byte) int {
		return bytes.Compare(a.Carrier, key)
	})
}

func carrierResults(errs []error) *pb.CarrierResults {
	out := &pb.CarrierResults{}
	for _, err := range errs {
		out.Errors = append(out.Errors, cmp.Or(reason.ToProto(err), &apiv1.Error{}))
	}
	return out
}

func revokedTarget(root ident.Root) error {
	return reason.Revoked.Errorf(
		"epoch %d of root %q is revoked, or has stopped the carrier or an ancestor; rebind to another live root",
		root.Epoch(), root.Name())
}

// planAdopt reports whether step 1 of a rebind changes anything, and otherwise returns each carrier's refusal.
func (m *machine) planAdopt(a *pb.Adopt) (errs []error, writes bool) {
	root := ident.Root(a.Root)
	record := m.root(root)
	if record == nil {
		return slices.Repeat([]error{m.unknown(root)}, len(a.Carriers)), false
	}
	err := m.mayUse(a, root, record)
	if err == nil {
		err = m.checkFamily(a, root, record)
	}
	if err != nil {
		return slices.Repeat([]error{err}, len(a.Carriers)), false
	}
	errs = make([]error, len(a.Carriers))
	check := m.adoptionCheck(a, record)
	for i, adoption := range a.Carriers {
		var missing bool
		missing, errs[i] = check(adoption)
		writes = writes || missing || errs[i] == nil && !follows(a.Tie) && m.isNewIssuer(a, record)
	}
	return errs, writes
}

// adopt is step 1 of a rebind. The new root lists the carrier before it can hold
// it, so that its fence reaches every partition where the carrier might act.
func (m *machine) adopt(a *pb.Adopt, timeMs int64) []error {
	if errs, writes := m.planAdopt(a); !writes {
		return errs
	}
	root := ident.Root(a.Root)
	record := m.root(root)
	if !follows(a.Tie) && m.isNewIssuer(a, record) {
		m.addIssuer(a, root, record, timeMs, "rebinds to it")
	}
	errs, check, grew := make([]error, len(a.Carriers)), m.adoptionCheck(a, record), false
	for i, adoption := range a.Carriers {
		var missing bool
		missing, errs[i] = check(adoption)
		if missing {
			m.extendSuspension(root, record, adoption)
			m.insertAdoption(root, record, adoption)
			m.save(root, record)
			m.mover.NoteAdoption(root, adoption)
			grew = true
		}
	}
	if grew {
		keepAncestors(a.Ancestors, record)
		m.save(root, record)
	}
	return errs
}

// adoptionCheck returns a function that reports whether one of a rebind's carriers is to be added to the manifest.
func (m *machine) adoptionCheck(adopt *pb.Adopt, record *pb.RootRecord) func(*pb.Adoption) (missing bool, err error) {
	root := ident.Root(adopt.Root)
	toStopped := m.stoppedFamilies(root, adopt.Ancestors, nil)
	ancestors := max(len(adopt.Ancestors), len(record.Ancestors)+len(newAncestors(adopt.Ancestors, record)))
	return func(a *pb.Adoption) (bool, error) {
		_, listed := findAdoption(record, a.Carrier)
		switch {
		case record.Stop != nil:
			return false, errIsStop(root)
		case listed, ident.CarrierFromKey(a.Carrier).Birth == root:
			return false, nil // An earlier try may have got further, so the home shard must decide.
		case record.Cut != nil, toStopped(a) == descends:
			return false, revokedTarget(root)
		case isSuspended(record) && !follows(adopt.Tie):
			return false, errSuspended(root)
		case ancestors > limits.AncestorsPerRoot:
			return false, errTooManyAncestors(root)
		case toStopped(a) == untraced:
			return false, errUntraced(root, ident.CarrierFromKey(a.Carrier))
		}
		err := m.checkFit(root, record, a, adopt.Tie)
		return err == nil, err
	}
}

// checkFit refuses a carrier that needs other services than the root has, or more room.
func (m *machine) checkFit(root ident.Root, record *pb.RootRecord, a *pb.Adoption, tie pb.Tie) error {
	if _, lacking := manifest.ScopeOf(a.Spec.Services, record.Services); lacking != "" {
		return reason.Forbidden.Errorf(
			"root %q does not cover the service %q of carrier %s; rebind to a root that does",
			root.Name(), lacking, ident.CarrierFromKey(a.Carrier))
	}
	return m.roomWithin(m.limitFor(follows(tie)), 1, manifest.AdoptionWeight(a), root, record)
}

// mayHold checks that a root can be added to a carrier, or has been. A refusal is for good,
// so it also speaks for every earlier try whose answer was lost.
func (m *machine) mayHold(carrier ident.Carrier, birth *pb.RootRecord, root ident.Root) error {
	switch h := holdingOf(birth, carrier.Ordinal); {
	case wasRebound(h, []byte(root)):
	case ended(birth, carrier):
		return reason.Revoked.Errorf(
			"carrier %s is revoked, and no other root holds it; spawn a new one under a live root", carrier)
	case h.GetStopOrder() != nil && !m.isLiveStep(carrier):
		return reason.Revoked.Errorf("carrier %s is being stopped under each of its roots, and gets no other; "+
			"`rootfence revoke --carrier` shows how far that has come", carrier)
	case root == carrier.Birth && isCutFor(birth, carrier), releaseBy(h, root) != nil:
		return revokedTarget(root)
	// An anchor is one grant more than the parent has had, whose limit also bounds the step's.
	case h.GetGrants() >= limits.RebindsPerCarrier && h.Anchor == pb.Anchor_ANCHOR_UNSPECIFIED:
		return reason.TooLarge.Errorf(
			"carrier %s has been rebound %d times, which is the limit; spawn a new one", carrier, h.Grants)
	case m.version >= topology.FifthVersion && m.areRebindsSpent(carrier, birth):
		return reason.TooLarge.Errorf(
			"the carriers of %s have been rebound %d times in all, which is the limit; spawn under a new root",
			carrier.Birth, limits.RebindsPerRoot)
	}
	return nil
}

// areRebindsSpent keeps as many rebinds again for steps, which must follow a parent that has moved already.
func (m *machine) areRebindsSpent(carrier ident.Carrier, birth *pb.RootRecord) bool {
	if !m.grants.reach(birth, limits.RebindsPerRoot) {
		return false
	}
	mayUseReserve := m.version >= topology.SeventhVersion && m.isLiveStep(carrier)
	return !mayUseReserve || m.grants.reach(birth, roomForFollowers*limits.RebindsPerRoot)
}

// grantCount bounds a birth root's holdings, which are all in its record, and which each of their releases rewrites.
// It remembers the sum for the last large record, since a rebind asks for each of its carriers.
type grantCount struct {
	of  *pb.RootRecord
	sum int
}

func (c *grantCount) reach(birth *pb.RootRecord, limit int) bool {
	if len(birth.Holdings)*limits.RebindsPerCarrier < limit {
		return false
	}
	if c.of != birth {
		*c = grantCount{of: birth}
		for _, h := range birth.Holdings {
			c.sum += int(h.Grants)
		}
	}
	return c.sum >= limit
}

func (c *grantCount) add(birth *pb.RootRecord, h *pb.Holding) {
	if h.Grants++; c.of == birth {
		c.sum++
	}
}

// planHold reports whether step 2 of a rebind changes anything, and otherwise returns its result.
func (m *machine) planHold(command *pb.Hold) (errs []error, writes bool) {
	if err := m.checkFamilyHold(command); err != nil {
		return slices.Repeat([]error{err}, len(command.Carriers)), false
	}
	for _, key := range command.Carriers {
		missing, err := m.checkHold(ident.CarrierFromKey(key), ident.Root(command.Root))
		errs, writes = append(errs, err), writes || missing
	}
	return errs, writes
}

// answerForFinalRoot is step 2 for a root that will never fence or release anything again, so it only confirms earlier
// rebinds. The root's release cannot be relied on to refuse the others: after a restore, the root may list the id of a
// lost carrier, which a new carrier has taken.
func (m *machine) answerForFinalRoot(command *pb.Hold) []error {
	errs, _ := m.planHold(command)
	for i, key := range command.Carriers {
		if errs[i] == nil && !wasRebound(m.holding(ident.CarrierFromKey(key)), command.Root) {
			errs[i] = revokedTarget(ident.Root(command.Root))
		}
	}
	return errs
}

// checkHold reports whether the root is to be added to the carrier.
func (m *machine) checkHold(carrier ident.Carrier, root ident.Root) (missing bool, err error) {
	birth := m.root(carrier.Birth)
	err = cmp.Or(m.mover.CheckHere(carrier.Birth, birth), m.mayHold(carrier, birth, root))
	// A step that a stop has named stays behind with no error, or its parent's handover would wait for it.
	h := holdingOf(birth, carrier.Ordinal)
	return err == nil && !wasRebound(h, []byte(root)) && h.GetStopOrder() == nil, err
}

// hold is step 2 of a rebind, which decides it.
func (m *machine) hold(command *pb.Hold, timeMs int64) []error {
	if err := m.checkFamilyHold(command); err != nil {
		return slices.Repeat([]error{err}, len(command.Carriers))
	}
	root := ident.Root(command.Root)
	errs := make([]error, len(command.Carriers))
	for i, key := range command.Carriers {
		carrier := ident.CarrierFromKey(key)
		var missing bool
		missing, errs[i] = m.checkHold(carrier, root)
		if !missing {
			continue
		}
		birth := m.root(carrier.Birth)
		h := m.editHolding(carrier, birth)
		isNamed := command.Tie == pb.Tie_TIE_UNSPECIFIED || command.Tie == pb.Tie_TIE_FAMILY && i == 0
		if root == carrier.Birth {
			h.ReboundTo = append(h.ReboundTo, command.Root)
			if isNamed && m.version >= topology.SeventhVersion && !m.isLiveStep(carrier) {
				h.OlderRoots = slices.Clone(h.Holders) // Its children are born under its birth root again.
			}
			continue
		}
		h.Holders = append(h.Holders, command.Root)
		m.grants.add(birth, h)
		grant := &pb.Grant{Carrier: key, Root: command.Root, Shard: command.Shard}
		m.feeds.enqueue(m.bornPartitions(carrier, birth), &pb.FeedItem{Grant: grant})
		if command.Tie == pb.Tie_TIE_OLDER_ROOT {
			h.OlderRoots = append(h.OlderRoots, command.Root)
			// A sink tries the last grant first, and a step must act under the root that its parent acts under.
			m.grantBirthRoot(carrier, birth)
		}
		if isNamed {
			m.note(timeMs, command.Actor, "rebind", carrier.String(), "to "+root.String())
		}
	}
	for i, key := range command.Carriers {
		if errs[i] == nil {
			m.anchorMissedSteps(ident.CarrierFromKey(key), command.Root)
		}
	}
	return errs
}
