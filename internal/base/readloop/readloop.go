// Package readloop reads thousands of sockets from a few goroutines.
//
// Go's poller wakes a thread for each message that arrives, and hides how long messages wait. A busy loop reads all
// that has arrived once a millisecond, and divides its time among the kinds of caller when it cannot keep up.
//
// Invariants:
//   - A Socket is an ordinary connection, except while its own goroutine is inside Lend.
//   - Whatever may have to wait, such as a Write or a deadline for reads, ends the loan first. No byte is lost.
//   - Lend returns only when the loop has stopped calling the reader, so the reader's state needs no lock.
package readloop

import "syscall"

// ErrDrained is what a lent socket's Read returns in place of waiting. It is temporary, so TLS keeps its state.
const ErrDrained = syscall.EAGAIN

// Pressure tells a reader how well its loop keeps up.
type Pressure uint8

const (
	// Calm is a loop that keeps up.
	Calm Pressure = iota
	// Behind is one whose sockets wait long. The reader should refuse the work of those who have some under way.
	Behind
	// Shedding is a turn that such a loop takes beyond its share of time. The reader should refuse all that it can.
	Shedding
)

// Line is one of the queues in which sockets wait for their loop. Each gets an even share of a busy loop's time.
type Line uint8

const (
	// OneAtATime is for a caller that can send nothing more until it has its answer.
	OneAtATime Line = iota
	// Pipelined is for a caller whose messages gather while it waits, which makes each cheaper to read.
	Pipelined
	lineCount
)

// Guest is a kind of costly work that is done outside the loops, and that gets a share of their rounds.
type Guest uint8

const (
	// Request is a call that has a goroutine of its own. The oldest goes first.
	Request Guest = iota
	// Handshake is the start of a connection. The newest goes first, so that a health check passes a crowd.
	Handshake
	guestCount
)

// Reader reads its socket until ErrDrained, and must not block. It returns false to end the loan.
type Reader func(Pressure) (keep bool)
