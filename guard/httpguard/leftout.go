package httpguard

import (
	"net/http"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// A request that has a header of leftOut passes without it. If that header came to count later, the same request would
// have another upstream key, and its repeat would act twice. If it never counted, two tenants could share a key.
// So such a header can be allowed only before the service's first request, which is held back meanwhile.

var errHeld = reason.Unavailable.Errorf("the service's owner is allowing a header; try again")

// checkNotHeld comes before the admission too, so that a request which is held back does not count as the first.
func (h *handler) checkNotHeld(header http.Header) error {
	if h.live.config.Held() && h.headers.pick(header, roleLeftOut) != nil {
		return errHeld
	}
	return nil
}

// checkStillLeftOut follows the admission, which a hold that comes later will find.
func (h *handler) checkStillLeftOut(header http.Header) error {
	left := h.headers.pick(header, roleLeftOut)
	if left == nil {
		return nil
	}
	// Each answer speaks for what is read after it: a hold ends with its change.
	if !h.live.hasSettings(h.onLoop) {
		return errStale
	}
	if err := h.checkNotHeld(left); err != nil {
		return err
	}
	now, err := h.live.currentFor(h.onLoop)
	if err == nil && pick(left, now.headers.changesMeaning) != nil {
		return errChanged
	}
	return err
}

// NewlyCounted returns a header, or a prefix, that the proxy has left out so far and the given settings
// would make count. It returns "" if there is none.
func NewlyCounted(before, given *apiv1.ProxySettings) string {
	settled := slices.Concat(given.GetVaryingHeaders(), firstAllowed(before))
	for _, lists := range append(slices.Clone(before.GetFormerHeaders()), before) {
		settled = slices.Concat(settled, lists.GetAllowHeaders(), lists.GetVaryingHeaders())
		for _, configured := range lists.GetConfiguredHeaders() {
			settled = append(settled, configured.VaryingHeaders...)
		}
	}
	passed := namesOf(settled)
	for _, entry := range given.GetAllowHeaders() {
		// Where two entries share any header, one of them has all of the other's.
		shared := slices.DeleteFunc(leftOut.entries(), func(e string) bool { return !newNames(entry).covers(e) })
		if leftOut.covers(entry) {
			shared = []string{entry}
		}
		if at := slices.IndexFunc(shared, func(e string) bool { return !passed.covers(e) }); at >= 0 {
			return shared[at]
		}
	}
	return ""
}

// firstAllowed returns the headers that the nodes' configuration allowed at first.
func firstAllowed(settings *apiv1.ProxySettings) []string {
	if configured := settings.GetConfiguredHeaders(); len(configured) > 0 {
		return configured[0].AllowHeaders
	}
	return nil
}

// isEditedIn reports a header that was left out until an edit of node.json allowed it. Nothing has checked that edit.
func (h *headerRules) isEditedIn(name string) bool {
	return leftOut.has(name) && h.configured.has(name) && !h.checked.has(name) && !h.varying.has(name)
}
