package generations

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/objectstore"
)

// candidate is one of the places that a restore was given.
type candidate struct {
	location string
	// source is nil if it offers nothing, and failure then says why.
	source  *Source
	failure error
	// newest is its last restore point that can be read, whole or not. It may be nil.
	generation uint32
	newest     *archive.Point
	notes      []departure
	answered   []string
}

// FindSource reads and checks the newest restore point that an archive has in any of its places. It changes nothing.
func FindSource(ctx context.Context, r Restore) (_ *Source, err error) {
	var pinned *certificate.Trust
	if r.TrustFile != "" {
		if pinned, err = certificate.ReadTrust(r.TrustFile); err != nil {
			return nil, err
		}
	}
	var places []*candidate
	for _, location := range append([]string{r.Location}, r.Also...) {
		setting, err := config.NewArchive(location, 0)
		if err != nil {
			return nil, err
		}
		isSame := func(c *candidate) bool { return objectstore.Same(c.location, setting.Location) }
		if slices.ContainsFunc(places, isSame) {
			continue
		}
		store, err := objectstore.Open(ctx, setting.Location)
		if err != nil {
			return nil, err
		}
		c := &candidate{location: setting.Location}
		if c.failure = c.look(store, r.Interrupted); c.failure == nil {
			c.source, c.failure = findSource(store, pinned, r)
		}
		places = append(places, c)
	}
	source, err := choose(places, r.Older)
	if err != nil {
		return nil, fmt.Errorf("nothing was restored or changed: %w", err)
	}
	source.oldNodes, source.withoutClaim = r.OldNodes, r.WithoutClaim
	return source, nil
}

// hasOldPlace reports that the place which a move began at is among those given.
func (r Restore) hasOldPlace(from string) bool {
	return slices.ContainsFunc(append([]string{r.Location}, r.Also...), func(location string) bool {
		return len(r.Also) > 0 && objectstore.Same(location, from)
	})
}

func (c *candidate) look(store archive.Store, interrupted *config.Plan) (err error) {
	if c.generation, err = newestBeside(store, interrupted); err != nil {
		return err
	}
	f := folder{store, c.generation}
	if c.newest, err = f.newestPoint(); err != nil {
		return err
	}
	c.notes, c.answered, err = f.departures()
	return err
}

// compareHistory needs no clock, since each group numbers its batches in its own log, wherever it uploads them.
// Only between two batches of an idle cluster does the time decide.
func compareHistory(a, b *archive.Point) int {
	batches := func(p *archive.Point) (sum uint64) {
		for _, at := range p.Positions {
			sum += at.Last.GetNumber()
		}
		return sum
	}
	return cmp.Or(cmp.Compare(a.Map.Generation, b.Map.Generation), cmp.Compare(batches(a), batches(b)),
		cmp.Compare(a.ControlVersion, b.ControlVersion), cmp.Compare(a.TimeMs, b.TimeMs))
}

// choose returns the source with the most history. Without older, no place that may have more is left out.
func choose(places []*candidate, older bool) (*Source, error) {
	var best *candidate
	for _, c := range places {
		if c.source != nil && (best == nil || compareHistory(c.source.Point, best.source.Point) > 0) {
			best = c
		}
	}
	if best == nil {
		return nil, places[0].failure
	}
	s := best.source
	s.Location, s.NotClaimed = best.location, map[string]error{}
	for _, c := range places {
		if c.newest != nil && c.generation <= s.Map.Generation && s.Keys.Of(c.newest.Map.ClusterId) == nil {
			return nil, fmt.Errorf("%s and %s are the archives of different clusters", c.location, best.location)
		}
		if c != best && c.mayHaveMore(s) {
			if !older && c.failure != nil {
				return nil, fmt.Errorf("%s may have later history than %s: %w", c.location, best.location, c.failure)
			}
			s.PassedOver = true
		}
		if c.generation == 0 {
			s.NotClaimed[c.location] = c.failure
		} else if c != best {
			s.Others, s.nextGeneration = append(s.Others, c.location), max(s.nextGeneration, c.generation+1)
		}
		if s.MovedTo = cmp.Or(s.MovedTo, c.leftFor(places)); s.MovedTo != "" && !older {
			return nil, fmt.Errorf("the archive was being moved from %s to %s, which may have later history; add "+
				"--also-from with that place or its backup or, if it is lost, add --older-point to take what is here",
				c.location, s.MovedTo)
		}
	}
	return s, nil
}

func (c *candidate) mayHaveMore(s *Source) bool {
	return c.newest == nil || compareHistory(c.newest, s.Point) > 0
}

// leftFor returns a place that one of the candidate's notes names, and that is not among those given, or "".
func (c *candidate) leftFor(places []*candidate) string {
	for _, note := range c.notes {
		if !slices.ContainsFunc(places, func(other *candidate) bool {
			return slices.Contains(other.answered, note.id) || objectstore.Same(other.location, note.To)
		}) {
			return note.To
		}
	}
	return ""
}
