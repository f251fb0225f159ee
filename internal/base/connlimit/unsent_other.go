//go:build !linux

package connlimit

// LimitUnsent is needed only on Linux, which wakes a writer late.
func (*Conn) LimitUnsent(int) {}
