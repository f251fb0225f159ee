package certificate

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

const endingsDomain = "rootfence endings v1\n"

// Ending says how a carrier had ended before the cut. It changes no bucket.
type Ending string

// The endings. A carrier with neither was still at work, as far as the authority knew.
const (
	// Finished is the carrier's own word that its work was over.
	Finished Ending = "finished"
	// Stopped means that an earlier stop had taken the carrier before it finished.
	Stopped Ending = "stopped"
)

// Endings has the carriers that had ended before the cut, by their positions in the manifest, ascending from 0.
type Endings struct {
	Finished []int `json:"finished,omitzero"`
	Stopped  []int `json:"stopped,omitzero"`
}

// Bind returns a manifest's digest that also covers the endings, which may be nil.
func (e *Endings) Bind(digest [32]byte) [32]byte {
	if e == nil {
		return digest
	}
	b := append([]byte(endingsDomain), digest[:]...)
	for _, positions := range [][]int{e.Finished, e.Stopped} {
		b = binary.AppendUvarint(b, uint64(len(positions)))
		for _, position := range positions {
			b = binary.AppendUvarint(b, uint64(position))
		}
	}
	return sha256.Sum256(b)
}

func (ev *evidence) addEndings(e *Endings) error {
	if e == nil {
		return nil
	}
	ev.manifestDigest = e.Bind(ev.manifestDigest)
	return cmp.Or(ev.markEnded(e.Finished, Finished), ev.markEnded(e.Stopped, Stopped))
}

func (ev *evidence) markEnded(positions []int, how Ending) error {
	for _, at := range positions {
		if at < 0 || at >= len(ev.carriers) || ev.carriers[at].ended != "" {
			return fmt.Errorf("its endings name position %d of the manifest twice, or there is none", at)
		}
		ev.carriers[at].ended = how
	}
	return nil
}
