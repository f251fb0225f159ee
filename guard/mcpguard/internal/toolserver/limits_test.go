package toolserver

import (
	"bufio"
	"context"
	"errors"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/test/must"
)

func TestACallThatEndsInMidLineNeverArrives(t *testing.T) {
	theirs, ours, err := os.Pipe()
	must.Do(t, err)
	defer theirs.Close()
	p, lines := &process{input: ours, writing: make(chan struct{}, 1)}, bufio.NewReader(theirs)
	ctx, giveUp := context.WithCancel(t.Context())
	go func() {
		_, _ = lines.Peek(1)
		giveUp()
	}()
	large := mcpwire.Notification("first", mcpwire.Fields{"pad": strings.Repeat("x", 4<<20)}.Object())
	if err := p.send(ctx, large, nil); !errors.Is(err, ErrNoAnswer) {
		t.Fatalf("got %v", err)
	}
	go func() {
		_ = p.send(t.Context(), mcpwire.Notification("second", nil), nil)
		ours.Close()
	}()
	broken, next := must.Get(mcpwire.ReadLine(lines, nil)), must.Get(mcpwire.ReadLine(lines, nil))
	if broken.Message() != nil || next.Message().Method() != "second" {
		t.Errorf("the server read %.50s and %.50s", broken.Bytes, next.Bytes)
	}
}

func TestARootWithManySessionsLosesItsOwn(t *testing.T) {
	table := &sessions{server: &Server{life: t.Context()}, byAgent: map[Agent]*session{}}
	defer table.server.workers.Wait()
	add := func(birth ident.Root, n int) Agent {
		agent := Agent{ident.Carrier{Birth: birth}, strconv.Itoa(n)}
		table.makeRoom(agent.Carrier)
		table.byAgent[agent] = table.newSession(agent)
		table.byAgent[agent].lastUsed = time.Unix(int64(n), 0)
		return agent
	}
	quiet := add("quiet", 0)
	for n := range 2 * maxSessionsPerRoot {
		add("runaway", n+1)
	}
	if len(table.byAgent) != maxSessionsPerRoot+1 || table.byAgent[quiet] == nil {
		t.Errorf("%d sessions are left, and the quiet root has %v", len(table.byAgent), table.byAgent[quiet])
	}
	for n := range maxSessions {
		add(ident.Root(strconv.Itoa(n)), n+1)
	}
	if len(table.byAgent) != maxSessions {
		t.Errorf("%d sessions are left", len(table.byAgent))
	}
}
