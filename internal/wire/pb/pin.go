package pb

import "bytes"

// Repeats reports that the pin is of the same request as an earlier one with its id.
func (p *Pin) Repeats(earlier *Pin) bool {
	sameKey := p.Actor == "" || earlier.Actor == "" || p.Actor == earlier.Actor
	return sameKey && bytes.Equal(p.Selector, earlier.Selector)
}
