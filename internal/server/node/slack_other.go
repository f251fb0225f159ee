//go:build !linux

package node

import "time"

// SetTimerSlack does nothing, since only Linux has the setting.
func SetTimerSlack(time.Duration) error { return nil }
