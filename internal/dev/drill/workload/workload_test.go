package workload

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const least = `"roots": 10, "carriers_per_root": 4, "services": 2, "duration_s": 10`

func TestEveryShippedWorkloadIsValid(t *testing.T) {
	paths, _ := filepath.Glob("../../../../workloads/*.json")
	small, _ := filepath.Glob("../../../../workloads/*/*.json")
	if len(paths) == 0 || len(small) == 0 {
		t.Fatal("found no workloads")
	}
	for _, path := range append(paths, small...) {
		if _, err := Read(path); err != nil {
			t.Error(err)
		}
	}
}

func TestAFileFromWindowsGetsItsDefaults(t *testing.T) {
	path := filepath.Join(t.TempDir(), "w.json")
	text := "\ufeff{\r\n" + least + `, "slow_services": [1], "slow_effect_ms": [1, 2.5],` + "\r\n" +
		`"faults": [{"at_s": 4, "kind": "kill", "target": "sink"}]}` + "\r\n"
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	w, err := Read(path)
	if err != nil {
		t.Fatal(err)
	}
	if w.Machines != 1 || w.DelegationDepth != 1 || w.SinksPerService != 3 || w.Faults[0].Count != 1 {
		t.Errorf("defaults are missing from %+v", w)
	}
	if w.External(0) || !w.External(1) || w.LongestEffect(1) != 5*time.Millisecond || w.FirstEvent() != 4*time.Second {
		t.Errorf("%+v is misread", w)
	}
}

func TestBadFilesAreRefusedWithTheirCause(t *testing.T) {
	for extra, want := range map[string]string{
		`"root_scew": 1`:                    `the file has the key "root_scew"`,
		`"Root_Skew": 1`:                    `the file has the key "Root_Skew"`,
		`"roots": 11`:                       `the key "roots" twice`,
		`"seed": null`:                      "seed is null",
		`"seed": 1.5`:                       "seed: found number 1.5; write a whole number",
		`"name": 3`:                         "write a string",
		`"storms": {}`:                      "write a list",
		`"storms": [{"at": 1}]`:             `storms[0] has the key "at"`,
		`"limits": {"ack_p98_ms": 1}`:       `limits has the key "ack_p98_ms"`,
		`"limits": {"ack_p99_ms": -1}`:      "negative",
		`"limits": {"ack_max_ms": 1}`:       "limits.ack_max_ms has nothing to measure",
		`"limits": {"finish_p99_ms": 1}`:    "set one_shot_fraction",
		`"limits": {"reconnect_ms": 1}`:     "add reconnections",
		`"payload_bytes": [1, 2, 3]`:        "payload_bytes: found a list of 3; write a list of two numbers",
		`"payload_bytes": {"Low": 1}`:       "payload_bytes: found object",
		`"payload_bytes": [9, 2]`:           "smaller number first",
		`"payload_bytes": [0, 2]`:           "median of 0",
		`"payload_bytes": [1, 300000]`:      "payload_bytes[1] is 300000",
		`"start_carriers": [1, 5]`:          "above carriers_per_root",
		`"replay_fraction": 1.01`:           "replay_fraction is 1.01; use a value from 0 to 1",
		`"effects_per_second": -1`:          "effects_per_second is -1",
		`"external_services": [2]`:          "external_services[0] is 2",
		`"zombie_fraction": 0.5`:            "zombie_retry_ms",
		`"history_effects": 5`:              "needs carriers",
		"\n\n" + `"seed": 1,`:               "line 3 is not valid JSON",
		`"surges": [{"at_s": 11}]`:          "surges[0].at_s is 11",
		`"storms": [{"pick": "oldest"}]`:    `storms[0].pick is "oldest"`,
		`"storms": [{"pick": "surging"}]`:   "there is no surge",
		`"storms": [{"pick":"successors"}]`: "nothing is rebound",

		`"floods": [{"of": "permits"}]`:                                    `floods[0].of is "permits"`,
		`"floods": [{"of": "spawns", "payload_bytes": 1}]`:                 "no service or payload",
		`"floods": [{"of": "effects", "per_second": 1}]`:                   "nobody sends the flood",
		`"overloads": [{"spawns_per_second": -1}]`:                         "overloads[0].spawns_per_second is -1",
		`"storms": [{"pick": "random", "roots": 11}]`:                      "only 10 ever live",
		`"one_shot_fraction": 0.1, "start_carriers": [4, 4]`:               "every root starts full",
		`"faults": [{"kind": "flood", "target": "sink"}]`:                  `faults[0].kind is "flood"`,
		`"faults": [{"kind": "kill", "target": "sink", "ms": 4}]`:          "ms applies only",
		`"faults": [{"kind": "kill", "target": "sink", "redeliver_s": 1}]`: "only to the target workers",
		`"faults": [{"kind": "slow_disk", "target": "workers"}]`:           "neither a disk",
		`"faults": [{"kind": "kill", "target": "workers", "count": 101}]`:  "count is 101",
	} {
		_, err := Parse([]byte("{" + least + ", " + extra + "}"))
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", extra, err, want)
		}
	}
	for text, want := range map[string]string{
		"": "not valid JSON", "[]": "one JSON object", "null": "is null", "{}": "roots is 0",
		"{" + least + "} {}": "not valid JSON",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestSharesAddUp(t *testing.T) {
	w, err := Parse(
		[]byte(
			`{` + least +
				`, "effects_per_second": 300, "storms": [{"roots": 4, "pick": "random"}], "surges": [{"roots": ` +
				`2, "effects_per_second": 50}]}`))
	if err != nil {
		t.Fatal(err)
	}
	roots, revokes, rate, seeds := 0, 0, 0.0, map[int64]bool{}
	for i := range 3 {
		part := w.Share(i, 3)
		if err := part.Validate(); err != nil {
			t.Error(err)
		}
		roots, revokes, seeds[part.Seed] = roots+part.Roots, revokes+part.Storms[0].Roots, true
		rate += part.EffectsPerSecond + part.Surges[0].EffectsPerSecond
	}
	if roots != 10 || revokes != 4 || rate != 350 || len(seeds) != 3 {
		t.Errorf("the shares have %d roots, %d revokes, %v effects/s and %d seeds", roots, revokes, rate, len(seeds))
	}
}

func FuzzParse(f *testing.F) {
	f.Add("{" + least + `, "storms": [{"pick": "random"}], "limits": {"memory_gib": 1}, "payload_bytes": [1, 2]}`)
	f.Fuzz(func(t *testing.T, text string) {
		if w, err := Parse([]byte(text)); err == nil && (w.Roots < 1 || w.Services < 1) {
			t.Errorf("accepted %+v", w)
		}
	})
}
