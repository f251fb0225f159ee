package incident

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

// Lookup gives the state of an epoch, or NOT_FOUND. It is a client's GetRevocation.
type Lookup func(context.Context, *apiv1.RootEpoch) (*apiv1.Revocation, error)

// Ref names an epoch of a root or, with epoch 0, its newest.
type Ref struct {
	Root  string `json:"root"`
	Epoch uint32 `json:"epoch"`
}

// Resolve returns the epochs that the list names, sorted and distinct. Unless
// every line has exactly one meaning, it returns an error that names each that has not.
func (l *List) Resolve(ctx context.Context, lookup Lookup) (Epochs, error) {
	known, err := l.lookUp(ctx, lookup)
	if err != nil {
		return nil, err
	}
	var set Epochs
	var meant []string
	var problems []problem
	if h := l.loneHeader; h != nil && len(known.meanings(*h)) > 0 {
		problems = append(problems, problem{h.line, fmt.Sprintf(`%q may be a header, or the root of that name; make the header "root,epoch", with every root below it`, h.text)})
	}
	for _, e := range l.entries {
		switch meanings := known.meanings(e); len(meanings) {
		case 1:
			set, meant = append(set, meanings[0]), append(meant, fmt.Sprintf("%s/%d", meanings[0].Root, e.epoch))
		case 0:
			problems = append(problems, problem{e.line, e.whyUnknown()})
		default:
			problems = append(problems, problem{e.line, fmt.Sprintf("it may mean the root %q or the root %q; take it off the list, and give that id as an argument", meanings[0].Root, meanings[1].Root)})
		}
	}
	if err := l.refusal(problems); err != nil {
		return nil, err
	}
	slices.Sort(meant)
	set, l.meant = set.distinct(), slices.Compact(meant)
	return set, limits.Count("roots", len(set), limits.RootsPerRevoke)
}

// directory has each reading of a list, with nil for those that name nothing.
type directory map[Ref]*apiv1.Revocation

func (l *List) lookUp(ctx context.Context, lookup Lookup) (directory, error) {
	entries := l.entries
	if l.loneHeader != nil {
		entries = append(slices.Clip(entries), *l.loneHeader)
	}
	known, refs, distinct := directory{}, []Ref{}, 0
	for _, e := range entries {
		before := len(refs)
		for _, ref := range e.refs() {
			if _, asked := known[ref]; !asked {
				known[ref], refs = nil, append(refs, ref)
			}
		}
		distinct += min(len(refs)-before, 1)
	}
	// Resolve applies the limit exactly. This only spares the cluster a file that is far past it.
	if distinct > 2*limits.RootsPerRevoke {
		return nil, limits.Count("roots", distinct, limits.RootsPerRevoke)
	}
	states := make(Epochs, len(refs))
	err := each(ctx, len(refs), func(ctx context.Context, i int) (err error) {
		states[i], err = Patiently(ctx, lookup, &apiv1.RootEpoch{Root: refs[i].Root, Epoch: refs[i].Epoch})
		if errors.Is(err, reason.NotFound) {
			return nil
		}
		return err
	})
	for i, ref := range refs {
		known[ref] = states[i]
	}
	return known, err
}

func (d directory) meanings(e entry) (found Epochs) {
	for _, ref := range e.refs() {
		if state := d[ref]; state != nil {
			found = append(found, state)
		}
	}
	return found
}

func (e entry) readings() []string {
	if e.exact {
		return []string{e.text}
	}
	return readings(e.text)
}

// refs returns the readings that could be a root's id.
func (e entry) refs() (refs []Ref) {
	for _, id := range e.readings() {
		if checkID(id) == nil {
			refs = append(refs, Ref{id, e.epoch})
		}
	}
	return refs
}

func checkID(id string) error { return limits.Text("the id", id, limits.RootName) }

func (e entry) whyUnknown() string {
	id := e.text
	if !e.exact {
		id = cleanest(id)
	}
	switch {
	case !utf8.ValidString(id):
		return fmt.Sprintf("%.160q is not UTF-8; save the file as CSV UTF-8", id)
	case !e.exact && strings.HasPrefix(id, "{"):
		return fmt.Sprintf("%.160q is not a root; a list is plain lines or CSV, not JSON", id)
	case !e.exact && strings.ContainsAny(id, separators):
		return fmt.Sprintf(`%.160q is not a root; write one root on each line, or head their column "root" in a first row`, id)
	case checkID(id) != nil:
		return fmt.Sprintf("%.160q is not a root: %s", id, reason.ToProto(checkID(id)).Message)
	case e.epoch > 0:
		return fmt.Sprintf("there is no root %q with an epoch %d; check both", id, e.epoch)
	case e.line == 1:
		return fmt.Sprintf(`there is no root %q; check its spelling or, if this is a header, change it to "root"`, id)
	}
	return fmt.Sprintf("there is no root %q; check its spelling", id)
}
