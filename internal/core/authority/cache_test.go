package authority

import (
	"testing"

	"github.com/rootfence/rootfence/internal/wire/pb"
)

func TestTheCacheWeighsEachListOfOrdinals(t *testing.T) {
	ordinals := make([]uint32, carriersPerSeal)
	set := &pb.CarrierSet{Births: []*pb.Siblings{{Ordinals: ordinals}}}
	for name, record := range map[string]*pb.RootRecord{
		"finished":          {Finished: set},
		"stopped":           {Stopped: set},
		"a seal's carriers": {Stop: &pb.StopRecord{Ordinals: ordinals}},
		"still listed":      {Sealed: &pb.Sealed{Listed: ordinals}},
	} {
		if got := weighRoot(record); got < 4*len(ordinals) {
			t.Errorf("%s: %d ordinals weigh %d bytes", name, len(ordinals), got)
		}
	}
}
