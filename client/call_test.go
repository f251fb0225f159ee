package client

import (
	"testing"
	"time"
)

// In the middle of a handover the former leader says that it knows no leader, as one does that is cut off.
func TestASlowCallHasItsGraceInAHandover(t *testing.T) {
	client, now := newClient(Config{}), time.Minute
	defer client.Close()
	former, successor := client.nodeAt("http://127.0.0.1:1"), client.nodeAt("http://127.0.0.1:2")
	former.opinion.Store(&opinion{askedAt: now})
	g := &group{client: client, id: 1}
	g.lead.Store(&lead{members: []*node{former, successor}, leader: successor, learntAt: now, replacedAt: now})
	sent := now - time.Second
	c := &call{ctx: t.Context(), group: g, attempt: attempt{port: former.main, routedAt: sent, sentAt: sent}}
	if why := c.whyLeave(now+handoverGrace, false); why != "" {
		t.Errorf("it leaves within the grace, because %s", why)
	}
	if c.whyLeave(now+handoverGrace+1, false) == "" {
		t.Error("it stays after the grace")
	}
}

func TestALastAttemptStaysWithAFormerLeaderThatKnowsItsSuccessor(t *testing.T) {
	const none, itself, next = 0, 1, 2
	client, replaced := newClient(Config{}), time.Minute
	defer client.Close()
	former, successor := client.nodeAt("http://127.0.0.1:1"), client.nodeAt("http://127.0.0.1:2")
	former.id.Store(itself)
	g, sent, now := &group{client: client, id: 1}, replaced-time.Second, replaced+time.Second
	members := []*node{former, successor}
	g.lead.Store(&lead{members: members, leader: successor, learntAt: replaced, replacedAt: replaced})
	c := &call{
		ctx: t.Context(), group: g, options: Options{Once: true},
		attempt: attempt{port: former.main, routedAt: sent, sentAt: sent},
	}
	for _, row := range []struct {
		askedAt       instant
		named         uint64
		silent, stays bool
	}{
		{now, next, false, true}, {replaced, none, false, true},
		{now, next, true, false}, {now, none, false, false}, {now, itself, false, false},
	} {
		former.opinion.Store(&opinion{row.askedAt, map[uint32]uint64{1: row.named}})
		if why := c.whyLeave(now, row.silent); (why == "") != row.stays {
			t.Errorf("%+v: the reason to leave is %q", row, why)
		}
	}
}
