package objectstore

import (
	"context"

	"github.com/rootfence/rootfence/internal/core/archive"
)

// detached lets the calls of a store end with a context. Nothing can interrupt a call to a mount whose server is
// gone, so each runs on a goroutine that may be left behind.
type detached struct {
	store archive.Store
	life  context.Context
}

func await[T any](life context.Context, call func() (T, error)) (none T, _ error) {
	if err := life.Err(); err != nil {
		return none, err
	}
	var result T
	failure := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		failure <- err
	}()
	select {
	case err := <-failure:
		return result, err
	case <-life.Done():
		return none, life.Err()
	}
}

func (d detached) Put(name string, data []byte) error {
	_, err := await(d.life, func() (any, error) { return nil, d.store.Put(name, data) })
	return err
}

func (d detached) Create(name string, data []byte) error {
	_, err := await(d.life, func() (any, error) { return nil, d.store.Create(name, data) })
	return err
}

func (d detached) Get(name string, offset, length int64) ([]byte, error) {
	return await(d.life, func() ([]byte, error) { return d.store.Get(name, offset, length) })
}

func (d detached) List(folder string) ([]string, error) {
	return await(d.life, func() ([]string, error) { return d.store.List(folder) })
}
