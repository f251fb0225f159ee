package local

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"time"
)

// Ports come from below the range that Linux and macOS give to outgoing
// connections, one of which could otherwise take the port of a node that is down.
// They are claimed in blocks, by binding the UDP port at the start of each, so
// that a cluster in another process passes over them too.
const (
	lowestPort  = 10240
	highestPort = 32767
	blockSize   = 64

	claimAttempts = 200
	// releaseWait is how long the processes of an earlier run get to finish dying.
	releaseWait = 3 * time.Second
)

// PortRange is whole blocks of loopback ports.
type PortRange struct {
	First  int `json:"first"`
	Blocks int `json:"blocks"`
}

// Has reports whether the port is in the range.
func (r PortRange) Has(port int) bool { return r.First <= port && port < r.First+r.Blocks*blockSize }

type closers []io.Closer

func (cs closers) Close() (err error) {
	for _, c := range cs {
		err = errors.Join(err, c.Close())
	}
	return err
}

func address(port int) string { return net.JoinHostPort(loopback, strconv.Itoa(port)) }

// ClaimPorts finds at least count ports on which nothing listens, and keeps other clusters off them
// until the claim is closed.
func ClaimPorts(count int) (PortRange, io.Closer, error) {
	r := PortRange{Blocks: (count + blockSize - 1) / blockSize}
	starts := (highestPort+1-lowestPort)/blockSize - r.Blocks + 1
	for range min(claimAttempts, max(0, starts)) {
		r.First = lowestPort + blockSize*rand.IntN(starts)
		claim, err := r.claim()
		if err == nil && r.unused() {
			return r, claim, nil
		}
		claim.Close()
	}
	return r, nil, fmt.Errorf(
		"no run of %d ports is free between %d and %d; stop other clusters, or ask for fewer nodes",
		count, lowestPort, highestPort)
}

// claim returns what it could claim, even with an error.
func (r PortRange) claim() (closers, error) {
	var claimed closers
	for block := range r.Blocks {
		socket, err := net.ListenPacket("udp", address(r.First+block*blockSize))
		if err != nil {
			return claimed, err
		}
		claimed = append(claimed, socket)
	}
	return claimed, nil
}

func (r PortRange) unused() bool {
	for i := range r.Blocks * blockSize {
		if checkFree(address(r.First+i)) != nil {
			return false
		}
	}
	return true
}

func checkFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

// awaitRelease tries to take something until it works or releaseWait has passed.
func awaitRelease(ctx context.Context, take func() error) error {
	ctx, cancel := context.WithTimeout(ctx, releaseWait)
	defer cancel()
	return poll(ctx, func() (bool, error) {
		err := take()
		return err == nil, err
	})
}

// poll calls try until it is done or ctx ends, and returns its last error.
func poll(ctx context.Context, try func() (done bool, err error)) error {
	tick := time.NewTicker(20 * time.Millisecond)
	defer tick.Stop()
	for {
		done, err := try()
		if done {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-tick.C:
		}
	}
}
