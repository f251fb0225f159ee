// Package thismachine names the machine that a process runs on, for proofs that hold on one machine only.
package thismachine

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"os"
	"sync"
)

// Name returns the host name, followed by the machine under the host where that name is not enough.
// A Pod keeps its host name when it moves, and its process on the old machine may still run.
func Name() (string, error) {
	host, err := os.Hostname()
	under := os.Getenv("ROOTFENCE_MACHINE")
	if under == "" && os.Getenv("KUBERNETES_SERVICE_HOST") != "" {
		under = thisBoot()
	}
	if under == "" {
		return host, err
	}
	return host + "@" + under, err
}

// thisBoot is the kernel's boot id. Without one, no other process counts as being on this machine.
var thisBoot = sync.OnceValue(func() string {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return cmp.Or(string(bytes.TrimSpace(boot)), rand.Text())
})
