package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/test/must"
)

const certificateVectors = "../../certificate/testdata/"

func runVerify(args ...string) (status int, output string) {
	var out bytes.Buffer
	status = Main(append([]string{"verify"}, args...), nil, &out, &out)
	return status, out.String()
}

// editedVector copies one of the certificate package's vectors, with an edit.
func editedVector(t *testing.T, name string, edit func([]byte) ([]byte, error)) string {
	t.Helper()
	content, readErr := os.ReadFile(certificateVectors + name)
	content, editErr := edit(content)
	path := filepath.Join(t.TempDir(), name)
	if err := errors.Join(readErr, editErr, os.WriteFile(path, content, 0o600)); err != nil {
		t.Fatal(err)
	}
	return path
}

func vectorBundle(t *testing.T, withCertificate bool) string {
	return editedVector(t, "index.dsse.json", func(index []byte) ([]byte, error) {
		var file bytes.Buffer
		w := certificate.NewBundleWriter(&file)
		if withCertificate {
			envelope, envelopeErr := os.ReadFile(certificateVectors + "quiescent.dsse.json")
			rows, rowsErr := os.ReadFile(certificateVectors + "quiescent.jsonl")
			err := errors.Join(envelopeErr, rowsErr, w.Add(ident.NewRoot("run-42", 2), certificate.Pack(envelope)),
				w.AddRows(certificate.Pack(rows)))
			if err != nil {
				return nil, err
			}
		}
		err := w.Close(index)
		return file.Bytes(), err
	})
}

func TestVerifyCommand(t *testing.T) {
	const v = certificateVectors
	replaced := func(text string) string {
		return editedVector(t, "quiescent.dsse.json", func([]byte) ([]byte, error) { return []byte(text), nil })
	}
	for name, tc := range map[string]struct {
		args   []string
		status int
		want   string
	}{
		"quiescent": {[]string{v + "quiescent.dsse.json"}, 0, "quiescent (final)"},
		"forced":    {[]string{v + "forced.dsse.json"}, 3, "indeterminate (final, forced"},
		"pending":   {[]string{v + "pending.dsse.json"}, 3, "waits for  the fence at payments"},
		"tree": {
			[]string{v + "quiescent.dsse.json", "--tree"}, 0, "report (job run-42/2/4): rebound to run-43/1",
		},
		"ledger": {
			[]string{v + "quiescent.dsse.json", "--ledger", v + "quiescent.jsonl"}, 0, "match the signed digests: 6",
		},
		"pending ledger": {
			[]string{v + "pending.dsse.json", "--ledger", v + "pending.jsonl"}, 3,
			"since the certificate is a seal's, provisional or incomplete: 1",
		},
		"wrong ledger": {
			[]string{
				v + "quiescent.dsse.json", "--ledger", v + "forced.jsonl",
			}, 1, "forced.jsonl: the ledger does not match: line 7",
		},
		"first format": {
			[]string{v + "format-1/quiescent.dsse.json", "--ledger", v + "format-1/quiescent.jsonl"}, 3,
			"operation and externalRef are NOT checked: 6",
		},
		"amended, with rows of the first format": {
			[]string{v + "amended.dsse.json", "--ledger", v + "amended.jsonl"}, 3, "on the word of ann",
		},
		"bundle":      {[]string{vectorBundle(t, true)}, 3, "1 of 1 quiescent"},
		"first index": {[]string{vectorBundle(t, true)}, 3, "completeness not stated"},
		"bundle tree": {[]string{vectorBundle(t, true), "--tree"}, 3, "refund (call"},
		"bundle and ledger": {
			[]string{vectorBundle(t, true), "--ledger", v + "forced.jsonl"}, 1, "the ledger does not match",
		},
		"incomplete bundle": {[]string{vectorBundle(t, false)}, 1, "is missing"},
		"no certificate":    {[]string{v + "trust.json"}, 1, "not a DSSE envelope"},
		"no trust file": {
			[]string{v + "quiescent.dsse.json", "--trust", v + "index.dsse.json"}, 1, "not a usable trust file",
		},
		"empty file":      {[]string{replaced("")}, 1, "the file is empty"},
		"escape sequence": {[]string{replaced("{\"\\u001b[2J\u009b\":1}")}, 1, "not a DSSE envelope"},
		"absent file":     {[]string{"absent\x1b"}, 1, "no such file"},
		"no file":         {nil, 1, "rootfence verify FILE --trust TRUSTFILE"},
	} {
		t.Run(name, func(t *testing.T) {
			status, output := runVerify(append([]string{"--trust", v + "trust.json"}, tc.args...)...)
			if status != tc.status || !strings.Contains(output, tc.want) || strings.ContainsAny(output, "\x1b\u009b") {
				t.Fatalf("status %d, want %d and %q in\n%s", status, tc.status, tc.want, output)
			}
		})
	}
}

func TestALostRootsSealsAreNotSaidToSettleItsCarriers(t *testing.T) {
	lost := &certificate.Certificate{Final: true, Incomplete: &certificate.Incomplete{}}
	var out strings.Builder
	must.Do(t, (&verifyResult{Certificate: lost, SealsChecked: true}).writeText(&out, false))
	if said := out.String(); strings.Contains(said, "settle every") || !strings.Contains(said, "may be indeterminate") {
		t.Errorf("verify says:\n%s", said)
	}
}

func TestNoEditOfAFirstFormatRowPasses(t *testing.T) {
	const v = certificateVectors
	wants := func(status int, export string, more ...string) {
		t.Helper()
		got, output := runVerify(
			append([]string{v + "format-1/quiescent.dsse.json", "--trust", v + "trust.json", "--ledger", export},
				more...)...)
		if got != status {
			t.Fatalf("status %d, want %d:\n%s", got, status, output)
		}
	}
	stripped := filepath.Join(t.TempDir(), "signed.jsonl")
	wants(3, v+"format-1/quiescent.jsonl", "--strip", stripped)
	wants(0, stripped)
	wants(1, stripped, "--strip", stripped)
	rows, edited := must.Get(os.ReadFile(stripped)), filepath.Join(t.TempDir(), "edited.jsonl")
	for _, field := range []string{`"timeMs":"1700000000000"`, `"result":"eA=="`} {
		must.Do(t, os.WriteFile(edited, bytes.Replace(rows, []byte("{"), []byte("{"+field+","), 1), 0o600))
		wants(3, edited)
	}
}

func TestAnAmendedCertificatePassesWithItsStrippedRows(t *testing.T) {
	const v = certificateVectors
	export, stripped := v+"amended.jsonl", filepath.Join(t.TempDir(), "signed.jsonl")
	runVerify(v+"amended.dsse.json", "--trust", v+"trust.json", "--ledger", export, "--strip", stripped)
	status, output := runVerify(v+"amended.dsse.json", "--trust", v+"trust.json", "--ledger", stripped)
	if status != 0 || !strings.Contains(output, "on the word of ann") {
		t.Errorf("status %d:\n%s", status, output)
	}
}

func TestVerifyFilesSavedOnWindows(t *testing.T) {
	_, want := runVerify(certificateVectors+"forced.dsse.json", "--trust", certificateVectors+"trust.json", "--ledger",
		certificateVectors+"forced.jsonl")
	for name, encode := range map[string]func([]byte) ([]byte, error){
		"UTF-8":  unicode.UTF8BOM.NewEncoder().Bytes,
		"UTF-16": unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes,
	} {
		save := func(vector string) string {
			return editedVector(t, vector, func(b []byte) ([]byte, error) {
				return encode(bytes.ReplaceAll(append(b, '\n'), []byte("\n"), []byte("\r\n")))
			})
		}
		if status, got := runVerify(save("forced.dsse.json"), "--trust", save("trust.json"), "--ledger",
			save("forced.jsonl")); status != 3 || got != want {
			t.Errorf("%s: status %d and\n%s\nwant\n%s", name, status, got, want)
		}
	}
}

func TestVerifyJSON(t *testing.T) {
	for vector, want := range map[string]int{"quiescent.dsse.json": 0, "pending.dsse.json": 3, "index.dsse.json": 1} {
		var out, errOut bytes.Buffer
		status := Main([]string{
			"verify", certificateVectors + vector, "--trust", certificateVectors + "trust.json", "--json",
		}, nil, &out, &errOut)
		var got verifyResult
		if err := json.Unmarshal(out.Bytes(), &got); err != nil {
			t.Fatal(err)
		}
		invalid := want == 1
		if status != want || got.Valid == invalid || got.Quiescent != (want == 0) || (got.Error != "") != invalid ||
			(got.Certificate == nil) != invalid {
			t.Errorf("%s: status %d and %s", vector, status, &out)
		}
	}
}

func TestVerifyNamesWhatABundleLeavesUnsettled(t *testing.T) {
	bundle := &certificate.Bundle{Summaries: make([]certificate.Summary, verifyListed+3)}
	bundle.Summaries[0] = certificate.Summary{Root: "fine", Epoch: 1, Verdict: certificate.VerdictQuiescent}
	bundle.Summaries[1] = certificate.Summary{
		Root: "stuck", Epoch: 4, Verdict: certificate.VerdictIndeterminate, Forced: true,
	}
	var out strings.Builder
	writeBundleSummary(&out, bundle)
	for _, want := range []string{"1 of 53 quiescent", "stuck/4: indeterminate, forced", "2 more"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is not in\n%s", want, &out)
		}
	}
}
