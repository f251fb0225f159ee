package history

import (
	"maps"
	"slices"

	"github.com/rootfence/rootfence/certificate"
)

// Children returns the names of the children whose tokens a client has.
func (c *Carrier) Children() []string { return slices.Sorted(maps.Keys(c.children)) }

// FinalCarriers returns the manifest in the root's final certificate, and those in its seals'.
func (r *Root) FinalCarriers() []certificate.Carrier {
	carriers := slices.Clip(r.final.Carriers)
	for _, stop := range r.stops {
		if stop.members != nil {
			carriers = append(carriers, stop.final.Carriers...)
		}
	}
	return carriers
}

// answerExpired reports that two receipts differ only in an upstream's answer which the archive may have taken away.
// An answer that was on its way then can arrive later than one without it.
func (h *History) answerExpired(a, b Receipt) bool {
	expired := h.AnswersExpire && a.Attempt != 0 && h.roots[a.Root].asked.seen && (a.Result == "" || b.Result == "")
	a.Result = b.Result
	return expired && a == b
}

// Child returns the child with that name.
func (c *Carrier) Child(name string) *Carrier { return c.children[name] }
