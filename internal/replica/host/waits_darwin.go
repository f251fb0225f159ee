package host

import (
	"context"
	"time"
)

// sampleWaits notes nothing, since this system cannot tell a wait for a processor from one for Go's scheduler.
func sampleWaits(context.Context, func(time.Duration)) error { return nil }
