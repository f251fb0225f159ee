package certificate

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/test/must"
)

func signIndex(signer Signer, entries ...IndexEntry) ([]byte, error) {
	return IssueIndex(Index{
		Cluster: testCluster, Incident: "request leak-7", RequestedBy: "auditor", IssuedAt: "2027-01-15T08:00:01.000Z",
		Certificates: entries,
	}, signer)
}

func indexOf(sealed []byte) []byte {
	return must.Get(signIndex(signers[Authority], NewIndexEntry(runRoot, sealed)))
}

func bundleOf(t testing.TB, count int, historyOf func(int) *history) []byte {
	var file bytes.Buffer
	w := NewBundleWriter(&file)
	var entries []IndexEntry
	for i := range count {
		h := historyOf(i)
		sealed := h.issue(t)
		// Pieces are joined wherever they were cut, and may be empty.
		rows := export(h.rows)
		err := errors.Join(w.Add(h.Root, Pack(sealed)), w.AddRows(Pack(rows[:len(rows)/2])), w.AddRows(Pack(nil)),
			w.AddRows(Pack(rows[len(rows)/2:])))
		if err != nil {
			t.Fatal(err)
		}
		entries = append(entries, NewIndexEntry(h.Root, sealed))
	}
	if err := w.Close(must.Get(signIndex(signers[Authority], entries...))); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func incident(t testing.TB) []byte {
	return bundleOf(t, 2, func(i int) *history { return []*history{forced(), fleet(otherRoot, 5, 9)}[i] })
}

func verifyBundle(file []byte) (*Bundle, error) {
	return VerifyBundle(bytes.NewReader(file), int64(len(file)), trust)
}

// repack unpacks a bundle and packs it again with another zip implementation, after an edit.
func repack(file []byte, edit func(files map[string][]byte), again ...string) []byte {
	files := map[string][]byte{}
	for _, f := range must.Get(zip.NewReader(bytes.NewReader(file), int64(len(file)))).File {
		files[f.Name] = must.Get(io.ReadAll(must.Get(f.Open())))
	}
	edit(files)
	var packed bytes.Buffer
	w := zip.NewWriter(&packed)
	for _, name := range append(slices.Sorted(maps.Keys(files)), again...) {
		must.Get(must.Get(w.Create(name)).Write(files[name]))
	}
	must.Get(0, w.Close())
	return packed.Bytes()
}

func TestBundle(t *testing.T) {
	want := []Summary{
		{
			Root: "nightly", Epoch: 1, Verdict: VerdictQuiescent, Counts: Counts{AcceptedBeforeCut: 5, Effects: 9},
			Ledger: LedgerReport{Matched: 9},
		},
		{
			Root: "run-42", Epoch: 2, Verdict: VerdictIndeterminate, Forced: true, Counts: Counts{
				AcceptedBeforeCut: 2, Rebound: 1, Indeterminate: 2, Effects: 6,
			}, Ledger: LedgerReport{Matched: 8},
		},
	}
	resaved := repack(incident(t), func(files map[string][]byte) {
		for name, content := range files {
			files[name] = []byte("\ufeff" + strings.ReplaceAll(string(content), "\n", "\r\n") + "\r\n")
		}
		files["ledger/"] = nil
	})
	for _, file := range [][]byte{incident(t), resaved} {
		b, err := verifyBundle(file)
		if err != nil {
			t.Fatal(err)
		}
		if !IsBundle(file) || !slices.Equal(b.Summaries,
			want) || b.Index.Incident != "request leak-7" || must.Get(b.Certificate(1)).Root != "run-42" {
			t.Fatalf("got %+v", b)
		}
	}
}

func TestWrongBundles(t *testing.T) {
	type files = map[string][]byte
	run, other := certificatePath(runRoot), certificatePath(otherRoot)
	reindex := func(f files, signer string) {
		f[indexPath] = must.Get(signIndex(signers[signer], NewIndexEntry(runRoot, f[run]),
			NewIndexEntry(otherRoot, f[other])))
	}
	for name, tc := range map[string]struct {
		edit func(files)
		want string
	}{
		"a missing certificate": {
			func(f files) {
				delete(f, run)
				delete(f, ledgerPath(runRoot))
			}, `lists "run-42/2", but certificates/run-42-`,
		},
		"a missing ledger": {func(f files) { delete(f, ledgerPath(runRoot)) }, "but ledger/run-42-"},
		"a missing index":  {func(f files) { delete(f, indexPath) }, "index.dsse.json is missing"},
		"an extra certificate": {
			func(f files) { f[indexPath] = indexOf(f[run]) }, "which the index does not list",
		},
		"an extra file": {func(f files) { f["../notes.txt"] = nil }, "which the index does not list"},
		"swapped certificates": {
			func(f files) { f[run], f[other] = f[other], f[run] }, "2 of 2 certificates failed",
		},
		"a valid, kinder version": {func(f files) { f[run] = quiescent().issue(t) }, "changed or swapped"},
		"swapped in the index too": {
			func(f files) { f[run], f[other] = f[other], f[run]; reindex(f, Authority) }, "gives it the certificate of",
		},
		"an index from a service":   {func(f files) { reindex(f, "mail") }, "invalid index"},
		"a certificate as an index": {func(f files) { f[indexPath] = f[run] }, "payload's type"},
		"a listed forgery": {func(f files) {
			f[run] = forge(t, forced(), func(s *statement) { s.Predicate.Verdict = VerdictQuiescent })
			reindex(f, Authority)
		}, "invalid certificate"},
		"a missing row": {
			func(f files) {
				f[ledgerPath(runRoot)] = export(forced().rows[1:])
			}, `"run-42/2": the ledger does not match`,
		},
		"another root's rows": {
			func(f files) {
				f[ledgerPath(runRoot)] = export(forced().rows, fleet(otherRoot, 1, 1).rows)
			}, "rows of other roots",
		},
		"a zip bomb": {func(f files) { f[run] = make([]byte, 8<<20) }, "more than the limit"},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := verifyBundle(repack(incident(t), tc.edit))
			wantError(t, err, tc.want)
		})
	}
	file := incident(t)
	_, err := verifyBundle(repack(file, func(files) {}, run))
	wantError(t, err, "two files named")
	// No writer puts data into a directory, so the name is changed afterwards.
	padded := repack(file, func(f files) { f["hidden-notes!"] = []byte("text") })
	_, err = verifyBundle(bytes.ReplaceAll(padded, []byte("hidden-notes!"), []byte("hidden-notes/")))
	wantError(t, err, "which the index does not list")
	_, err = verifyBundle(file[:len(file)-30])
	wantError(t, err, "no complete zip file")
}

func TestIndexAndWriterRefuse(t *testing.T) {
	entry := NewIndexEntry(runRoot, []byte("{}"))
	for want, entries := range map[string][]IndexEntry{
		"no certificate":     nil,
		"listed twice":       {entry, entry},
		"names no root":      {{}},
		"no possible size":   {NewIndexEntry(runRoot, nil)},
		"split the incident": make([]IndexEntry, MaxBundleCertificates+1),
	} {
		_, err := signIndex(signers[Authority], entries...)
		wantError(t, err, want)
	}
	_, err := VerifyIndex(indexOf([]byte("{}")), &Trust{Cluster: "other", Keys: trust.Keys})
	wantError(t, err, "from cluster")

	w := NewBundleWriter(io.Discard)
	wantError(t, w.AddRows(Pack(nil)), "need a certificate")
	if err := w.Add(runRoot, Pack(nil)); err != nil {
		t.Fatal(err)
	}
	wantError(t, w.Add(runRoot, Pack(nil)), "already")
}

func TestFileNamesAreSafeAndDistinct(t *testing.T) {
	safe := regexp.MustCompile(`^\w[\w-]*\.\d+\.dsse\.json$`)
	taken := map[string]bool{}
	for _, id := range []string{
		"a/b", "a_b", "A_B", "../../etc/passwd", "-rf", ".", `C:\x`, "$(id)", strings.Repeat("é", 64),
		strings.Repeat("x", 128),
	} {
		for epoch := range uint32(2) {
			name := FileName(ident.NewRoot(id, 1<<32-1-epoch))
			if !safe.MatchString(name) || len(name) > 255 || taken[strings.ToLower(name)] {
				t.Errorf("%q gives %q", id, name)
			}
			taken[strings.ToLower(name)] = true
		}
	}
}

func numberedRoot(i int) ident.Root { return ident.NewRoot(fmt.Sprintf("run-%05d", i), 1) }

func TestOneBadCertificateAmongMany(t *testing.T) {
	file := bundleOf(t, 100, func(i int) *history { return fleet(numberedRoot(i), 2, 3) })
	if b := must.Get(verifyBundle(file)); len(b.Summaries) != 100 || b.Summaries[99].Ledger.Matched != 3 {
		t.Fatalf("got %+v", b.Summaries)
	}
	_, err := verifyBundle(repack(file, func(f map[string][]byte) { f[ledgerPath(numberedRoot(99))] = nil }))
	wantError(t, err, `1 of 100 certificates failed, first "run-00099/1"`)
}
