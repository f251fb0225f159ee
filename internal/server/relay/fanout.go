package relay

import (
	"sync"

	"github.com/rootfence/rootfence/reason"
)

// Concurrently does n things at once, the last on the caller's goroutine, and returns the error of each.
func Concurrently(n int, do func(i int) error) []error {
	failures := make([]error, n)
	var others sync.WaitGroup
	for i := range n {
		if i == n-1 {
			failures[i] = do(i)
		} else {
			others.Go(func() { failures[i] = do(i) })
		}
	}
	others.Wait()
	return failures
}

// LeastSettled returns the first error that may have had an effect, or else
// the first that is worth a retry, or else the first.
func LeastSettled(failures []error) error {
	var worst error
	for _, err := range failures {
		switch r := reason.Of(err); {
		case r.Uncertain():
			return err
		case worst == nil, r.Temporary() && !reason.Of(worst).Temporary():
			worst = err
		}
	}
	return worst
}
