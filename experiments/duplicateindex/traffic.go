package main

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/ledger"
)

const (
	batchSize       = 100
	carriersPerRoot = 300
	effectsPerMs    = 50
)

type effect struct {
	root ident.Root
	row  ledger.Row
	// last marks the effect that ends its root's life.
	last bool
}

// traffic makes committed effects with random keys and no results. The root of rank k has weight 1/k.
type traffic struct {
	source  *rand.ChaCha8
	random  *rand.Rand
	roots   []ident.Root
	ages    []int
	weights []float64
	born    int
	made    int64
	batch   [batchSize]effect
	first   effect
}

func newTraffic() *traffic {
	t := &traffic{source: rand.NewChaCha8([32]byte{}), ages: make([]int, *roots)}
	t.random = rand.New(t.source)
	var sum float64
	for rank := range *roots {
		sum += 1 / float64(rank+1)
		t.roots, t.weights = append(t.roots, t.newRoot()), append(t.weights, sum)
	}
	return t
}

func (t *traffic) newRoot() ident.Root {
	t.born++
	return ident.NewRoot(fmt.Sprintf("run-%08d", t.born), 1)
}

func (t *traffic) next() []effect {
	var key [128]byte
	for i := range t.batch {
		e := &t.batch[i]
		rank, _ := slices.BinarySearch(t.weights, t.random.Float64()*t.weights[len(t.weights)-1])
		e.root = t.roots[rank]
		t.ages[rank]++
		e.last = t.ages[rank] == *lifetime
		if e.last {
			t.roots[rank], t.ages[rank] = t.newRoot(), 0
		}
		random := key[:(*keyBytes+1)/2]
		_, _ = t.source.Read(random)
		t.made++
		e.row = ledger.Row{
			Carrier: ident.Carrier{Birth: e.root, Ordinal: 1 + t.random.Uint32N(carriersPerRoot)},
			Key:     hex.AppendEncode(e.row.Key[:0], random)[:*keyBytes],
			Outcome: ident.Committed, TimeMs: 1_800_000_000_000 + t.made/effectsPerMs,
		}
		_, _ = t.source.Read(e.row.PayloadDigest[:])
		if t.made == 1 {
			t.first = *e
			t.first.row.Key = bytes.Clone(e.row.Key)
		}
	}
	return t.batch[:]
}
