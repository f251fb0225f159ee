package textfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func saved(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "list.txt")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestRead(t *testing.T) {
	for name, tc := range map[string]struct{ content, want string }{
		"plain":                {"é\r\n", "é\r\n"},
		"UTF-8 with a mark":    {"\ufeffé\r\n", "é\r\n"},
		"UTF-16 little-endian": {"\xff\xfe\xe9\x00\r\x00\n\x00", "é\r\n"},
		"UTF-16 big-endian":    {"\xfe\xff\x00\xe9\x00\r\x00\n", "é\r\n"},
		"Latin-1":              {"\xe9\r\n", "\xe9\r\n"},
		"one byte":             {"a", "a"},
		"only a mark":          {"\ufeff", ""},
		"empty":                {"", ""},
	} {
		if got, err := Read(saved(t, tc.content), 4); err != nil || string(got) != tc.want {
			t.Errorf("%s: got %q and %v, want %q", name, got, err, tc.want)
		}
	}
}

func TestReadRefuses(t *testing.T) {
	_, err := Read(saved(t, "12345"), 4)
	if err == nil || !strings.Contains(err.Error(), "list.txt has more than the limit of 4 bytes") {
		t.Errorf("one byte too many: %v", err)
	}
	if _, err := Read(filepath.Join(t.TempDir(), "absent"), 4); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("no file: %v", err)
	}
	if _, err := Read(t.TempDir(), 4); err == nil {
		t.Error("a directory was read")
	}
}
