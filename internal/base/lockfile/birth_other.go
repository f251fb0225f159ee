//go:build !linux

package lockfile

// BirthTime gives none, since a copy may keep the original's on other systems.
func BirthTime(int) string { return "" }
