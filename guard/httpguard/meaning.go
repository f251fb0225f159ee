package httpguard

import (
	"bytes"
	"errors"
	"net/http"
	"slices"

	"golang.org/x/net/http/httpguts"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/reason"
)

// The owner's lists say which headers a key stands for, and they can change while a key is in use.

// headerRules returns the present rules, with those of each earlier list.
func (c Config) headerRules(from origin, credential *outbound.Credential) (*headerRules, error) {
	of := func(c Config, lists *apiv1.ProxySettings) (*headerRules, error) {
		configured := c.AllowHeaders
		if c, _ = c.with(lists, false); from.secrets.Signs() {
			c = c.withS3Headers()
		}
		rules, err := newHeaderRules(c, credential)
		if err == nil && len(from.settings.GetConfiguredHeaders()) > 0 {
			rules.configured = namesOf(configured)
			rules.checked = namesOf(slices.Concat(firstAllowed(from.settings), lists.GetAllowHeaders()))
		}
		return rules, err
	}
	present, err := of(c, from.settings)
	if err != nil {
		return nil, err
	}
	former := from.settings.GetFormerHeaders()
	if len(from.settings.GetConfiguredHeaders()) > 0 {
		// This node's own lists may be an edit that the cluster has yet to note.
		former = append(slices.Clone(former), declared.LastHeaders(from.settings))
	}
	for _, lists := range former {
		then := c
		for _, configured := range lists.ConfiguredHeaders {
			then.AllowHeaders, then.VaryingHeaders = configured.AllowHeaders, configured.VaryingHeaders
		}
		rules, err := of(then, lists)
		if err != nil {
			return nil, err
		}
		present.former = append(present.former, rules)
	}
	// An edit that the cluster has yet to note counts as a change already.
	present.changes = len(former)
	own := &apiv1.ProxySettings{AllowHeaders: c.AllowHeaders, VaryingHeaders: c.VaryingHeaders}
	if slices.ContainsFunc(from.settings.GetConfiguredHeaders(), func(lists *apiv1.ProxySettings) bool {
		return proto.Equal(lists, own)
	}) {
		// These lists need not be the last that were noted: a rolling edit is under way, or one was undone.
		present.changes = unknownChanges
		for i, then := range former {
			if len(then.ConfiguredHeaders) > 0 && proto.Equal(then.ConfiguredHeaders[0], own) &&
				slices.Equal(then.AllowHeaders, from.settings.GetAllowHeaders()) &&
				slices.Equal(then.VaryingHeaders, from.settings.GetVaryingHeaders()) {
				present.changes = i
			}
		}
	}
	return present, nil
}

// digests are a request's.
type digests struct {
	// present is what it is admitted with.
	present []byte
	// lasting is what its upstream key is made from. No change of the lists changes it, or a repeat would act twice.
	lasting []byte
	// withoutHeaders takes the place of lasting for a guard.RootScope.
	withoutHeaders []byte
	// ofBytes is that too, but for a multipart body, of which it has the boundary.
	ofBytes []byte
	// bodies has what present is made from, and then what another proxy may have made it from.
	bodies [][]byte
}

// partsDigest is that of a request's line and its body's parts, or has no sum.
type partsDigest struct {
	sum []byte
	// isLate is for a Content-Type that names another type too. Its upstream key is made from its bytes for good,
	// and an earlier release may have admitted it with that digest too.
	isLate bool
}

// withHeaders returns a digest with those of the request's headers that count.
func withHeaders(digest []byte, header http.Header, counts func(name string) bool) []byte {
	if meaningful := pick(header, counts); meaningful != nil {
		return digestWithHeaders(digest, meaningful)
	}
	return digest
}

// digests takes those of the request's line with its body, and with its parts if it has any.
func (h *headerRules) digests(header http.Header, ofBytes []byte, parts partsDigest) digests {
	d := digests{withoutHeaders: ofBytes, ofBytes: ofBytes, bodies: [][]byte{ofBytes}}
	switch {
	case parts.sum == nil:
	case !parts.isLate:
		d.withoutHeaders, d.bodies[0] = parts.sum, parts.sum
	default:
		d.bodies = [][]byte{parts.sum, ofBytes}
	}
	d.present = h.admitted(d.bodies[0], header)
	d.lasting = withHeaders(d.withoutHeaders, header, func(name string) bool {
		return h.useOf(name).is(roleCountsForGood)
	})
	return d
}

// admitted returns a digest with the headers that count now.
// One that is refused may have been allowed. Without it, the request would pass for one that never had it.
func (h *headerRules) admitted(digest []byte, header http.Header) []byte {
	return withHeaders(digest, header, func(name string) bool {
		use := h.useOf(name)
		return use.is(roleCounts) || use.isRefusedIn(header)
	})
}

// earlierDigest is one that a request would have been admitted with before.
type earlierDigest struct {
	digest []byte
	// isOfItsTime is set if another request has that digest today. Only a row's answer can then show whose it is.
	isOfItsTime func(kept []byte) bool
}

// earlierDigests returns them newest first.
func (h *headerRules) earlierDigests(header http.Header, d digests) (all []earlierDigest) {
	add := func(digest []byte, isOfItsTime func([]byte) bool) {
		at := slices.IndexFunc(all, func(e earlierDigest) bool { return bytes.Equal(e.digest, digest) })
		switch {
		case bytes.Equal(digest, d.present):
		case at < 0:
			all = append(all, earlierDigest{digest, isOfItsTime})
		case all[at].isOfItsTime != nil && isOfItsTime != nil:
			other := all[at].isOfItsTime
			all[at].isOfItsTime = func(kept []byte) bool { return other(kept) || isOfItsTime(kept) }
		}
	}
	for _, body := range d.bodies {
		add(h.admitted(body, header), nil)
		for changes, then := range slices.Backward(h.former) {
			overlooks := func(name string) bool { return h.changesMeaning(name) && !then.changesMeaning(name) }
			switch {
			case pick(header, func(name string) bool { return then.useOf(name).isRefusedIn(header) }) != nil:
			case pick(header, overlooks) == nil:
				add(withHeaders(body, header, then.changesMeaning), nil)
			case changes != h.changes:
				add(withHeaders(body, header, then.changesMeaning), func(kept []byte) bool {
					a := restore(kept)
					return a.withheld == nil && a.listChanges == changes
				})
			}
		}
	}
	add(d.withoutHeaders, isOfOldVersion)
	add(d.ofBytes, isOfOldVersion)
	return all
}

// firstWith returns the first rules under which the header was passed on, or else the present ones.
func (h *headerRules) firstWith(name string) *headerRules {
	for _, then := range h.former {
		if then.isListed(name) && !then.isEditedIn(name) {
			return then
		}
	}
	return h
}

func (h *headerRules) checkCounts(header http.Header) error {
	for name := range header {
		if err := h.useOf(name).miscounted; err != nil {
			return err
		}
	}
	return nil
}

// checkCount refuses a header that the owner allowed as a varying one, and has since made count. Upstream keys do not
// stand for it, so two requests that differ in it could be one effect. `service set` refuses such a change beforehand.
// The same goes for one that was left out at first.
func (h *headerRules) checkCount(name string) error {
	// The varying prefix may have been meant only for the header's neighbours.
	if by := h.varying.closeness(name); by > 0 && by < h.tenant.closeness(name) && !incidental.has(name) {
		return reason.Forbidden.Errorf("%s is in allowHeaders, and yet a wider entry of varyingHeaders covers it; "+
			"if it may vary, the service's owner must name it there too, and otherwise add another service", name)
	}
	if h.changesMeaning(name) && !changeMeaning.has(name) && h.firstWith(name).varying.has(name) {
		return reason.Forbidden.Errorf("%s began as a varying header, and cannot be made to count; "+
			"the service's owner must put it back in varyingHeaders, or add another service", name)
	}
	if leftOut.has(name) && h.firstWith(name).isEditedIn(name) {
		return reason.Forbidden.Errorf("%s was left out at first, and an edit of node.json cannot make it count; "+
			"the service's owner must move it to varyingHeaders, or allow it with `rootfence service set`", name)
	}
	return nil
}

func (h *headerRules) isListed(name string) bool {
	return incidental.has(name) || changeMeaning.has(name) || h.allowedByOwner.has(name)
}

// isRefusedIn reports a header of the request that is not allowed, and that forUpstream does not leave out.
func (u *nameUse) isRefusedIn(header http.Header) bool {
	if u.is(roleListed|roleOfProxy) || httpguts.HeaderValuesContainsToken(header["Connection"], u.name) {
		return false
	}
	_, err := u.passes(header[u.name])
	return errors.Is(err, errNotAllowed)
}
