package control

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

// maxFormerHeaders bounds a service's earlier lists of headers, in bytes. Keys never expire, so none is dropped.
const maxFormerHeaders = 64 << 10

// changeHeaders keeps the lists from before a change, by which a proxy knows a retry and makes an upstream key.
func changeHeaders(before, after *apiv1.ProxySettings) error {
	lists := &apiv1.ProxySettings{AllowHeaders: before.GetAllowHeaders(), VaryingHeaders: before.GetVaryingHeaders()}
	isWithdrawn := func(name string) bool { return !slices.Contains(after.AllowHeaders, name) }
	// A request with a header that is allowed only now was refused before.
	onlyAdds := slices.Equal(lists.VaryingHeaders, after.VaryingHeaders) &&
		!slices.ContainsFunc(lists.AllowHeaders, isWithdrawn)
	isSame := func(then *apiv1.ProxySettings) bool { return proto.Equal(then, lists) }
	if !onlyAdds && !slices.ContainsFunc(after.FormerHeaders, isSame) {
		after.FormerHeaders = append(slices.Clone(after.FormerHeaders), lists)
	}
	var allowedEarlier []string
	for _, then := range after.FormerHeaders {
		for _, name := range then.VaryingHeaders {
			counts := overlaps(after.AllowHeaders, name) && !covers(after.VaryingHeaders, name)
			if counts && !covers(allowedEarlier, name) {
				return reason.Invalid.Errorf("%s has passed as a varying header, so the keys that the API was sent do "+
					"not stand for it, and with other keys a repeat would act twice; leave it varying, withdraw it, "+
					"or add another service that allows it", name)
			}
		}
		allowedEarlier = append(allowedEarlier, then.AllowHeaders...)
	}
	kept := &apiv1.ProxySettings{FormerHeaders: after.FormerHeaders}
	return limits.Count("bytes of earlier lists of headers", proto.Size(kept), maxFormerHeaders)
}

// covers reports whether a list has every header that an entry stands for. One that ends in "*" is a prefix.
func covers(list []string, entry string) bool {
	return slices.ContainsFunc(list, func(listed string) bool {
		prefix, isPrefix := strings.CutSuffix(strings.ToLower(listed), "*")
		return strings.EqualFold(listed, entry) || isPrefix && strings.HasPrefix(strings.ToLower(entry), prefix)
	})
}

// overlaps reports whether it has any.
func overlaps(list []string, entry string) bool {
	return covers(list, entry) ||
		slices.ContainsFunc(list, func(listed string) bool { return covers([]string{entry}, listed) })
}
