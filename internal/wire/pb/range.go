package pb

// A nil Range is empty.

// Has reports whether the number is in the range.
func (r *Range) Has(n uint64) bool { return r != nil && r.First <= n && n <= r.Last }

// With returns the least range that has both.
func (r *Range) With(other *Range) *Range {
	switch {
	case r == nil:
		return other
	case other == nil:
		return r
	}
	return &Range{First: min(r.First, other.First), Last: max(r.Last, other.Last)}
}
