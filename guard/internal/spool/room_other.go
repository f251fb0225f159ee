//go:build !linux && !darwin

package spool

import "math"

// freeBytes sets no bound on a system where no node runs, so there is no log to leave room for.
func freeBytes(string) int64 { return math.MaxInt64 }
