//go:build !faults

package host

import "github.com/rootfence/rootfence/internal/replica"

// injectFaults does nothing in the normal build.
func injectFaults(*Config) func(*replica.Config) { return func(*replica.Config) {} }
