// Package textfile reads files that people edit or save by hand.
//
// What it returns is UTF-8 without a byte-order mark, whether the file was
// saved as UTF-8 or, with a mark, as UTF-16. Bytes that are not valid UTF-8 in
// a file without a mark pass through unchanged, for the parser to refuse. So do
// line endings: JSON, CSV and bufio.ScanLines all take CRLF.
package textfile

import (
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewReader decodes text as it is read, for input that is too large to hold.
func NewReader(r io.Reader) io.Reader {
	return transform.NewReader(r, unicode.BOMOverride(transform.Nop))
}

// Read returns the text of a file, or an error if it has more than limit bytes.
func Read(path string, limit int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return ReadAll(file, path, limit)
}

// ReadAll is Read for an open file or a pipe. The name is for its errors.
func ReadAll(r io.Reader, name string, limit int64) ([]byte, error) {
	text, err := io.ReadAll(io.LimitReader(NewReader(r), limit+1))
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", name, err)
	}
	if int64(len(text)) > limit {
		return nil, fmt.Errorf("%s has more than the limit of %d bytes; check that it is the right file", name, limit)
	}
	return text, nil
}

// Lines splits text at LF, CRLF or CR. The last is empty if the text ends with a line break.
func Lines(text []byte) []string {
	return strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)), "\n")
}

// TrimLines drops the blanks around each line, and the byte-order marks of files that were joined.
// PEM needs it, since its parser skips an indented block without a word.
func TrimLines(text []byte) []byte {
	var trimmed []byte
	for _, line := range Lines(text) {
		trimmed = append(append(trimmed, strings.Trim(line, " \t\u00a0\ufeff")...), '\n')
	}
	return trimmed
}
