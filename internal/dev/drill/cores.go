package drill

import (
	"fmt"
	"runtime"

	"github.com/rootfence/rootfence/internal/base/priority"
)

// keepApart moves this process to the last of its cores, and returns the others. With 0 it does nothing.
// In an overload the generator's retries would otherwise take the cores of the product that they are meant to test.
func keepApart(own int) (others []int, err error) {
	if own == 0 {
		return nil, nil
	}
	cores, err := priority.Cores()
	if err != nil {
		return nil, fmt.Errorf("--generator-cores: %w", err)
	}
	if own < 0 || own >= len(cores) {
		return nil, fmt.Errorf("--generator-cores is %d, and the drill has %d cores; leave the cluster at least one",
			own, len(cores))
	}
	defer runtime.SetDefaultGOMAXPROCS()
	return cores[:len(cores)-own], priority.KeepTo(cores[len(cores)-own:])
}
