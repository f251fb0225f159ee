package certificate

import (
	"errors"
	"math"
	"math/bits"

	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/ident"
)

// Outcomes counts rows by outcome.
type Outcomes struct {
	Committed, Refused, Read, NotProcessed, Unknown, Abandoned uint64
}

// Of returns the count of an outcome, or nil for one that is not counted.
func (o *Outcomes) Of(outcome ident.Outcome) *uint64 {
	switch outcome {
	case ident.Committed:
		return &o.Committed
	case ident.Refused:
		return &o.Refused
	case ident.Read:
		return &o.Read
	case ident.NotProcessed:
		return &o.NotProcessed
	case ident.Unknown:
		return &o.Unknown
	case ident.Abandoned:
		return &o.Abandoned
	}
	return nil
}

// Total is the number of rows.
func (o *Outcomes) Total() uint64 {
	return o.Committed + o.Refused + o.Read + o.NotProcessed + o.Unknown + o.Abandoned
}

// Add adds the other counts to these.
func (o *Outcomes) Add(other *Outcomes) {
	o.Committed += other.Committed
	o.Refused += other.Refused
	o.Read += other.Read
	o.NotProcessed += other.NotProcessed
	o.Unknown += other.Unknown
	o.Abandoned += other.Abandoned
}

func (o *Outcomes) largest() uint64 {
	return max(o.Committed, o.Refused, o.Read, o.NotProcessed, o.Unknown, o.Abandoned)
}

// Tally is one carrier's rows under one epoch, at one partition.
type Tally struct {
	Carrier ident.Carrier
	Outcomes
}

type column struct {
	outcome ident.Outcome
	numbers *[]uint64
}

func columnsOf(c *leafv1.Counts) [6]column {
	return [...]column{
		{ident.Committed, &c.Committed}, {ident.Refused, &c.Refused}, {ident.Read, &c.Read},
		{ident.NotProcessed, &c.NotProcessed}, {ident.Unknown, &c.Unknown}, {ident.Abandoned, &c.Abandoned},
	}
}

// maxOrdinalGap is the longest run of zero bits in a bitmap of carriers. It keeps a leaf's size in step with its rows.
const maxOrdinalGap = 256

// PackCounts spells tallies, which ascend by carrier key, for a leaf about root.
func PackCounts(root ident.Root, tallies []Tally) []*leafv1.Counts {
	var packed []*leafv1.Counts
	start := 0
	for end := 1; end <= len(tallies); end++ {
		if end == len(tallies) || !SharesCounts(tallies[end-1].Carrier, tallies[end].Carrier) {
			packed, start = append(packed, packGroup(root, tallies[start:end])), end
		}
	}
	return packed
}

// SharesCounts reports that PackCounts keeps a carrier's tally with that of the one before it.
func SharesCounts(before, next ident.Carrier) bool {
	return next.Birth == before.Birth && next.Ordinal-before.Ordinal <= maxOrdinalGap
}

func packGroup(root ident.Root, tallies []Tally) *leafv1.Counts {
	first, last := tallies[0].Carrier, tallies[len(tallies)-1].Carrier
	c := &leafv1.Counts{FirstOrdinal: first.Ordinal, Carriers: make([]byte, (last.Ordinal-first.Ordinal)/8+1)}
	if first.Birth != root {
		c.BirthRoot, c.BirthEpoch = first.Birth.Name(), first.Birth.Epoch()
	}
	var sum Outcomes
	for i := range tallies {
		bit := tallies[i].Carrier.Ordinal - first.Ordinal
		c.Carriers[bit/8] |= 1 << (bit % 8)
		sum.Add(&tallies[i].Outcomes)
	}
	for _, column := range columnsOf(c) {
		if *sum.Of(column.outcome) == 0 {
			continue
		}
		numbers := make([]uint64, len(tallies))
		for i := range tallies {
			numbers[i] = *tallies[i].Of(column.outcome)
		}
		*column.numbers = numbers
	}
	return c
}

// AppendTallies appends the tallies that PackCounts spelled for a leaf about root.
func AppendTallies(tallies []Tally, root ident.Root, packed []*leafv1.Counts) ([]Tally, error) {
	for _, c := range packed {
		birth, err := root, error(nil)
		if c.BirthRoot != "" || c.BirthEpoch != 0 {
			birth, err = parseRoot(c.BirthRoot, c.BirthEpoch)
		}
		if err != nil {
			return nil, err
		}
		if !fitsColumns(c) {
			return nil, errors.New("its counts do not have one number for each carrier")
		}
		start := len(tallies)
		for at, set := range c.Carriers {
			for ; set != 0; set &= set - 1 {
				ordinal := c.FirstOrdinal + uint32(8*at+bits.TrailingZeros8(set))
				tallies = append(tallies, Tally{Carrier: ident.Carrier{Birth: birth, Ordinal: ordinal}})
			}
		}
		for _, column := range columnsOf(c) {
			for i, n := range *column.numbers {
				*tallies[start+i].Of(column.outcome) = n
			}
		}
	}
	return tallies, nil
}

// fitsColumns reports whether the bitmap has a carrier for each number, and no ordinal that overflows.
func fitsColumns(c *leafv1.Counts) bool {
	carriers, filled := 0, false
	for _, set := range c.Carriers {
		carriers += bits.OnesCount8(set)
	}
	for _, column := range columnsOf(c) {
		n := len(*column.numbers)
		if n != 0 && n != carriers {
			return false
		}
		filled = filled || n != 0
	}
	return filled && uint64(c.FirstOrdinal)+8*uint64(len(c.Carriers)) <= math.MaxUint32
}
