package archive

import (
	"errors"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/rootfence/rootfence/reason"
)

// errGivenUp is the error of a read whose pack is missing, and is part of a loss that an operator has accepted.
var errGivenUp = reason.Unavailable.Errorf("the answer was in an archive that is lost, and has been given up")

// IsGivenUp reports that a read has failed for good.
func IsGivenUp(err error) bool { return errors.Is(err, errGivenUp) }

// GivenUpName is that of the object which records such a loss.
func GivenUpName(generation uint32) string {
	return GenerationFolder(generation) + "/accepted-loss.json"
}

// NewestGivenUp reads the newest record of a loss, which has all of the earlier ones. Its error may be ErrMissing.
func NewestGivenUp(store Store, generation uint32) (name string, text []byte, err error) {
	for err = ErrMissing; generation > 0 && errors.Is(err, ErrMissing); generation-- {
		name = GivenUpName(generation)
		text, err = store.Get(name, 0, MaxObject)
	}
	return name, text, err
}

// hasAcceptedLoss reads little, since a store's patience grows with the length.
func (f Folder) hasAcceptedLoss() (bool, error) {
	for generation := f.Generation; generation > 0; generation-- {
		if err := f.has(GivenUpName(generation)); !errors.Is(err, ErrMissing) {
			return err == nil, err
		}
	}
	return false, nil
}

// packError is a store's error for one pack.
type packError struct {
	error
	name      string
	afterLoss bool
}

func (e packError) Unwrap() error { return e.error }

// explain returns what the callers of a failed read get.
func (f Folder) explain(cause error) error {
	if pack, ok := errors.AsType[packError](cause); ok && errors.Is(pack, ErrMissing) && f.hasGivenUp(pack) {
		return errGivenUp
	}
	return unavailable(cause)
}

// hasGivenUp goes by the record's list. Until the record has one, it covers all that was written before it, except
// the packs that the place had when the loss was accepted.
func (f Folder) hasGivenUp(pack packError) bool {
	var record struct {
		Objects []string `json:"objects"`
		Kept    []string `json:"kept"`
	}
	if _, text, err := NewestGivenUp(f.Store, f.Generation); err != nil || json.Unmarshal(text, &record) != nil {
		return false
	}
	if record.Objects != nil {
		return slices.Contains(record.Objects, pack.name)
	}
	return !pack.afterLoss && !slices.Contains(record.Kept, pack.name)
}
