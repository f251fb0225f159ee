// Package share has the one rule by which roots divide a bounded resource.
package share

// Fits reports whether a holder of own, out of used in all, may take more of a resource that has a limit.
//
// Nobody may hold more than is left free, so one holder gets at most half. Holders that come in turn would
// halve the rest down to nothing, so the last eighth is kept for small ones, and half of that for those with nothing.
func Fits(more, own, used, limit int) bool {
	const smallHolders = 1024
	switch free := limit - used - more; {
	case own == 0:
		return free >= 0 && more <= limit/2
	case own+more <= limit/smallHolders:
		return free >= limit/16
	default:
		return free >= max(own+more, limit/8)
	}
}
