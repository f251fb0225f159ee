package node

import (
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/rootfence/rootfence/internal/server/config"
)

// tune applies the settings that the environment does not override.
func tune(settings config.Runtime, log *slog.Logger) {
	if settings.HugePages {
		if err := useHugePages(); err != nil {
			log.Warn("running without huge pages, which costs more CPU", "error", err)
		}
	}
	if settings.MaxProcs > 0 && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(settings.MaxProcs)
	}
	if settings.GCPercent > 0 && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(settings.GCPercent)
	}
}
