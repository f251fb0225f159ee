package selector

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

var (
	// nextLabel finds the end of a value, which may have commas of its own.
	nextLabel = regexp.MustCompile(`,[^,=]*=|,\s*"`)
	// joinedLabel finds another label that follows without a comma.
	joinedLabel = regexp.MustCompile(`[\s\pZ;|][^=]*=`)

	errNoPair = errors.New("write a label as NAME=VALUE, and separate labels by commas")
)

// RepeatedLabelError is the name of a label that was given two values.
type RepeatedLabelError string

func (name RepeatedLabelError) Error() string {
	return fmt.Sprintf("a root has one value for the label %q; run the command once for each", string(name))
}

// ParseLabels adds labels such as "owner=ada,team=billing" to the map.
func ParseLabels(text string, into map[string]string) (err error) {
	for rest := Trim(text); ; {
		var name, value string
		if name, rest, err = cutName(rest); err != nil {
			return err
		}
		if value, rest, err = cutValue(name, rest); err != nil {
			return err
		}
		if earlier, repeated := into[name]; repeated && earlier != value {
			return RepeatedLabelError(name)
		}
		if into[name] = value; rest == "" {
			return nil
		}
		after, comma := strings.CutPrefix(rest, ",")
		if !comma {
			return errNoPair
		}
		rest = Trim(after)
	}
}

func cutName(text string) (name, rest string, err error) {
	if strings.HasPrefix(text, `"`) {
		name, rest, err = cutQuoted(text)
	} else if at := strings.IndexByte(text, '='); at >= 0 {
		if name, rest = Trim(text[:at]), text[at:]; !isPlainName(name) {
			return "", "", fmt.Errorf("%q is not a label's name; write NAME=VALUE, "+
				"and put double quotes around a name that really has such marks", name)
		}
	}
	rest, paired := strings.CutPrefix(rest, "=")
	if err == nil && (name == "" || !paired) {
		err = errNoPair
	}
	return name, Trim(rest), err
}

func isPlainName(name string) bool {
	return !strings.ContainsAny(name, ",=;") && strings.Trim(name, quoteMarks+"{[!~<>") == name
}

func cutValue(name, text string) (value, rest string, err error) {
	if strings.HasPrefix(text, `"`) {
		value, rest, err = cutQuoted(text)
	} else {
		end := len(text)
		if next := nextLabel.FindStringIndex(text); next != nil {
			end = next[0]
		}
		value, rest = Trim(text[:end]), text[end:]
		// In "dn=CN=ada,OU=eng", nothing says where the value ends.
		if isSlip(value) || rest != "" && strings.Contains(strings.TrimRight(value, "="), "=") {
			return "", "", fmt.Errorf(`the label %q has the value %q, which looks like a slip; write `+
				`NAME=VALUE,NAME=VALUE, or put double quotes around the whole value, as in 'NAME="VALUE"'`, name, value)
		}
	}
	if err == nil && value == "" {
		err = errNoPair
	}
	return value, rest, err
}

func isSlip(value string) bool {
	return value == "*" || joinedLabel.MatchString(value) ||
		strings.TrimLeft(value, quoteMarks+"=") != value || strings.TrimRight(value, ",;") != value
}

// Spell writes labels for ParseLabels, in the order of their names.
func Spell(labels map[string]string) string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		value := labels[name]
		pairs = append(pairs, quoteUnless(name, isPlainName(name))+"="+
			quoteUnless(value, !isSlip(value) && !strings.ContainsAny(value, `="`)))
	}
	return strings.Join(pairs, ",")
}

// Canonical is the same for two values that match. Blanks at the ends never count, nor does the case of an address,
// nor how Unicode spells an accent. Shards apply blocks and file roots by it, so a change needs a new version.
func Canonical(value string) string { return CanonicalAt(topology.HighestVersion, value) }

// CanonicalAt is Canonical by the rules of a version.
func CanonicalAt(version topology.Version, value string) string {
	if version < topology.FourthVersion {
		return value
	}
	value = Trim(value)
	switch isAddress := strings.Contains(value, "@"); {
	case version >= topology.FifthVersion && isAddress:
		return fold(value)
	case version >= topology.FifthVersion:
		return norm.NFC.String(value)
	case isAddress:
		return strings.ToLower(value)
	}
	return value
}

// fold returns text in small letters, with its accents composed. The small letter of "İ" is a plain "i", so that of
// its other form must be too. Composing first would part values that version 4 took for the same.
func fold(text string) string {
	return norm.NFC.String(strings.ReplaceAll(norm.NFD.String(strings.ToLower(text)), "i\u0307", "i"))
}

// CanonicalNameAt is the same for two names that match by the rules of a version, as CanonicalAt is for values.
func CanonicalNameAt(version topology.Version, name string) string {
	if version < topology.FifthVersion {
		return name
	}
	return norm.NFC.String(name)
}

// Has reports whether a label with that name has a value that passes the test. A root may have several spellings of
// one name, and each counts.
func Has(labels map[string]string, name string, test func(value string) bool) bool {
	return hasAt(topology.HighestVersion, labels, name, test)
}

func hasAt(version topology.Version, labels map[string]string, name string, test func(string) bool) bool {
	name = CanonicalNameAt(version, name)
	for spelled, value := range labels {
		if CanonicalNameAt(version, spelled) == name && test(value) {
			return true
		}
	}
	return false
}

// Matches reports whether labels has every one of the wanted.
func Matches(labels, wanted map[string]string) bool {
	return MatchesAt(topology.HighestVersion, labels, wanted)
}

// MatchesAt is Matches by the rules of a version.
func MatchesAt(version topology.Version, labels, wanted map[string]string) bool {
	for name, want := range wanted {
		same := func(got string) bool { return got == want || CanonicalAt(version, got) == CanonicalAt(version, want) }
		if !hasAt(version, labels, name, same) {
			return false
		}
	}
	return true
}

// Resembles reports whether a person who typed the wanted labels may have meant these: they differ in case, or
// one value stands among several, or what was read as several labels is one, or they took "*" for a wildcard.
func Resembles(labels, wanted map[string]string) bool {
	var pairs []string
	for name, value := range labels {
		pairs = append(pairs, words(name+"="+value))
	}
	for name, want := range wanted {
		pieces := strings.Split(words(name+"="+want), "*")
		meant := func(pair string) bool {
			value, sameName := strings.CutPrefix(pair, strings.TrimSuffix(words(name), " "))
			return sameName && value != " " && strings.Contains(words(want), value) ||
				containsInOrder(pair, pieces)
		}
		if !slices.ContainsFunc(pairs, meant) {
			return false
		}
	}
	return true
}

func containsInOrder(text string, pieces []string) (found bool) {
	for _, piece := range pieces {
		if _, text, found = strings.Cut(text, piece); !found {
			return false
		}
	}
	return true
}

// words returns the parts of a text in small letters, with a space before and after each.
func words(text string) string {
	parts := strings.FieldsFunc(fold(text), func(r rune) bool {
		return unicode.IsSpace(r) || strings.ContainsRune(quoteMarks+",:;|&=<>[]{}()", r)
	})
	return " " + strings.Join(append(parts, ""), " ")
}
