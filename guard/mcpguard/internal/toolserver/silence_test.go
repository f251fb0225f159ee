package toolserver

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/guard/internal/spool"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/test/must"
)

func TestACallThatTimedOutEnds(t *testing.T) {
	for name, c := range map[string]struct {
		script   string
		patience time.Duration
		isEnded  bool
	}{
		"the first ping is lost": {
			`read call; read lost; while read ping; do echo "$ping" | sed 's/"method":"ping"/"result":{}/'; done`,
			time.Hour, false,
		},
		"the server is stuck": {`sleep 600`, pingInterval, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &Server{command: []string{"sh", "-c", c.script}, log: slog.New(slog.DiscardHandler)}
			p, output, err := s.startProcess()
			must.Do(t, err)
			defer p.stop()
			p.patience = c.patience
			go p.read(output, spool.NewRoom(s.log), func(mcpwire.Object) {})
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			call := mcpwire.Notification("tools/call", nil).With(mcpwire.Fields{"id": newID()})
			_, err = p.exchange(ctx, 0, call, http.Header{gate.AttemptHeader: {"1"}}, nil, nil)
			if !errors.Is(err, ErrNoAnswer) || p.hasEnded() != c.isEnded {
				t.Errorf("got %v, and the server has ended: %v", err, p.hasEnded())
			}
		})
	}
}
