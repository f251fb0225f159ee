package incident

import (
	"context"
	"errors"
	"testing"
)

func TestNothingIsWrittenAfterAHole(t *testing.T) {
	const items, pieces, broken = 5 * callsAtOnce, 2 * piecesAhead, 3 * callsAtOnce
	failure, consumed := errors.New("the partition is down"), 0
	err := inOrder(t.Context(), items, func(_ context.Context, i int, emit func(piece[int]) error) error {
		for place := range pieces {
			if i == broken && place == 1 {
				return failure
			}
			if err := emit(making(func() (int, error) { return i*pieces + place, nil })); err != nil {
				return err
			}
		}
		return nil
	}, func(i, place, value int) error {
		if value != consumed || value != i*pieces+place {
			t.Errorf("piece %d of item %d is %d, want %d", place, i, value, consumed)
		}
		consumed++
		return nil
	})
	if !errors.Is(err, failure) || consumed != broken*pieces+1 {
		t.Fatalf("consumed %d pieces, and ended with %v", consumed, err)
	}
}
