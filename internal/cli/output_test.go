package cli

import (
	"encoding/json"
	"strconv"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
)

func TestUsersTextNeverActsOnATerminal(t *testing.T) {
	const hostile = "é\x1b[2J\u009b31m\u202egnp.exe\r\nforged\trow\x7f\U000e0041"
	var rows, line, encoded, complaint strings.Builder
	cells := newTable(&rows, "A", "B")
	cells.row(hostile, []string{hostile, "\xff"})
	if err := cells.flush(); err != nil {
		t.Fatal(err)
	}
	say(&line, "%s", hostile)
	if err := writeJSON(&encoded, &apiv1.AuditEvent{Detail: hostile}); err != nil {
		t.Fatal(err)
	}
	Main([]string{"status", "--cluster", "é\x1b[2J\u009b"}, nil, &complaint, &complaint)

	for output, lines := range map[string]int{
		rows.String(): 2, line.String(): 1, encoded.String(): 1, complaint.String(): 1,
	} {
		acts := strings.ContainsFunc(output, func(r rune) bool { return r != '\n' && !strconv.IsGraphic(r) })
		if acts || strings.Count(output, "\n") != lines || !strings.Contains(output, "é") {
			t.Errorf("%q is not %d lines of plain text", output, lines)
		}
	}
	var decoded struct{ Detail string }
	if err := json.Unmarshal([]byte(encoded.String()), &decoded); err != nil || decoded.Detail != hostile {
		t.Errorf("a script reads %q, with the error %v", decoded.Detail, err)
	}
}
