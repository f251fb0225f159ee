//go:build !linux

package local

// AwaitStopped does not wait, since only Linux can look at a child without reaping it.
func AwaitStopped(int) error { return nil }
