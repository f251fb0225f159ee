//go:build linux || darwin

package spool

import "syscall"

// freeBytes returns the free space of a directory's file system, or 0 if there is no such directory.
func freeBytes(dir string) int64 {
	var stat syscall.Statfs_t
	if syscall.Statfs(dir, &stat) != nil {
		return 0
	}
	return int64(stat.Bavail * uint64(stat.Bsize))
}
