//go:build !unix

package outbound

// isQuiet cannot tell here, so no connection is used twice.
func (*socket) isQuiet() bool { return false }
