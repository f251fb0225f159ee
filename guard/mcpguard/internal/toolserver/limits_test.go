package toolserver

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/guard/internal/gate"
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
	if err := p.send(ctx, large, http.Header{gate.AttemptHeader: {"1"}}); !errors.Is(err, ErrNoAnswer) {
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
		agent := Agent{Carrier: ident.Carrier{Birth: birth}, Session: strconv.Itoa(n)}
		table.makeRoom(agent.Carrier)
		table.byAgent[agent] = table.newSession(Client{Agent: agent})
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

func TestASessionThatHasEndedNeverBeginsAgain(t *testing.T) {
	table := &sessions{server: &Server{life: t.Context()}, byAgent: map[Agent]*session{}}
	carrier := ident.Carrier{Birth: ident.NewRoot("root", 1), Ordinal: 1}
	var clients []Client
	for n := range 3 * remembered {
		agent := Agent{Carrier: carrier, Session: strconv.Itoa(n)}
		client := Client{Agent: agent, Stamp: Stamp{"run", table.stamped.Add(1)}}
		s := table.newSession(client)
		s.conn.session = "at the server"
		table.drop(client.Agent, s)
		clients = append(clients, client)
	}
	for _, client := range clients {
		if s, _ := table.take(t.Context(), client); s != nil {
			t.Fatalf("session %s began again", client.Session)
		}
	}
}
