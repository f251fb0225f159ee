package cli

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
)

func runDrill(t *testing.T, limit string, flags ...string) (status int, output, report string) {
	t.Helper()
	file, report := filepath.Join(t.TempDir(), "w.json"), filepath.Join(t.TempDir(), "new", "report.json")
	text := `{"name": "tiny\u001b[2J", "roots": 4, "carriers_per_root": 2, "start_carriers": [2, 2],
		"services": 1, "duration_s": 0.5, "effects_per_second": 1,
		"storms": [{"at_s": 0.2, "roots": 1, "pick": "busiest"}], "limits": {"certificate_bytes": ` + limit + `}}`
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	// A drill starts its own program again, as its operator. In this process that would run the tests again.
	drill := exec.CommandContext(t.Context(), localtest.Binary(t),
		append([]string{"drill", file, "--report", report}, flags...)...)
	printed, _ := drill.CombinedOutput()
	return drill.ProcessState.ExitCode(), string(printed), report
}

func TestDrillExitsZeroOnlyIfItsLimitsHold(t *testing.T) {
	cluster := localtest.Start(t, local.Spec{Colocate: true, Services: []local.Service{local.StandIn("payments")}})
	for limit, want := range map[string]int{"1e6": 0, "1": 1} {
		status, output, path := runDrill(t, limit, "--cluster", cluster.Path, "--rate", "200")
		if status != want || strings.Contains(output, "MISSED") != (want == 1) || strings.Contains(output, "\x1b") {
			t.Errorf("with a limit of %s the status is %d, and the output:\n%s", limit, status, output)
		}
		var report struct {
			Violations []any
			Measures   map[string]float64
			Runs       []map[string]any
		}
		data, _ := os.ReadFile(path)
		err := json.Unmarshal(data, &report)
		if err != nil || report.Violations == nil || report.Measures["certificate_bytes"] < 100 ||
			report.Runs[0]["offered_effects_per_second"] != 200.0 {
			t.Errorf("the report is wrong (%v):\n%s", err, data)
		}
	}
}

func TestDrillRefusesBadFlagsBeforeItStarts(t *testing.T) {
	for flag, want := range map[string]string{
		"--share=3/2": "I from 1 to N", "--share=1/2x": "I from 1 to N", "--share=5/5": "roots is 0",
		"--rate=-1": "effects_per_second is -1", "--start-at=noon": "is not a time",
		"--in-flight=-1": "cannot be negative", "--wide": "widens a draw", "--profile-of=drill": "nowhere to go",
	} {
		if status, output, _ := runDrill(t, "1", flag); status != 1 || !strings.Contains(output, want) {
			t.Errorf("%s: status %d, output %q, want %q", flag, status, output, want)
		}
	}
}
