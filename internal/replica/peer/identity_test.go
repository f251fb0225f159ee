package peer_test

import (
	"crypto/tls"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/peer"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

// versionOne returns the TLS settings with which version 1 dials and listens.
func versionOne(c peer.Config) *tls.Config {
	return &tls.Config{
		Certificates: []tls.Certificate{c.Certificate}, RootCAs: c.Authorities, ServerName: peer.ServerName,
		NextProtos: []string{"rootfence-peer/1"},
	}
}

func TestVersionOneIsNoPeerInEitherDirection(t *testing.T) {
	c := newCluster(t)
	listener := tls.NewListener(listen(t), versionOne(c.config(3)))
	c.entry(3).PeerAddress = listener.Addr().String()
	member := c.start(1)

	if dialled, err := tls.Dial("tcp", c.entry(1).PeerAddress, versionOne(c.config(2))); err == nil {
		dialled.Close()
		t.Error("version 1 finished a handshake")
	}

	member.Send(3, replica.LaneRaft, []byte("entry"))
	accepted := must.Get(listener.Accept())
	defer accepted.Close()
	must.Do(t, accepted.SetDeadline(time.Now().Add(timeout)))
	_, _ = accepted.Write([]byte{0})
	if frames, _ := io.ReadAll(accepted); len(frames) > 0 {
		t.Errorf("version 1 was sent %q", frames)
	}

	c.start(2).reach(member, "upgraded")
}

func TestACertificateSaysWhatItsNodeHosts(t *testing.T) {
	c := newCluster(t)
	member := c.start(1)
	c.start(2).reach(member, "hello")
	if got := member.Certified(2); !slices.Equal(got, []string{"s", topology.KindAuthority}) ||
		member.Certified(3) != nil {
		t.Errorf("node 2 is certified for %q, and node 3 for %q", got, member.Certified(3))
	}
}

func TestARetiredCAIsCutOffWithoutARestart(t *testing.T) {
	c := newCluster(t)
	member := c.start(1)
	other := c.start(2)
	other.reach(member, "before")
	c.plan.Map.Retired = &apiv1.RetiredSecrets{Authorities: must.Get(c.plan.AuthorityDigests())}
	member.SetMap(c.currentMap())
	other.failToReach(1, member)
}
