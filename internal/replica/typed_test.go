package replica_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// cannedSender answers every call alike.
type cannedSender struct {
	reply proto.Message
	err   error
}

func (s cannedSender) Call(_ topology.GroupID, _ proto.Message, _ replica.CallOptions, done replica.Reply) {
	done(s.reply, s.err)
}

func TestACallGivesItsReplyOrAnError(t *testing.T) {
	renewed := &pb.Renewed{Length: 7}
	for name, c := range map[string]struct {
		sender cannedSender
		reply  *pb.Renewed
		reason reason.Reason
	}{
		"a reply":      {sender: cannedSender{reply: renewed}, reply: renewed},
		"a refusal":    {sender: cannedSender{err: reason.Overloaded.Errorf("busy")}, reason: reason.Overloaded},
		"another type": {sender: cannedSender{reply: &pb.Empty{}}, reason: reason.OutcomeUnknown},
		"neither":      {reason: reason.OutcomeUnknown},
	} {
		calls := 0
		replica.Call(c.sender, 1, &pb.Renew{}, replica.CallOptions{}, func(reply *pb.Renewed, err error) {
			calls++
			if reply != c.reply || reason.Of(err) != c.reason {
				t.Errorf("%s: got %v and %v", name, reply, err)
			}
		})
		if calls != 1 {
			t.Errorf("%s: called back %d times", name, calls)
		}
	}
}

func TestARefusalCarriesNoMessage(t *testing.T) {
	var message proto.Message
	var err error
	answer := replica.AnswerTo(&pb.Renew{}, func(m proto.Message, e error) { message, err = m, e })
	answer(nil, reason.Overloaded.Errorf("busy"))
	if message != nil || reason.Of(err) != reason.Overloaded {
		t.Errorf("got %#v and %v", message, err)
	}
}
