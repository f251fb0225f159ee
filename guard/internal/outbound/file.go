package outbound

import (
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/rootfence/rootfence/internal/base/textfile"
)

const maxCredentialFile = 32 << 10

// The names of a credential file's settings.
const (
	awsKeyID, awsSecret, awsSession = "aws_access_key_id", "aws_secret_access_key", "aws_session_token"
	awsRegion                       = "aws_region"
	oauthURL, oauthID, oauthSecret  = "oauth_token_url", "oauth_client_id", "oauth_client_secret"
	oauthScope, oauthAudience       = "oauth_scope", "oauth_audience"
)

var (
	awsSettings   = []string{awsKeyID, awsSecret, awsRegion, awsSession}
	oauthSettings = []string{oauthURL, oauthID, oauthSecret, oauthScope, oauthAudience}
	// setting also takes a line of AWS's own credentials file, or of a shell script.
	setting = regexp.MustCompile(`^\s*(?:export\s+)?(\w+)\s*=\s*(?:"(.*)"|'(.*)'|(.*?))\s*$`)
	// remark includes the heading of an AWS profile.
	remark = regexp.MustCompile(`^\s*((#|;|//).*|\[[\w .-]+\]\s*)?$`)
	// piece is a text in quotes, or a word.
	piece = regexp.MustCompile(`(?:"[^"]*"|'[^']*'|\S)+`)
	// valueless is a line up to where its secret begins.
	valueless = regexp.MustCompile(`^[^:=]*[:=]\s*(Bearer\s+)?$`)
)

// requiredSettings is how many at the start of awsSettings and oauthSettings a file must have.
const requiredSettings = 3

// entry is a header, or a setting that is masked like one.
type entry struct {
	name, value string
	kind        secrecy
}

// file is what a credential file says.
type file struct {
	headers  []entry
	settings map[string]string
	// marked has the texts that the owner calls secret or public. They are not sent.
	marked []entry
	// hosts are those to which an operator may have the file's secrets sent, besides the configuration's own.
	hosts []string
}

// readFile reads lines of "[secret|public] Name: value", "setting = value" and "secret|public = text".
// Its errors never quote the file.
func readFile(path string) (file, error) {
	f := file{settings: map[string]string{}}
	if path == "" {
		return f, nil
	}
	text, err := textfile.Read(path, maxCredentialFile)
	if err != nil {
		return f, fmt.Errorf("reading the upstream's credential: %w", err)
	}
	for i, line := range textfile.Lines(textfile.TrimLines(text)) {
		if problem := f.addLine(line); problem != "" {
			return f, fmt.Errorf("line %d of %s %s", i+1, path, problem)
		}
	}
	if problem := f.check(); problem != "" {
		return f, fmt.Errorf("%s %s", path, problem)
	}
	return f, nil
}

func (f *file) addLine(line string) (problem string) {
	line = withoutRemark(line)
	name, value, kind := parseLine(line)
	match := setting.FindStringSubmatch(line)
	if match != nil {
		name, value = strings.ToLower(match[1]), strings.Join(match[2:], "")
		if name == "region" {
			name = awsRegion
		}
	}
	switch {
	case remark.MatchString(line):
	case strings.ContainsFunc(value, isPastedMark):
		return "has a curly quote, a non-breaking space or an invisible character; type it again"
	case match != nil && marks[name] != unmarked && value != "":
		f.marked = append(f.marked, entry{lineOf(name), value, marks[name]})
	case match != nil && name == "send_to" && value != "":
		f.hosts = append(f.hosts, strings.ToLower(value))
	case value == "" || value == "Bearer",
		!httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value),
		match != nil && !slices.Contains(awsSettings, name) && !slices.Contains(oauthSettings, name):
		return `is not a header or a known setting; write it like "Authorization: Bearer SECRET" or "aws_region = NAME"`
	case match != nil && f.settings[name] != "":
		return "repeats a setting of an earlier line; keep one"
	case match != nil:
		f.settings[name] = value
	case f.sets(http.CanonicalHeaderKey(name)):
		return "repeats a header of an earlier line; keep one"
	default:
		f.headers = append(f.headers, entry{http.CanonicalHeaderKey(name), value, kind})
	}
	return ""
}

// withoutRemark cuts a line at a word that begins with "#" or "//", or in a setting with ";".
// A secret may begin with one of those.
func withoutRemark(line string) string {
	for _, span := range piece.FindAllStringIndex(line, -1) {
		before, word := line[:span[0]], line[span[0]:span[1]]
		for _, mark := range []string{"#", "//", ";"} {
			marks := strings.HasPrefix(word, mark) && (mark != ";" || setting.MatchString(before))
			if marks && (word == mark || !valueless.MatchString(before)) {
				return before
			}
		}
	}
	return line
}

func (f *file) check() (problem string) {
	if len(f.headers)+len(f.settings)+len(f.marked) == 0 {
		return `is empty; write a header in it, such as "Authorization: Bearer SECRET"`
	}
	has := func(name string) bool { return f.settings[name] != "" }
	authorized := f.sets("Authorization")
	for _, group := range [][]string{awsSettings, oauthSettings} {
		if !slices.ContainsFunc(group, has) {
			continue
		}
		if authorized {
			return "has more than one of an Authorization header, AWS settings and OAuth settings; keep one"
		}
		authorized = true
		if missing := slices.DeleteFunc(slices.Clone(group[:requiredSettings]), has); len(missing) > 0 {
			return fmt.Sprintf(`lacks %s; add each as "name = value"`, strings.Join(missing, ", "))
		}
	}
	if _, err := ParseURL(f.settings[oauthURL]); has(oauthURL) && err != nil {
		return fmt.Sprintf("has a bad %s: %v", oauthURL, err)
	}
	return ""
}

func (f *file) sets(header string) bool {
	return slices.ContainsFunc(f.headers, func(e entry) bool { return e.name == header })
}

func (f *file) authorizes() bool { return len(f.settings) > 0 || f.sets("Authorization") }

func (f *file) equal(other file) bool {
	return slices.Equal(f.headers, other.headers) && maps.Equal(f.settings, other.settings) &&
		slices.Equal(f.marked, other.marked)
}

// lineOf returns what stands for a header's name in the entry of a line such as `secret = TEXT`.
func lineOf(mark string) string { return `a line "` + mark + ` ="` }

// markOf returns what the owner has called a text.
func (f *file) markOf(text string) secrecy {
	if at := slices.IndexFunc(f.marked, func(e entry) bool { return e.value == text }); at >= 0 {
		return f.marked[at].kind
	}
	return unmarked
}

func (f *file) secretSettings() (found []entry) {
	for _, name := range []string{awsSecret, awsSession, oauthSecret} {
		if value := f.settings[name]; value != "" {
			found = append(found, entry{name, value, secret})
		}
	}
	for _, e := range f.marked {
		if e.kind == secret {
			found = append(found, e)
		}
	}
	return found
}

// sent returns those of the hidden entries that leave this process.
func (f *file) sent() []entry { return (&file{headers: f.headers, settings: f.settings}).hidden() }

// public returns the texts that agents may see, and that may have been recorded before their owner said so.
func (f *file) public() []entry {
	return slices.DeleteFunc(slices.Concat(f.marked, f.headers), func(e entry) bool {
		return e.kind != public || len(e.recordedAs()) < minSecret
	})
}

// hidden returns all that agents must not see.
func (f *file) hidden() []entry {
	return slices.DeleteFunc(append(f.secretSettings(), f.headers...), func(e entry) bool { return e.kind == public })
}
