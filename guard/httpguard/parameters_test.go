package httpguard

import (
	"net/url"
	"regexp"
	"strings"
	"testing"
)

var (
	fieldEnd     = regexp.MustCompile(`[&;]`)
	beforeAName  = regexp.MustCompile(`^(?: |\+|%20|\[|\]|%5[BbDd])*`)
	allOverrides = parameterRules(overrides)
)

// hasOverride is what formScanner finds, said plainly.
func hasOverride(form string) bool {
	for _, field := range fieldEnd.Split(form, -1) {
		name, _, hasValue := strings.Cut(field, "=")
		name = name[len(beforeAName.FindString(name)):]
		if name, _ = url.QueryUnescape(name[:min(len(name), maxName)]); hasValue && overrides[plainName(name)] {
			return true
		}
	}
	return false
}

func FuzzTheFormScannerFindsEveryOverride(f *testing.F) {
	for name := range overrides {
		f.Add("a=b&"+strings.ToUpper(name)+"=x", uint8(5))
	}
	f.Add("a=sudo=;+%20[su%64o]=1", uint8(9))
	f.Add("a=b=_method=c&_method", uint8(0))
	f.Fuzz(func(t *testing.T, form string, cut uint8) {
		s, at := &formScanner{rules: allOverrides}, min(int(cut), len(form))
		_, err := s.Write([]byte(form[:at]))
		if err == nil {
			_, err = s.Write([]byte(form[at:]))
		}
		if (err != nil) != hasOverride(form) {
			t.Fatalf("%q got %v", form, err)
		}
	})
}
