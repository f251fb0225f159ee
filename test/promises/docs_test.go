package promises

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	testName  = regexp.MustCompile("`(Test\\w+)`")
	directory = regexp.MustCompile("`([a-z/]+)`")
)

// A row of a table may name its tests' directory. Those of any other row are in test/field.
func TestTheDocsNameTestsThatExist(t *testing.T) {
	const page = "development/testing.md"
	text := readAll(t, filepath.Join("docs", page))
	if !testName.MatchString(text) {
		t.Errorf("%s names no test", page)
	}
	for row := range strings.Lines(text) {
		dir := "test/field"
		if named := directory.FindStringSubmatch(row); named != nil {
			dir = named[1]
		}
		for _, test := range testName.FindAllStringSubmatch(row, -1) {
			if !strings.Contains(readAll(t, dir+"/*_test.go"), "func "+test[1]+"(") {
				t.Errorf("%s names %s, which is not in %s", page, test[1], dir)
			}
		}
	}
}

// readAll joins the files that match a pattern under the repository's root.
func readAll(t *testing.T, pattern string) (text string) {
	paths, err := filepath.Glob(filepath.Join("../..", pattern))
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		text += string(content)
	}
	return text
}
