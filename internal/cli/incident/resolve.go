package incident

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/phrase"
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

// String describes it for a message.
func (r Ref) String() string {
	if r.Epoch == 0 {
		return fmt.Sprintf("the root %q", r.Root)
	}
	return fmt.Sprintf("epoch %d of the root %q", r.Epoch, r.Root)
}

// key is part of a saved set's name: never change it.
func (r Ref) key() string { return fmt.Sprintf("%s/%d", r.Root, r.Epoch) }

// explainedProblems is for how many lines the cluster is asked what else they may mean.
const explainedProblems = 20

var hashedID = regexp.MustCompile(`^#[^\s#]\S*$`)

// Resolve returns the epochs that the list names, sorted and distinct. Unless
// every line has exactly one meaning, it returns an error that names each that has not.
func (l *List) Resolve(ctx context.Context, lookup Lookup) (Epochs, error) {
	set, err := l.resolve(ctx, lookup)
	if err != nil {
		return nil, err
	}
	return set, nil
}

// resolve returns the other lines' epochs along with such an error.
func (l *List) resolve(ctx context.Context, lookup Lookup) (Epochs, error) {
	unread := slices.Clone(l.unread)
	for _, e := range l.entries {
		unread = append(unread, l.besideTokens(e)...)
	}
	known, silent, err := l.lookUp(ctx, lookup, unread)
	if err != nil {
		return nil, err
	}
	r := &resolution{List: l, known: known, silent: silent, passedOver: slices.Clone(l.titles)}
	r.exists = func(ref Ref) bool {
		if len(r.faults) >= explainedProblems {
			return false
		}
		_, err := Patiently(ctx, lookup, &apiv1.RootEpoch{Root: ref.Root, Epoch: ref.Epoch})
		return err == nil
	}
	l.meant, l.unasked, l.leaked = nil, nil, nil
	for _, e := range l.entries {
		r.take(e)
	}
	problems := slices.Concat(r.faults, r.checkUnread(append(r.beside, l.unread...)), l.passOver(r.passedOver, r.set))
	if len(l.meant)+len(l.unasked)+len(problems)+len(l.problems) == 0 {
		return nil, fmt.Errorf("%s names no root; write one id on each line", l.source)
	}
	slices.Sort(l.meant)
	l.meant = slices.Compact(l.meant)
	return r.set.distinct(), l.refusal(problems)
}

// resolution is what one Resolve has made of the entries so far.
type resolution struct {
	*List
	known  directory
	silent map[Ref]bool
	exists func(Ref) bool

	set        Epochs
	faults     []problem
	passedOver []entry
	// beside has the other text of the lines that were read as tokens.
	beside []unread
}

func (r *resolution) fault(e entry, cause string) {
	r.faults = append(r.faults, problem{e.line, cause})
}

// mean adds an epoch that exists, or whose shard did not answer.
func (r *resolution) mean(ref Ref) {
	if r.meant = append(r.meant, ref.key()); r.known[ref] != nil {
		r.set = append(r.set, r.known[ref])
	}
}

// take reads the entry as an id or as tokens. Whoever creates a root chooses its id, which may be another's token.
// A token has an epoch of its own, so text beside an epoch is an id first.
func (r *resolution) take(e entry) {
	meanings := r.known.meanings(e)
	unasked := r.unanswered(e.refs())
	births := slices.DeleteFunc(r.births(e), func(ref Ref) bool { return r.known[ref] == nil && !r.silent[ref] })
	mayBeTokens := len(births) > 0 && e.epoch == 0
	if !mayBeTokens {
		r.unasked = append(r.unasked, unasked...)
	}
	switch {
	case len(meanings) > 0 && mayBeTokens:
		r.fault(e, fmt.Sprintf("it is a root's id, and also a token of %s; "+
			`for the id give an epoch too (--epoch, or a column "epoch"), and for the token name that root`, births[0]))
	case len(meanings) == 1:
		r.mean(meanings[0])
	case len(meanings) > 1:
		r.fault(e, fmt.Sprintf("it may mean %s or %s; take it off the list, and give that id as an argument",
			meanings[0], meanings[1]))
	case len(unasked) > 0 && !mayBeTokens && (!e.remark || e.epoch > 0 || hashedID.MatchString(cleanest(e.text))):
		// This guess only names the saved set, so that the next run finds the same one.
		r.mean(unasked[max(slices.Index(unasked, Ref{cleanest(e.text), e.epoch}), 0)])
	case e.remark:
		r.passedOver = append(r.passedOver, e)
	case len(e.secrets()) > 0:
		r.takeTokens(e)
	default:
		r.fault(e, e.whyUnknown(r.exists))
	}
}

// unanswered keeps the readings whose shard is silent.
func (r *resolution) unanswered(refs []Ref) []Ref {
	return slices.DeleteFunc(refs, func(ref Ref) bool { return !r.silent[ref] })
}

func (r *resolution) takeTokens(e entry) {
	r.beside = append(r.beside, r.besideTokens(e)...)
	for _, secret := range e.secrets() {
		carrier, err := r.readToken(secret)
		if err != nil {
			r.fault(e, err.Error())
			continue
		}
		birth := birthOf(carrier)
		if r.silent[birth] {
			r.unasked = append(r.unasked, birth)
		} else if r.known[birth] == nil {
			r.fault(e, fmt.Sprintf("this token is of %s, which the cluster does not have", carrier.Birth))
			continue
		}
		r.mean(birth)
		r.leaked = append(r.leaked, carrier)
	}
}

// checkUnread complains of text that was not read as a root, yet names one that the set lacks.
func (r *resolution) checkUnread(texts []unread) (problems []problem) {
	listed, said := map[string]bool{}, map[string]bool{}
	for _, epoch := range r.set {
		listed[epoch.Root] = true
	}
	for _, u := range texts {
		r.unasked = append(r.unasked, r.unanswered(append(u.refs(), r.births(u.entry)...))...)
		missing := slices.ContainsFunc(append(r.known.meanings(u.entry), r.births(u.entry)...), func(ref Ref) bool {
			return r.known[ref] != nil && !listed[ref.Root]
		})
		if missing && !said[u.cause] {
			said[u.cause], problems = true, append(problems, problem{u.line, u.cause})
		}
	}
	return problems
}

// passOver notes the titles and comments. Among ids that begin with #, a comment may be a misspelt one.
func (l *List) passOver(entries []entry, set Epochs) (problems []problem) {
	idsHaveHashes := slices.ContainsFunc(set, func(r *apiv1.Revocation) bool { return strings.HasPrefix(r.Root, "#") })
	entries = slices.DeleteFunc(entries, func(e entry) bool { return isRule(e.text) })
	for _, e := range entries {
		if idsHaveHashes && hashedID.MatchString(cleanest(e.text)) {
			problems = append(problems, problem{e.line, e.whyUnknown(func(Ref) bool { return false }) +
				`, or begin a comment with "# "`})
		}
	}
	if len(entries) > 0 {
		l.Notes = append(l.Notes, l.source+": passed over as a title or a comment: "+
			phrase.SomeOf(entries, func(e entry) string {
				return fmt.Sprintf("line %d (%.40q)", e.line, Redact(e.text))
			})+".")
	}
	return problems
}

// directory has each reading of a list, with nil for those that name nothing.
type directory map[Ref]*apiv1.Revocation

// lookUp also returns the readings whose shard did not answer.
func (l *List) lookUp(
	ctx context.Context, lookup Lookup, unread []unread,
) (known directory, silent map[Ref]bool, err error) {
	entries := slices.Clip(l.entries)
	for _, u := range unread {
		entries = append(entries, u.entry)
	}
	var refs []Ref
	known, silent = directory{}, map[Ref]bool{}
	for _, e := range entries {
		for _, ref := range append(e.refs(), l.births(e)...) {
			if _, asked := known[ref]; !asked {
				known[ref], refs = nil, append(refs, ref)
			}
		}
	}
	states, unanswered := make(Epochs, len(refs)), make([]bool, len(refs))
	err = each(ctx, len(refs), func(ctx context.Context, i int) (err error) {
		states[i], err = Patiently(ctx, lookup, &apiv1.RootEpoch{Root: refs[i].Root, Epoch: refs[i].Epoch})
		unanswered[i] = errors.Is(err, errSilent)
		if unanswered[i] || errors.Is(err, reason.NotFound) {
			return nil
		}
		return err
	})
	for i, ref := range refs {
		known[ref], silent[ref] = states[i], unanswered[i]
	}
	return known, silent, err
}

// meanings returns the readings that name a root.
func (d directory) meanings(e entry) []Ref {
	found := slices.DeleteFunc(e.refs(), func(ref Ref) bool { return d[ref] == nil })
	// Beside an epoch of its own, as in this program's CSV, "a/1" is an id before it is an epoch of "a".
	if e.epoch != 0 && len(found) > 1 && found[0].Root == fmt.Sprintf("%s/%d", found[1].Root, e.epoch) {
		return slices.Delete(found, 1, 2)
	}
	return found
}

// refs returns the readings as an id that could name a root.
func (e entry) refs() []Ref {
	refs := []Ref{{e.text, e.epoch}}
	if !e.exact {
		refs = nil
		for _, id := range readings(e.text) {
			refs = append(refs, Ref{id, e.epoch})
		}
		for _, ref := range refs {
			split, ok := splitEpoch(ref.Root)
			if ok && (e.epoch == 0 || e.epoch == split.Epoch) && !slices.Contains(refs, split) {
				refs = append(refs, split)
			}
		}
	}
	return slices.DeleteFunc(refs, func(ref Ref) bool { return checkID(ref.Root) != nil })
}

// splitEpoch reads "ROOT/EPOCH", which is how this program prints an epoch.
func splitEpoch(text string) (Ref, bool) {
	at := strings.LastIndexByte(text, '/')
	epoch, err := strconv.ParseUint(text[at+1:], 10, 32)
	if at <= 0 || err != nil || text[at+1] == '0' {
		return Ref{}, false
	}
	return Ref{text[:at], uint32(epoch)}, true
}

func checkID(id string) error { return limits.Text("the id", id, limits.RootName) }

// whyUnknown advises only a root that exists.
func (e entry) whyUnknown(exists func(Ref) bool) string {
	id := e.text
	if !e.exact {
		id = cleanest(id)
	}
	split, hasEpoch := splitEpoch(id)
	birth, isCarrier := splitEpoch(split.Root)
	switch {
	case !utf8.ValidString(id):
		return fmt.Sprintf("%.160q is not UTF-8; save the file as CSV UTF-8", id)
	case !e.exact && strings.HasPrefix(id, "{"):
		return fmt.Sprintf("%.160q is not a root; a list is plain lines or CSV, not JSON", id)
	case !e.exact && strings.ContainsAny(id, separators):
		return fmt.Sprintf(`%.160q is not a root; write one root on each line, `+
			`or head their column "root" in a first row, or name its heading with --column`, id)
	case checkID(id) != nil:
		return fmt.Sprintf("%.160q is not a root: %s", id, reason.ToProto(checkID(id)).Message)
	case isCarrier && exists(birth):
		return fmt.Sprintf("%q is the id of a carrier; `rootfence revoke --carrier` stops one carrier and gives "+
			"its stop's id, and for its whole root you can name %s", id, birth)
	case e.epoch > 0:
		return fmt.Sprintf("there is no root %q with an epoch %d; check both", id, e.epoch)
	case hasEpoch && e.exact && exists(Ref{Root: split.Root}):
		return fmt.Sprintf("there is no root %q; for an epoch of %q, give that id with --epoch %d",
			id, split.Root, split.Epoch)
	case hasEpoch && !e.exact:
		return fmt.Sprintf("there is no root %q, and no epoch %d of %q; check its spelling", id, split.Epoch,
			split.Root)
	case e.first:
		return fmt.Sprintf(`there is no root %q; check its spelling or, if this is a header or a title, `+
			`put "# " before it`, id)
	}
	return fmt.Sprintf("there is no root %q; check its spelling", id)
}
