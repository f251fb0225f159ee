package replica

import (
	"testing"

	"github.com/rootfence/rootfence/internal/replica/frames"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

func TestOnlyAnOlderProgramWithALogNeedsAdoption(t *testing.T) {
	for name, c := range map[string]struct {
		version topology.Version
		last    uint64
		needs   bool
	}{
		"release 0.4.0":                  {1, 9, true},
		"an absent replica of any other": {1, 0, false},
		"release 0.5.0, held back":       {4, 9, true},
		"release 0.5.0, unclaimed":       {4 | 1<<13, 9, true},
		"release 0.5.0":                  {5, 9, true},
		"release 0.6.0":                  {6, 9, true},
		"release 0.7.0":                  {7, 9, false},
		"this release, just adopted":     {adoptedVersion, 9, false},
		"the next release":               {topology.HighestVersion + 1, 9, false},
	} {
		sent := greeting{report: &report{version: c.version, last: position{1, c.last}}}.frame(frames.Answer, 1)
		body := &codec.Reader{Rest: sent[len(frames.New(frames.Answer, 1, 0)):]}
		if got := readGreeting(body).report.needsAdoption(); got != c.needs || body.Failed {
			t.Errorf("%s needs adoption: %t", name, got)
		}
	}
}
