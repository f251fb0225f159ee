package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/atomicfile"
	"github.com/rootfence/rootfence/internal/base/textfile"
)

// exitNotQuiescent is the status for valid evidence with any other verdict.
const exitNotQuiescent = 3

type verifyOptions struct {
	trust, ledger, seals, strip string
	tree, json                  bool
}

// verifyResult is also the output of --json.
type verifyResult struct {
	Valid        bool                      `json:"valid"`
	Quiescent    bool                      `json:"quiescent"`
	Error        string                    `json:"error,omitempty"`
	Certificate  *certificate.Certificate  `json:"certificate,omitempty"`
	Bundle       *certificate.Bundle       `json:"bundle,omitempty"`
	SealsChecked bool                      `json:"sealsChecked,omitempty"`
	Ledger       *certificate.LedgerReport `json:"ledger,omitempty"`
}

func newVerifyCommand() *cobra.Command {
	var options verifyOptions
	command := &cobra.Command{
		Use:   "verify FILE --trust TRUSTFILE",
		Short: "Check a certificate or an evidence bundle, offline",
		Long: `Check a certificate or an evidence bundle against a cluster's public keys. It needs no network.

It checks every signature and recomputes every carrier's bucket from the evidence.
For a bundle it also checks the signed index and each certificate's ledger rows, and says whether the
bundle has every epoch of an incident or a period.

The stop of a rebound carrier has a part under each root, and only a bundle can show the whole.

Exit status: 0 if valid and quiescent; 3 if valid, with another verdict, if a bundle does not say
that it is whole, or if rows have fields that version 1 did not sign; 1 otherwise.`,
		Example: `  rootfence verify run-42.dsse.json --trust trust.json --tree
  rootfence verify run-42.dsse.json --trust trust.json --ledger run-42.jsonl
  rootfence verify incident.zip --trust trust.json --json`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) != 1 || options.trust == "" {
				return errors.New("verify takes one certificate or bundle, and the cluster's trust file: " +
					"rootfence verify FILE --trust TRUSTFILE")
			}
			return nil
		},
		RunE: func(command *cobra.Command, args []string) error {
			return options.run(args[0], command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.trust, "trust", "",
		"the cluster's trust.json `file`, from a source that you trust (required)")
	flags.Var((*onceFlag)(&options.ledger), "ledger",
		"hold this ledger export, a `file` of JSON Lines, against the signed digests")
	flags.Var((*onceFlag)(&options.seals), "seals",
		"require each sealed carrier of a root in the certificates of its seals, which are in this `directory`")
	flags.Var((*onceFlag)(&options.strip), "strip",
		"write the bundle, or the --ledger export, to this `file` without the fields that version 1 did not sign")
	flags.BoolVar(&options.tree, "tree", false, "show the carriers as a delegation tree")
	flags.BoolVar(&options.json, "json", false, "print the result as JSON")
	command.MarkFlagsMutuallyExclusive("tree", "json")
	return command
}

func (o *verifyOptions) run(path string, stdout io.Writer) error {
	file, err := os.Open(path)
	var result *verifyResult
	if err == nil {
		defer file.Close()
		result, err = o.check(file)
	}
	if err != nil {
		result = &verifyResult{Error: err.Error()}
	}
	out := bufio.NewWriter(stdout)
	var printErr error
	if o.json {
		printErr = result.writeJSON(out)
	} else if result.Valid {
		printErr = result.writeText(out, o.tree)
	}
	if err = errors.Join(err, printErr, out.Flush()); err != nil {
		// Parsers quote parts of their input in errors.
		return errors.New(certificate.Printable(err.Error()))
	}
	return withVerdict(nil, result.Quiescent && result.isProved())
}

// isProved is false for valid evidence that may lack epochs, or has rows that may have been edited.
func (r *verifyResult) isProved() bool {
	return (r.Ledger == nil || r.Ledger.PartlyChecked == 0) &&
		(r.Bundle == nil || r.Bundle.PartlyChecked() == 0 && r.Bundle.Completeness == certificate.CompletenessWhole)
}

func (o *verifyOptions) check(file *os.File) (*verifyResult, error) {
	trust, err := certificate.ReadTrust(o.trust)
	if err != nil {
		return nil, err
	}
	result, err := verifyFile(file, trust)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.Name(), err)
	}
	if o.ledger != "" {
		if err := result.checkLedger(o.ledger); err != nil {
			return nil, fmt.Errorf("%s: %w", o.ledger, err)
		}
	}
	if o.seals != "" {
		if err := result.checkSeals(o.seals, trust); err != nil {
			return nil, fmt.Errorf("%s: %w", o.seals, err)
		}
	}
	if o.strip != "" {
		if err := o.writeStripped(result); err != nil {
			return nil, fmt.Errorf("writing %s: %w", o.strip, err)
		}
	}
	return result, nil
}

func (o *verifyOptions) writeStripped(result *verifyResult) error {
	if (o.ledger == "") == (result.Bundle == nil) {
		return errors.New("--strip takes either a bundle, or a certificate and --ledger")
	}
	// The fields that it leaves out may be nowhere else.
	if _, err := os.Lstat(o.strip); err == nil {
		return errors.New("it exists; give --strip the name of a new file")
	}
	return atomicfile.Fill(o.strip, 0o600, func(out *os.File) error {
		if result.Bundle != nil {
			return result.Bundle.WriteStripped(out)
		}
		rows, err := textfile.Read(o.ledger, math.MaxInt32)
		if err == nil {
			rows, err = certificate.StripLedger(rows, result.Certificate)
		}
		if err == nil {
			_, err = out.Write(rows)
		}
		return err
	})
}

func verifyFile(file *os.File, trust *certificate.Trust) (*verifyResult, error) {
	content := bufio.NewReader(file)
	start, err := content.Peek(2)
	if errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty; fetch the certificate again")
	}
	if err != nil {
		return nil, err
	}
	if certificate.IsBundle(start) {
		return verifyBundleFile(file, trust)
	}
	envelope, err := textfile.ReadAll(content, "the file", certificate.MaxSize)
	if err != nil {
		return nil, err
	}
	c, err := certificate.Verify(envelope, trust)
	if err != nil {
		return nil, err
	}
	return &verifyResult{Valid: true, Quiescent: c.Verdict == certificate.VerdictQuiescent, Certificate: c}, nil
}

func verifyBundleFile(file *os.File, trust *certificate.Trust) (*verifyResult, error) {
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, fmt.Errorf("a bundle cannot be read from a pipe; save it to a file: %w", err)
	}
	bundle, err := certificate.VerifyBundle(file, size, trust)
	if err != nil {
		return nil, err
	}
	return &verifyResult{Valid: true, Quiescent: isQuiescent(bundle), Bundle: bundle}, nil
}

// isQuiescent reports that every epoch that the index names is.
func isQuiescent(bundle *certificate.Bundle) bool {
	return len(bundle.Index.Pending) == 0 && !slices.ContainsFunc(bundle.Summaries, func(s certificate.Summary) bool {
		return !bundle.IsQuiescent(s)
	})
}

// eachCertificate visits the certificate, or those of the bundle in the index's order.
func (r *verifyResult) eachCertificate(visit func(*certificate.Certificate) error) error {
	if r.Bundle == nil {
		return visit(r.Certificate)
	}
	for i := range r.Bundle.Summaries {
		c, err := r.Bundle.Certificate(i)
		if err == nil {
			err = visit(c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *verifyResult) checkLedger(path string) error {
	if r.Certificate != nil && r.Certificate.Stop.IsSeal() {
		return errors.New("a seal's certificate proves no rows; hold them against the final certificate of its root")
	}
	export, err := os.Open(path)
	if err != nil {
		return err
	}
	defer export.Close()
	var certificates []*certificate.Certificate
	err = r.eachCertificate(func(c *certificate.Certificate) error {
		certificates = append(certificates, c)
		return nil
	})
	if err != nil {
		return err
	}
	report, err := certificate.CheckLedger(textfile.NewReader(export), certificates...)
	r.Ledger = &report
	return err
}

// checkSeals follows the chain of seals, and names the first certificate that it lacks.
func (r *verifyResult) checkSeals(dir string, trust *certificate.Trust) error {
	if r.Certificate == nil || r.Certificate.Stop != nil || !r.Certificate.Final {
		return errors.New("--seals takes the final certificate of a root")
	}
	r.SealsChecked = true
	return certificate.CheckSeals(r.Certificate, func(id string) (*certificate.Certificate, error) {
		file, err := os.OpenInRoot(dir, certificate.FileName(ident.NewRoot(id, 1)))
		if err != nil {
			return nil, fmt.Errorf("%w; fetch them all with `rootfence certificate ROOT --seals --out DIR`", err)
		}
		defer file.Close()
		seal, err := verifyFile(file, trust)
		if err != nil {
			return nil, err
		}
		return seal.Certificate, nil
	})
}

func (r *verifyResult) writeJSON(out io.Writer) error {
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	for line := range strings.SplitSeq(string(text), "\n") {
		fmt.Fprintln(out, certificate.Printable(line))
	}
	return nil
}
