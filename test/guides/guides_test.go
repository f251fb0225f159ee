package guides

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func block(language, body string) string { return "```" + language + "\n" + body + "\n```\n\n" }

func TestAGuideFailsWhereItsReaderWould(t *testing.T) {
	for name, c := range map[string]struct{ guide, problem string }{
		"one shell": {block("sh", "x=42") + block("json", "false") + block("sh", "echo a $x b; echo c") +
			block("text", "a … b\nc"), ""},
		"no commands":       {block("bash", "true"), "no ```sh block"},
		"a failed command":  {block("sh", "false | cat\ntrue"), "exit status 1"},
		"an early exit":     {block("sh", "exit 0") + block("sh", "true"), "line 5 did not run"},
		"another output":    {block("sh", "echo a") + block("text", "b"), `did not print "b"`},
		"another order":     {block("sh", "echo a; echo b") + block("text", "b\na"), `did not print "a"`},
		"an earlier output": {block("sh", "echo a") + block("sh", "true") + block("text", "a"), `did not print "a"`},
	} {
		err := run(t.Context(), parse(c.guide), t.TempDir(), t.TempDir(), nil)
		if (err == nil) != (c.problem == "") || err != nil && !strings.Contains(err.Error(), c.problem) {
			t.Errorf("%s: got %v, want %q", name, err, c.problem)
		}
	}
}

func TestWhatAGuideLeavesRunningIsEnded(t *testing.T) {
	dir := t.TempDir()
	guide := block("sh",
		"(trap 'touch ended; exit' TERM; touch began; while :; do sleep 0.05 || true; done) &\n"+
			"until [ -e began ]; do sleep 0.05; done")
	if err := run(t.Context(), parse(guide), dir, t.TempDir(), nil); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(filepath.Join(dir, "ended")); err != nil {
		t.Error(err)
	}
}
