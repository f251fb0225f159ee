package httpguard

import (
	"hash/maphash"
	"net/http"
	"strings"
	"sync/atomic"
)

// nameUse is all that some header rules say of one name, whatever the request. Most requests have the same few
// names, so the rules are asked once for each.
type nameUse struct {
	name  string
	roles role
	// owners is the credential's value for the header, or "".
	owners string
	// miscounted is why the header must not pass, as checkCount says, or nil.
	miscounted error
}

// role is a set of things that can be true of a name.
type role uint16

const (
	// roleOfProxy is isProxys, and roleMisspelt a name that servers could take for one of setByProxy.
	roleOfProxy role = 1 << iota
	roleMisspelt
	// roleDefault is allowed at every service, and roleListed at this one.
	roleDefault
	roleListed
	// roleLeftOut passes for none, unless it is listed.
	roleLeftOut
	// rolePublic has a value in the credential that agents may know.
	rolePublic
	// roleCounts is changesMeaning now, and roleCountsForGood under the first rules that passed the header.
	roleCounts
	roleCountsForGood
	// roleInQuestions must go with every question about the request.
	roleInQuestions
	// roleMiscounted is refused by checkCount, and roleUnknown is neither listed nor the proxy's.
	roleMiscounted
	roleUnknown
)

func (u *nameUse) is(r role) bool { return u.roles&r != 0 }

// knownNames remembers the names that were last asked about. Agents choose names, so each takes one of two places,
// and may push another out.
type knownNames [256]atomic.Pointer[nameUse]

// maxKnownName bounds the memory of knownNames.
const maxKnownName = 128

var namesSeed = maphash.MakeSeed()

// useOf is for rules that no longer change.
func (h *headerRules) useOf(name string) *nameUse {
	at := uint8(maphash.String(namesSeed, name))
	first, second := &h.known[at], &h.known[at^1]
	earlier := first.Load()
	if earlier != nil && earlier.name == name {
		return earlier
	}
	if use := second.Load(); use != nil && use.name == name {
		return use
	}
	use := h.findUse(strings.Clone(name)) // The name may be a part of a request's memory.
	if len(name) <= maxKnownName {
		if first.Store(use); earlier != nil {
			second.Store(earlier)
		}
	}
	return use
}

func (h *headerRules) findUse(name string) *nameUse {
	use, spelled := &nameUse{name: name, miscounted: h.checkCount(name)}, withHyphens(name)
	isPublic := false
	if h.credential != nil {
		if use.owners, isPublic = h.credential.Sets(spelled); use.owners == "" {
			use.owners, isPublic = h.credential.Sets(name)
		}
	}
	counts := h.changesMeaning(name)
	add := func(r role, holds bool) {
		if holds {
			use.roles |= r
		}
	}
	add(roleOfProxy, isProxys(name))
	add(roleMisspelt, spelled != name && setByProxy.has(spelled))
	add(roleDefault, incidental.has(name) || changeMeaning.has(name))
	add(roleListed, h.isListed(name))
	add(roleLeftOut, leftOut.has(name) && !h.isListed(name))
	add(rolePublic, isPublic)
	add(roleCounts, counts)
	add(roleCountsForGood, h.firstWith(name).changesMeaning(name))
	add(roleInQuestions, h.tenant.has(name) && counts && !changeMeaning.has(name) || choosesVersion(name))
	add(roleMiscounted, use.miscounted != nil)
	add(roleUnknown, !use.is(roleListed|roleOfProxy))
	return use
}

// rolesIn returns the roles that any of the headers has.
func (h *headerRules) rolesIn(header http.Header) (all role) {
	for name := range header {
		all |= h.useOf(name).roles
	}
	return all
}

// pick returns the headers that have the role, or nil.
func (h *headerRules) pick(header http.Header, r role) http.Header {
	return pick(header, func(name string) bool { return h.useOf(name).is(r) })
}
