// Package share has the one rule by which roots divide a bounded resource.
package share

// Fits reports whether a holder of own, out of used in all, may take more of a resource that has a limit.
//
// Nobody may hold more than is left free. So one holder gets at most half, n greedy
// ones at most n/(n+1), and there is room for a newcomer whatever they do.
func Fits(more, own, used, limit int) bool { return own+more <= limit-used-more }
