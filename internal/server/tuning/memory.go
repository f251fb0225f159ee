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

// AdoptMemoryLimit sets the collector's limit to MemoryLimit, and returns that.
func AdoptMemoryLimit(log *slog.Logger) int64 {
	limit, err := MemoryLimit()
	if err != nil {
		log.Warn("the container's memory limit cannot be read; set GOMEMLIMIT if it has one", "error", err)
	}
	if limit != 0 {
		debug.SetMemoryLimit(limit)
	}
	return limit
}

// MemoryLimit returns the environment's limit for the collector, or else a part of the container's, or else 0.
func MemoryLimit() (_ int64, err error) {
	if os.Getenv("GOMEMLIMIT") == "" {
		var limit uint64
		switch limit, err = memlimit.FromCgroup(); {
		case err == nil:
			return int64(limit / 100 * collectorPercent), nil
		case errors.Is(err, memlimit.ErrNoLimit), errors.Is(err, memlimit.ErrNoCgroup),
			errors.Is(err, memlimit.ErrCgroupsNotSupported):
			err = nil
		}
	}
	if limit := debug.SetMemoryLimit(-1); limit != math.MaxInt64 {
		return limit, err
	}
	return 0, err
}
