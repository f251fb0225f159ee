package timing

import "time"

// Counts is what a histogram had at one moment, or has gained between two.
type Counts struct {
	Buckets [Buckets]uint64 `json:"buckets"`
	// Micros is the sum of all the times.
	Micros uint64 `json:"sum_us"`
}

// Plus returns the counts of both.
func (c Counts) Plus(other Counts) Counts {
	for i, n := range other.Buckets {
		c.Buckets[i] += n
	}
	c.Micros += other.Micros
	return c
}

// Since returns what has been added to earlier counts of the same histogram.
func (c Counts) Since(earlier Counts) Counts {
	for i, n := range earlier.Buckets {
		c.Buckets[i] -= min(n, c.Buckets[i])
	}
	c.Micros -= min(earlier.Micros, c.Micros)
	return c
}

// Count returns the number of times.
func (c Counts) Count() (all uint64) {
	for _, n := range c.Buckets {
		all += n
	}
	return all
}

// Mean is 0 if there are no times.
func (c Counts) Mean() time.Duration {
	return time.Duration(float64(c.Micros) / float64(max(c.Count(), 1)) * float64(time.Microsecond))
}

// Quantile estimates the time that a share of all are within, as if each bucket's were spread evenly.
// It is 0 if there are none.
func (c Counts) Quantile(share float64) time.Duration {
	rank, from := share*float64(c.Count()), time.Duration(0)
	for i, n := range c.Buckets[:Buckets-1] {
		if rank <= float64(n) && (n > 0 || rank == 0) {
			return from + time.Duration(rank/float64(max(n, 1))*float64(Bound(i)-from))
		}
		rank, from = rank-float64(n), Bound(i)
	}
	return from
}

// Typical returns the mean, but no less or more than the median's bucket takes. So it is exact for like times, and
// a few stalls hardly move it.
func (c Counts) Typical() time.Duration {
	bucket, least := bucketOf(c.Quantile(.5)), time.Duration(0)
	if bucket > 0 {
		least = Bound(bucket - 1)
	}
	return min(max(c.Mean(), least), Bound(bucket))
}
