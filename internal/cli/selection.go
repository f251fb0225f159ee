package cli

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/textfile"
	"github.com/rootfence/rootfence/internal/cli/incident"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

// stdinName stands for standard input where a file is named.
const stdinName = "-"

// selectionFlags name a set of roots: by arguments, by a list, or by labels and issuer.
type selectionFlags struct {
	from, column, issuer onceFlag
	incidentID           onceFlag
	labels               labelsFlag
	epoch                *uint32
	// readRows, if set, gets the text of --from first. It returns nil for a plain list of roots.
	readRows func(source string, text []byte) (*incident.List, error)
	// lost has the clusters that this one was restored from, if their revokes in a --from directory count too.
	lost []string
}

func addSelectionFlags(command *cobra.Command, cluster *clusterFlags) *selectionFlags {
	f := &selectionFlags{labels: labelsFlag{}, epoch: addEpochFlag(command)}
	flags := command.Flags()
	flags.Var(&f.from, "from", "the roots in this `list`: a file with an id on each line or a CSV column \"root\", "+
		"a revoke's --out directory, or - for standard input")
	flags.Var(&f.column, "column", "the `heading` of the list's column that holds the roots")
	flags.Var(&f.incidentID, "incident-id", "the epochs of the incident with this `id`, from \"incident list\"")
	flags.Var(f.labels, "label", "the roots with this label; repeat it, and all must match")
	flags.Var(single((*string)(&f.issuer)), "issuer", "the roots that the API key with this `name` created or used")
	command.ValidArgsFunction = cluster.completeRoots
	return f
}

func addEpochFlag(command *cobra.Command) *uint32 {
	return command.Flags().Uint32("epoch", 0, "the epoch of a root that is given by id (default its newest)")
}

// ways counts the ways in which roots are named.
func (f *selectionFlags) ways(ids []string) (ways int) {
	for _, used := range []bool{len(ids) > 0, f.from != "", f.incidentID != "", len(f.labels) > 0 || f.issuer != ""} {
		if used {
			ways++
		}
	}
	return ways
}

func (f *selectionFlags) read(
	command *cobra.Command, cluster *clusterFlags, ids []string,
) (s incident.Selection, err error) {
	switch {
	case f.ways(ids) != 1:
		err = fmt.Errorf("name the roots in one way: as arguments, with --from, with --incident-id, "+
			"or with --label and --issuer; see %s --help", command.CommandPath())
	case f.column != "" && f.from == "":
		err = errors.New("--column goes with --from")
	case len(ids) > 0:
		s.List = incident.Named(ids, *f.epoch)
	case *f.epoch != 0:
		err = errors.New(`--epoch goes with roots that are given as arguments; in a list, add a column "epoch"`)
	case f.from != "":
		s.List, err = f.readList(command, cluster)
	case f.incidentID != "":
		s.List, err = readIncident(command, cluster, string(f.incidentID))
	default:
		s.Labels, s.Issuer = f.labels, string(f.issuer)
	}
	return s, err
}

// find returns the epochs that are named. Labels and an issuer match only those in the states, if any are given.
func (f *selectionFlags) find(
	command *cobra.Command, cluster *clusterFlags, ids []string, states ...string,
) (*client.Client, incident.Epochs, error) {
	selection, err := f.read(command, cluster, ids)
	if err != nil {
		return nil, nil, err
	}
	return findSelection(command, cluster, selection, states...)
}

func findSelection(
	command *cobra.Command, cluster *clusterFlags, selection incident.Selection, states ...string,
) (*client.Client, incident.Epochs, error) {
	c, err := cluster.connect(command.Context())
	if err != nil {
		return nil, nil, err
	}
	set, err := selection.Find(command.Context(), c, states...)
	writeListNotes(command, selection.List)
	return c, set, err
}

// writeListNotes says which column of a list was read, and which lines were not.
func writeListNotes(command *cobra.Command, list *incident.List) {
	if list == nil {
		return
	}
	for _, note := range list.Notes {
		say(command.ErrOrStderr(), "%s", incident.Redact(note))
	}
}

func readIncident(command *cobra.Command, cluster *clusterFlags, id string) (*incident.List, error) {
	found, err := call(command.Context(), cluster, (*client.Client).GetIncident, &apiv1.GetIncidentRequest{Id: id})
	if err != nil {
		return nil, err
	}
	if int(found.Incident.Roots) > len(found.Revocations)+len(found.EndedFirst) {
		return nil, fmt.Errorf("the incident has %d roots, and an id stands for at most %d; "+
			"name them with --label or --issuer", found.Incident.Roots, limits.RootsPerRevoke)
	}
	if len(found.Revocations) == 0 {
		return nil, errors.New("the incident only stopped carriers of roots that had ended, and has no root of its " +
			"own; `rootfence incident show` lists those roots, and `rootfence bundle` has their certificates")
	}
	return incident.Epochs(found.Revocations).List(id), nil
}

func (f *selectionFlags) readList(command *cobra.Command, cluster *clusterFlags) (*incident.List, error) {
	path, column := string(f.from), string(f.column)
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		if column != "" {
			return nil, fmt.Errorf("%s is a directory, which has no columns; leave --column out", path)
		}
		c, err := cluster.connect(command.Context())
		if err != nil {
			return nil, err
		}
		return incident.ConfirmedIn(path, c.Map().ClusterId, f.lost...)
	}
	text, err := readInput(command, path, incident.MaxListSize)
	if err != nil {
		return nil, err
	}
	if f.readRows != nil {
		if list, err := f.readRows(inputName(path), text); list != nil || err != nil {
			return list, err
		}
	}
	return incident.ParseList(inputName(path), text, column)
}

// readInput reads the text of a file, or of standard input.
func readInput(command *cobra.Command, path string, limit int64) ([]byte, error) {
	return interruptible(command.Context(), func() ([]byte, error) {
		if path == stdinName {
			return textfile.ReadAll(command.InOrStdin(), inputName(path), limit)
		}
		return textfile.Read(path, limit)
	})
}

func inputName(path string) string {
	if path == stdinName {
		return "standard input"
	}
	return path
}
