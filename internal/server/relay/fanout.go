package relay

import (
	"sync"

	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

// Concurrently does n things at once, the last on the caller's goroutine, and returns the error of each.
func Concurrently(n int, do func(i int) error) []error {
	failures := make([]error, n)
	run := func(i int) {
		defer rpc.Survive(&failures[i])
		failures[i] = do(i)
	}
	var others sync.WaitGroup
	for i := range n {
		if i == n-1 {
			run(i)
		} else {
			others.Go(func() { run(i) })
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
