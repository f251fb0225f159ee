package mcpguard

import (
	"errors"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/toolserver"
)

func TestAnAgentIsToldOfDroppedNotifications(t *testing.T) {
	behind := newQueue()
	talk := &conversation{queue: behind}
	params := mcpwire.Fields{"data": strings.Repeat("x", maxQueued)}
	large := mcpwire.Notification("notifications/message", params.Object())
	for _, want := range []any{nil, int64(1), int64(2)} {
		behind.put(large)
		if got := talk.noteDropped(mcpwire.Fields{})[metaDropped]; got != want {
			t.Errorf("a call's answer counts %v dropped notifications, want %v", got, want)
		}
	}

	g := &Gateway{listeners: newListeners(nil), streaming: t.Context()}
	l := &listener{agent: toolserver.Agent{Session: "slow"}, queue: behind}
	out := newResponder(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), "GET", "/", nil), nil)
	if err := g.stream(t.Context(), out, l); !errors.Is(err, errFellBehind) || !g.listeners.HasLeft(l.agent) {
		t.Errorf("the stream ended with %v, and its session has ended: %t", err, g.listeners.HasLeft(l.agent))
	}
}
