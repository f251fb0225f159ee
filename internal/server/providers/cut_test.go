package providers

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/replicatest"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

// keeper remembers the last question about a signal.
type keeper struct {
	layout *topology.Map
	asked  *pb.FindSignal
}

func (k *keeper) Map() *topology.Map                        { return k.layout }
func (k *keeper) LeaderOf(topology.GroupID) topology.NodeID { return 1 }

func (k *keeper) Call(_ topology.GroupID, request proto.Message, _ replica.CallOptions, done replica.Reply) {
	k.asked = request.(*pb.FindSignal)
	done(&pb.SignalState{}, nil)
}

// A leader refuses a request with a field that it does not know.
func TestALeaderOfVersion4IsNotAskedAboutAToken(t *testing.T) {
	for version, want := range map[topology.Version]string{topology.FourthVersion: "", topology.FifthVersion: "token"} {
		layout := proto.CloneOf(replicatest.Map(1, 1, 1).Proto)
		layout.ClusterVersion = uint32(version)
		k := &keeper{layout: must.Get(topology.New(layout))}
		c := &cutter{caller: k, keeper: &relay.Call{To: k.layout.Groups[0]}, token: []byte("token")}
		if err := c.checkNotDone(t.Context()); err != nil || string(k.asked.Token) != want {
			t.Errorf("at version %d it asks %v (%v)", version, k.asked, err)
		}
	}
}

func TestAProvidersWordsKeepNoKey(t *testing.T) {
	key := "rfk_" + strings.Repeat("0", 64)
	s := &signal{kind: "credential-compromise", note: "found " + key, labels: []*pb.SubjectLabel{{Value: "ada"}}}
	if got := s.reason(); !strings.HasSuffix(got, "found rfk_…") {
		t.Errorf("the reason is %q", got)
	}
}
