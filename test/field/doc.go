// Package field puts real processes through faults that other systems have met in
// production, through the three failures of scale, and through bad disks.
//
// A test of a reported fault cites the report. Those that need an exact interleaving
// are in internal/core/sink/view_test.go, and the torn log is in test/sim/torn_test.go.
package field
