package httpguard

import (
	"bytes"
	"net/http"
	"slices"

	"golang.org/x/net/http/httpguts"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/internal/wire/declared"
)

// The owner's lists say which headers a key stands for, and they can change while a key is in use.

// headerRules returns the present rules, with those of each earlier list.
func (c Config) headerRules(from origin, credential *outbound.Credential) (*headerRules, error) {
	of := func(c Config, lists *apiv1.ProxySettings) (*headerRules, error) {
		if c, _ = c.with(lists, false); from.secrets.Signs() {
			c = c.withS3Headers()
		}
		return newHeaderRules(c, credential)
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
	return present, nil
}

// digests are a request's.
type digests struct {
	// present is what it is admitted with.
	present []byte
	// earlier are what it would have been admitted with before, newest first.
	earlier []earlierDigest
	// lasting is what its upstream key is made from. No change of the lists changes it, or a repeat would act twice.
	lasting []byte
	// withoutHeaders takes the place of lasting for a guard.RootScope.
	withoutHeaders []byte
}

type earlierDigest struct {
	digest []byte
	// ofOldVersion says that version 1 or 2 made it so, and not an earlier list.
	ofOldVersion bool
}

// digests takes those of the request's line with its body, and with its parts if it has any.
func (h *headerRules) digests(header http.Header, ofBytes, ofParts []byte) digests {
	d := digests{withoutHeaders: ofBytes}
	if ofParts != nil {
		d.withoutHeaders = ofParts
	}
	with := func(counts func(name string) bool) []byte {
		if meaningful := pick(header, counts); meaningful != nil {
			return digestWithHeaders(d.withoutHeaders, meaningful)
		}
		return d.withoutHeaders
	}
	add := func(digest []byte, ofOldVersion bool) {
		isKnown := func(e earlierDigest) bool { return bytes.Equal(e.digest, digest) }
		if !bytes.Equal(digest, d.present) && !slices.ContainsFunc(d.earlier, isKnown) {
			d.earlier = append(d.earlier, earlierDigest{digest, ofOldVersion})
		}
	}
	// A header that is refused may have been allowed. Without it, the request would pass for one that never had it.
	d.present = with(func(name string) bool { return h.changesMeaning(name) || h.isRefused(header, name) })
	if d.lasting = d.present; len(h.former) > 0 {
		d.lasting = with(h.isInUpstreamKey)
	}
	for _, then := range slices.Backward(h.former) {
		// Lists that refused the request made no row for it. Those that overlook more could find another request's.
		misleads := func(name string) bool {
			return then.isRefused(header, name) || h.changesMeaning(name) && !then.changesMeaning(name)
		}
		if pick(header, misleads) == nil {
			add(with(then.changesMeaning), false)
		}
	}
	add(d.withoutHeaders, true)
	add(ofBytes, true)
	return d
}

// isInUpstreamKey is true of a header that changes the meaning now, or did when it first passed.
func (h *headerRules) isInUpstreamKey(name string) bool {
	first := slices.IndexFunc(h.former, func(then *headerRules) bool { return then.isListed(name) })
	return h.changesMeaning(name) || first >= 0 && h.former[first].changesMeaning(name)
}

func (h *headerRules) isListed(name string) bool {
	return incidental.has(name) || changeMeaning.has(name) || h.allowedByOwner.has(name)
}

// isRefused reports a header of the request that forUpstream neither passes nor leaves out.
func (h *headerRules) isRefused(header http.Header, name string) bool {
	if h.isListed(name) || isProxys(name) || httpguts.HeaderValuesContainsToken(header["Connection"], name) {
		return false
	}
	_, err := h.passes(name, header[name])
	return err != nil
}
