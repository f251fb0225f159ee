package node_test

import (
	"fmt"
	"net/http"
	"os"
	"testing"

	"github.com/rootfence/rootfence/internal/server/config"
)

func TestTheRuntimeSettingsComeFromTheConfigurationAlone(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	t.Setenv("GOGC", "")
	cluster := startTickets(t)
	node := cluster.File.Nodes[0]
	var settings config.Settings
	check(t, config.ReadJSON(node.Config, &settings))
	settings.Runtime = config.Runtime{MaxProcs: 3, GCPercent: 170, TimerSlackMicros: 321}
	check(t, config.WriteJSON(node.Config, settings), cluster.Restart(node.Name), cluster.WaitReady(t.Context()))
	check(t, expect(node.URL+"/metrics", "", http.StatusOK,
		"\ngo_sched_gomaxprocs_threads 3\n", "\ngo_gc_gogc_percent 170\n"))

	// Only a privileged process may read another's slack.
	slack, err := os.ReadFile(fmt.Sprintf("/proc/%d/timerslack_ns", cluster.PID(node.Name)))
	if !os.IsPermission(err) && string(slack) != "321000\n" {
		t.Errorf("the timer slack is %q: %v", slack, err)
	}
}

func TestAThreadCapFromTheFirstGeneratorIsIgnored(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	cluster := startTickets(t)
	node := cluster.File.Nodes[0]
	var settings config.Settings
	check(t, config.ReadJSON(node.Config, &settings))
	settings.WrittenBy, settings.Runtime.MaxProcs = 0, 2
	check(t, config.WriteJSON(node.Config, settings))
	loaded, err := config.Load(node.Config)
	check(t, err)
	if loaded.Runtime.MaxProcs != 0 {
		t.Errorf("the node would run on %d threads", loaded.Runtime.MaxProcs)
	}
}
