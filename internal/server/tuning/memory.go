package tuning

import (
	"errors"
	"log/slog"
	"math"
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// collectorPercent of a container's limit is the collector's. The rest is for the program's code and the kernel.
const collectorPercent = 85

// AdoptMemoryLimit sets the collector's limit from the container's, unless the environment has set one.
// It returns the limit, or 0 if there is none.
func AdoptMemoryLimit(log *slog.Logger) int64 {
	if os.Getenv("GOMEMLIMIT") == "" {
		switch limit, err := memlimit.FromCgroup(); {
		case err == nil:
			debug.SetMemoryLimit(int64(limit / 100 * collectorPercent))
		case !errors.Is(err, memlimit.ErrNoLimit) && !errors.Is(err, memlimit.ErrNoCgroup) &&
			!errors.Is(err, memlimit.ErrCgroupsNotSupported):
			log.Warn("the container's memory limit cannot be read; set GOMEMLIMIT if it has one", "error", err)
		}
	}
	if limit := debug.SetMemoryLimit(-1); limit != math.MaxInt64 {
		return limit
	}
	return 0
}
