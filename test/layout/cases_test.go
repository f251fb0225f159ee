package layout

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

var markOfOpenBug = regexp.MustCompile(`\A# mark: (open|sometimes|heavy)\n`)

func TestTheKnownIssuesListEachOpenCaseAndNoFixedOne(t *testing.T) {
	issues, scripts := prose(filepath.Join(top, "docs/known-issues.md")), pages("test/cases/*/*-*.py")
	for _, script := range scripts {
		name := filepath.ToSlash(must.Get(filepath.Rel(top, script)))
		isOpen := markOfOpenBug.Match(must.Get(os.ReadFile(script)))
		if listed := strings.Contains(issues, "(../"+name+")"); listed != isOpen {
			t.Errorf("%s: its bug is open: %t, and docs/known-issues.md links to it: %t", name, isOpen, listed)
		}
	}
	if len(scripts) == 0 {
		t.Error("no case was found")
	}
}
