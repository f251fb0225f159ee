// Package standin has the services that dev, demo and the drill put behind the fence.
//
// They use only the project's public packages, as a user's own services would.
// Payments, tickets and the generic ones are atomic. Mail and jobs are external:
// each acts on an upstream process, whose own record says what really happened.
package standin

import (
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/rootfence/rootfence/service"
)

// The handlers.
const (
	HandlerPayments = "payments"
	HandlerTickets  = "tickets"
	HandlerGeneric  = "generic"
	HandlerUpstream = "upstream"
	// HandlerUnresolved is HandlerUpstream with no resolver.
	HandlerUnresolved = "upstream-unresolved"
)

// CallsUpstream reports whether the handler acts on an upstream process.
func CallsUpstream(handler string) bool {
	return handler == HandlerUpstream || handler == HandlerUnresolved
}

// Names lists the stand-in services.
var Names = []string{
	"payments", "tickets", "mail", "jobs",
	"calendar", "storage", "search", "deploys", "chat", "orders", "contacts", "reports",
}

// Handler returns the handler of a stand-in service, or "" for any other name.
func Handler(serviceName string) string {
	switch {
	case serviceName == HandlerPayments || serviceName == HandlerTickets:
		return serviceName
	case serviceName == "mail" || serviceName == "jobs":
		return HandlerUpstream
	case slices.Contains(Names, serviceName):
		return HandlerGeneric
	}
	return ""
}

// Atomic returns the atomic service with that handler, or nil.
func Atomic(handler string) service.Atomic {
	switch handler {
	case HandlerPayments:
		return payments{}
	case HandlerTickets:
		return tickets{}
	case HandlerGeneric:
		return counter{}
	}
	return nil
}

// counter counts a partition's effects, and answers nothing.
type counter struct{}

func (counter) RootsShareNoState() {}

func (counter) Apply(state service.State, _ service.Effect) ([]byte, error) {
	count, _ := binary.Uvarint(state.Get("count"))
	state.Set("count", binary.AppendUvarint(nil, count+1))
	return nil, nil
}

// tickets numbers each root's tickets from 1, and answers with the number. A
// root's board has its count and the subjects of its newest tickets, so that
// the state follows the number of roots and not of effects.
type tickets struct{}

const (
	boardTickets = 4
	subjectBytes = 24
)

func (tickets) RootsShareNoState() {}

func (tickets) Apply(state service.State, effect service.Effect) ([]byte, error) {
	root := effect.Carrier.Birth.Name()
	board := make([]byte, 8+boardTickets*subjectBytes)
	copy(board, state.Get(root))
	number := binary.BigEndian.Uint64(board) + 1
	binary.BigEndian.PutUint64(board, number)
	subject := board[8+number%boardTickets*subjectBytes:][:subjectBytes]
	clear(subject[copy(subject, effect.Payload):])
	state.Set(root, board)
	return strconv.AppendUint(nil, number, 10), nil
}
