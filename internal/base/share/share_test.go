package share_test

import (
	"testing"

	"github.com/rootfence/rootfence/internal/base/share"
)

func TestHoardersInTurnLeaveRoomForANewcomer(t *testing.T) {
	const limit = 1 << 16
	used := 0
	for hoarder := range limit / 16 {
		own := 0
		for ; share.Fits(1, own, used, limit); own++ {
			used++
		}
		if own == 0 || own > limit/2 || hoarder == 0 && own != limit/2 || hoarder < 60 && own < limit/1024 {
			t.Fatalf("hoarder %d got %d", hoarder, own)
		}
	}
	if share.Fits(1, 0, limit, limit) || share.Fits(limit/2+1, 0, 0, limit) {
		t.Error("a newcomer may pass the limit, or take over half")
	}
}
