package incident

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"
)

// piecesAhead is how many pieces of one item wait to be consumed. With callsAtOnce it bounds the memory of an export.
const piecesAhead = 4

// piece is a value that may still be in the making. Calling it waits for the value.
type piece[T any] func() (T, error)

// making starts to make a piece on a goroutine of its own.
func making[T any](work piece[T]) piece[T] {
	var data T
	done := make(chan error, 1)
	go func() {
		var err error
		data, err = work()
		done <- err
	}()
	return func() (T, error) {
		err := <-done
		return data, err
	}
}

// inOrder produces n items concurrently, each as any number of pieces, and consumes the pieces one
// at a time, in order. consume gets the item's place, and the piece's place in the item.
func inOrder[T any](
	ctx context.Context, n int, produce func(ctx context.Context, i int, emit func(piece[T]) error) error,
	consume func(i, place int, data T) error,
) error {
	workers, running := errgroup.WithContext(ctx)
	items := make(chan chan piece[T], callsAtOnce)
	workers.Go(func() error {
		defer close(items)
		for i := range n {
			pieces := make(chan piece[T], piecesAhead)
			if err := send(running, items, pieces); err != nil {
				return err
			}
			workers.Go(func() error {
				defer close(pieces)
				emit := func(p piece[T]) error { return send(running, pieces, p) }
				if err := produce(running, i, emit); err != nil {
					// In its place in the order, so that no later item is written after a hole.
					return emit(func() (none T, _ error) { return none, err })
				}
				return nil
			})
		}
		return nil
	})
	workers.Go(func() error {
		i := 0
		for pieces := range items {
			err := drain(pieces, func(place int, data T) error { return consume(i, place, data) })
			if err != nil || running.Err() != nil {
				// A producer that was cancelled ends its item early, which must not pass for its end.
				return cmp.Or(err, running.Err())
			}
			i++
		}
		return nil
	})
	return workers.Wait()
}

func drain[T any](pieces <-chan piece[T], consume func(place int, data T) error) error {
	place := 0
	for p := range pieces {
		data, err := p()
		if err == nil {
			err = consume(place, data)
		}
		if err != nil {
			return err
		}
		place++
	}
	return nil
}

func send[T any](ctx context.Context, to chan<- T, value T) error {
	select {
	case to <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
