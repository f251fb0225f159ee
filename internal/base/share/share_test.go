package share

import "testing"

func TestGreedyHoldersLeaveRoomForANewcomer(t *testing.T) {
	const limit = 1 << 16
	held, used := make([]int, 8), 0
	for i := range held {
		for Fits(1, held[i], used, limit) {
			held[i]++
			used++
		}
	}
	if held[0] != limit/2 || used >= limit || !Fits(100, 0, used, limit) {
		t.Fatalf("they hold %v of %d", held, limit)
	}
}
