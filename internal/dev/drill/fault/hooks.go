package fault

import (
	"debug/buildinfo"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/internal/base/atomicfile"
)

// hasHooks reports whether the program, or this one if none is named, was built with the tag "faults".
func hasHooks(program string) bool {
	if program == "" {
		program, _ = os.Executable()
	}
	build, err := buildinfo.ReadFile(program)
	if err != nil {
		return false
	}
	for _, setting := range build.Settings {
		if setting.Key == "-tags" && slices.Contains(strings.Split(setting.Value, ","), "faults") {
			return true
		}
	}
	return false
}

// setHooks tells the node how slow its disk is and how wrong its clock, through the file that such a build watches.
func (n *node) setHooks() error {
	path := filepath.Join(n.DataDir, "faults.json")
	settings := fmt.Appendf(nil,
		`{"slow_disk_ms": %d, "clock_step_ms": %d}`, n.syncDelay.Milliseconds(), n.clockStep.Milliseconds())
	return atomicfile.Write(path, settings, 0o600)
}
