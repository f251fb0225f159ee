package supervisor

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// relays are programs that have another run below a daemon or on another machine, where it outlives them.
var relays = []string{
	"docker", "docker-compose", "com.docker.cli", "podman", "podman-remote", "podman-compose", "nerdctl", "ctr",
	"crictl", "kubectl", "oc", "lxc", "incus", "machinectl", "systemd-run", "flatpak-spawn", "ssh",
}

// Unseen says why the server's helpers cannot be seen, or is "". Call NoteServer first.
func (p *Process) Unseen() string {
	if p.supervisor == "" {
		return "" // HasHelpers is then always true.
	}
	for below := []string{p.supervisor}; len(below) > 0; below = below[1:] {
		// A script has its name only in the first, and a program that was run through a link only in the second.
		called, _ := os.ReadFile(filepath.Join("/proc", below[0], "comm"))
		program, _ := os.Readlink(filepath.Join("/proc", below[0], "exe"))
		for _, name := range []string{strings.TrimSpace(string(called)), filepath.Base(program)} {
			if slices.Contains(relays, name) {
				return "it runs behind " + name
			}
		}
		children, _ := childrenOf(below[0])
		below = append(below, children...)
	}
	if p.outside {
		return "its answers come from a process that the command has not started"
	}
	return ""
}
