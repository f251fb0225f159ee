package layout

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

var update = flag.Bool("update", false, "write journal/bugs/README.md anew")

const indexPreface = `# Bugs, by area

Each entry has a status on its third line. A bug is *open*, *fixed in part*, *assumed* if no fix can exist and
[the promises](../../docs/promises.md#what-every-promise-assumes) leave it out, or *fixed*.
An entry describes the code of its own time. ` + "`go test ./test/layout -update`" + ` writes this page.
`

// statuses are in the order of the index.
var statuses = []string{"open", "fixed in part", "assumed", "fixed"}

var entryOpening = regexp.MustCompile(`\A# (.+)\n\nStatus: (` + strings.Join(statuses, "|") + `)\b`)

type bug struct{ title, status, path string }

func readBugs(t *testing.T, area string) (bugs []bug) {
	for _, page := range pages("journal/bugs/" + area + "/*.md") {
		found := entryOpening.FindStringSubmatch(string(must.Get(os.ReadFile(page))))
		if found == nil {
			t.Errorf("%s must open with a title, an empty line, and \"Status:\" with one of %q", page, statuses)
			continue
		}
		bugs = append(bugs, bug{title: found[1], status: found[2], path: area + "/" + filepath.Base(page)})
	}
	slices.SortStableFunc(bugs, func(a, b bug) int {
		return cmp.Compare(slices.Index(statuses, a.status), slices.Index(statuses, b.status))
	})
	return bugs
}

// remainder begins a paragraph about what a fix has left.
var remainder = regexp.MustCompile(`(?m)^\*\*(Still open|Open|Left|Not (covered|done|fixed)|What (is left|remains))\b`)

func TestAnEntryThatLeavesSomethingOpenIsNotCalledFixed(t *testing.T) {
	for _, page := range pages("journal/bugs/*/*.md") {
		entry := string(must.Get(os.ReadFile(page)))
		opening, left := entryOpening.FindStringSubmatch(entry), remainder.FindStringSubmatch(entry)
		if opening != nil && opening[2] == "fixed" && left != nil {
			t.Errorf("%s is called fixed, but a paragraph begins with %q", page, left[1])
		}
	}
}

func TestTheIndexOfBugsIsCurrent(t *testing.T) {
	folder := filepath.Join(top, "journal/bugs")
	var index strings.Builder
	index.WriteString(indexPreface)
	for _, area := range must.Get(os.ReadDir(folder)) {
		if !area.IsDir() {
			continue
		}
		fmt.Fprintf(&index, "\n## %s\n\n| bug | status |\n|---|---|\n", area.Name())
		for _, b := range readBugs(t, area.Name()) {
			fmt.Fprintf(&index, "| [%s](%s) | %s |\n", strings.ReplaceAll(b.title, "|", `\|`), b.path, b.status)
		}
	}
	page := filepath.Join(folder, "README.md")
	if *update {
		if err := os.WriteFile(page, []byte(index.String()), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if string(must.Get(os.ReadFile(page))) != index.String() {
		t.Error("journal/bugs/README.md is out of date: run go test ./test/layout -update")
	}
}
