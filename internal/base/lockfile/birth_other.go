//go:build !linux

package lockfile

// birthTime gives none, since a copy may keep the original's on other systems.
func birthTime(int) string { return "" }
