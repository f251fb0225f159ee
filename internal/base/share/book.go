package share

// Book divides a limit among holders, by the rule of Fits. The zero value is empty. Its user guards it.
type Book[Holder comparable] struct {
	used int
	held map[Holder]int
}

// Held returns what the holder has.
func (b *Book[Holder]) Held(holder Holder) int { return b.held[holder] }

// Used returns what all have.
func (b *Book[Holder]) Used() int { return b.used }

// Take gives the holder more, and reports false if that does not fit.
func (b *Book[Holder]) Take(holder Holder, more, limit int) bool {
	own := b.held[holder]
	if !Fits(more, own, b.used, limit) {
		return false
	}
	if b.held == nil {
		b.held = map[Holder]int{}
	}
	b.held[holder], b.used = own+more, b.used+more
	return true
}

// Give takes back what Take gave.
func (b *Book[Holder]) Give(holder Holder, less int) {
	b.used -= less
	if own := b.held[holder] - less; own > 0 {
		b.held[holder] = own
	} else {
		delete(b.held, holder)
	}
}
