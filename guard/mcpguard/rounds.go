package mcpguard

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

// A server may act and then answer input_required, and the agent then sends the call again with that input.
// So each round of a call is an effect with a key of its own, and a repeat of a round gets that round's answer.
//
// Nothing that the server or the agent writes tells a repeat from the next round: a server may give the same
// requestState twice, or none, and a person may answer a repeated question differently. So the gateway writes the
// next round's number into the requestState, which a client must send back unchanged, and takes it out again.

const (
	// roundMark begins such a state. The number follows, then a slash, and then the server's own state as JSON, if any.
	roundMark  = "rootfence/round/"
	stateField = "requestState"
	firstRound = 1
)

var errChangedState = reason.Invalid.Errorf("the requestState has been changed; send it back exactly as it came")

// takeRound sets the request's round, and gives its params the state that the server wrote.
func (q *request) takeRound() error {
	q.round = firstRound
	marked, found := strings.CutPrefix(q.params.Text(stateField), roundMark)
	if !found {
		return nil
	}
	number, state, _ := strings.Cut(marked, "/")
	round, err := strconv.ParseUint(number, 10, 30)
	isOneValue := json.Valid([]byte(state)) && checkJSON([]byte(state)) == nil
	if err != nil || round <= firstRound || state != "" && !isOneValue {
		return errChangedState
	}
	q.round = int(round)
	if delete(q.params, stateField); state != "" {
		q.params[stateField] = json.RawMessage(state)
	}
	return nil
}

// keyOfRound returns the ledger's key for this round of the call that has the agent's key.
func (q *request) keyOfRound(key string) string {
	if q.round == firstRound {
		return key
	}
	suffix := fmt.Sprintf("~rf~round-%d", q.round)
	if len(key)+len(suffix) > limits.Key {
		return fmt.Sprintf("%x%s", sha256.Sum256([]byte(key)), suffix)
	}
	return key + suffix
}

// withNextRound returns a result that asks for input, with the state that the agent is to send back.
func (q *request) withNextRound(result mcpwire.Object) mcpwire.Object {
	return result.With(mcpwire.Fields{stateField: fmt.Sprintf("%s%d/%s", roundMark, q.round+1, result[stateField])})
}
