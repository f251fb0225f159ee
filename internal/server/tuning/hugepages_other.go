//go:build !linux

package tuning

import "context"

// UseHugePages does nothing on this system.
func UseHugePages(context.Context, int64) error { return nil }
