package measure

import (
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// Histogram counts waits by their upper bound in microseconds, to three significant
// digits. It rounds up, so it never makes a limit look met. Two add without loss.
type Histogram map[int64]int64

const infinite = math.MaxInt64

// Add counts one wait, which is record.Never if the request never finished.
func (h Histogram) Add(wait time.Duration) {
	if wait == record.Never {
		h[infinite]++
		return
	}
	micros, step := int64(max(wait, 0)+time.Microsecond-1)/1000, int64(1)
	for micros > 1000*step {
		step *= 10
	}
	h[(micros+step-1)/step*step]++
}

// Merge adds other's counts.
func (h Histogram) Merge(other Histogram) {
	for bound, n := range other {
		h[bound] += n
	}
}

// Count returns the number of waits.
func (h Histogram) Count() (n int64) {
	for _, count := range h {
		n += count
	}
	return n
}

// Percentile returns the least wait, in milliseconds, that p percent are within. It is 0 if there are none.
func (h Histogram) Percentile(p int64) Value {
	rank := (h.Count()*p + 99) / 100
	for _, bound := range slices.Sorted(maps.Keys(h)) {
		rank -= h[bound]
		if rank > 0 {
			continue
		}
		if bound == infinite {
			return Infinite
		}
		return Value(bound) / 1000
	}
	return 0
}

// Value is a measure. NaN, which JSON spells null, means that it could not be measured.
type Value float64

// Infinite is the wait of a request that never finished. JSON has no infinity,
// so it is the number 1e308, which any reader compares as above every limit.
const Infinite Value = 1e308

// Unmeasured returns the value of a measure that could not be taken. It meets no limit.
func Unmeasured() Value { return Value(math.NaN()) }

func millis(wait time.Duration) Value {
	if wait == record.Never {
		return Infinite
	}
	return Value(wait.Microseconds()) / 1000
}

// MarshalJSON implements json.Marshaler.
func (v Value) MarshalJSON() ([]byte, error) {
	if math.IsNaN(float64(v)) {
		return []byte("null"), nil
	}
	return json.Marshal(float64(min(v, Infinite)))
}

// UnmarshalJSON implements json.Unmarshaler.
func (v *Value) UnmarshalJSON(data []byte) error {
	*v = Unmeasured()
	return json.Unmarshal(data, (*float64)(v))
}

// String spells the value for people.
func (v Value) String() string {
	switch {
	case math.IsNaN(float64(v)):
		return "not measured"
	case v >= Infinite:
		return "infinite"
	case v >= 1000:
		return strconv.FormatFloat(float64(v), 'f', 0, 64)
	}
	return strconv.FormatFloat(float64(v), 'g', 4, 64)
}
