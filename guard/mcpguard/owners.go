package mcpguard

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/recent"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/toolserver"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/callpattern"
	"github.com/rootfence/rootfence/reason"
)

// handleMark parts the server's id for a task from the rest of its handle.
const handleMark = "~rf~"

var (
	errNotOwnTask = reason.NotFound.Errorf("this carrier has no such task; use the id that its call returned")
	errTaskLost   = reason.NotFound.Errorf("%v; find out by other means how it ended", toolserver.ErrTaskLost)

	errOwnerUnknown = reason.Unavailable.Errorf("the gateway could not find out whose task this is; try again")
)

// task is one that a root made. A server sees all agents as one client, so it cannot tell whose a task is.
type task struct {
	toolserver.Task
	// root is the maker's birth root, within which the task has its names.
	root  ident.Root
	maker ident.Carrier
	// under is the root of its permit, which owns it. It is "" until the sink has said so.
	under ident.Root
	// handle is the id that agents know it by. It has the key and the digest of the call, so
	// that any gateway can have the sink replay the call, and learn from that whose task it is.
	handle string
	// tool is the name of the one whose call began it.
	tool string
	// open is the attempt whose permit covers it, if this gateway made that.
	open *guard.Attempt
}

// call returns what a request about the task is checked as.
func (t task) call() string { return callpattern.ToolPrefix + t.tool }

// name tells the task from every other root's and call's.
func (t task) name() string { return string(t.root) + "\n" + t.handle }

// hasTakenIDOf reports that the last task with an id at a place is another than the one that was asked for.
// At a URL with no sessions, that one may be newer than this gateway knows, so there its date decides if it has one.
func (t task) hasTakenIDOf(asked task) bool {
	dateDecides := t.Run == "" && t.Session == "" && asked.CreatedAt != t.CreatedAt && asked.CreatedAt != ""
	return t.root != asked.root || t.handle != asked.handle && !dateDecides
}

func newTask(at toolserver.Task, by guard.Attempt) task {
	call := base64.RawURLEncoding.EncodeToString(slices.Concat(by.PayloadDigest, []byte(by.Key)))
	return task{
		Task: at, root: by.Carrier.Birth, maker: by.Carrier, under: by.Root,
		handle: at.ID + handleMark + call, tool: by.Operation,
	}
}

// callOf returns the call that a handle names. It has no Key if the text is no handle.
func callOf(handle string) guard.Effect {
	parts := strings.Split(handle, handleMark)
	named, err := base64.RawURLEncoding.DecodeString(parts[len(parts)-1])
	if err != nil || len(parts) < 2 || len(named) <= sha256.Size {
		return guard.Effect{}
	}
	return guard.Effect{PayloadDigest: named[:sha256.Size], Key: string(named[sha256.Size:])}
}

// knownTasks has the tasks that this gateway has met lately.
type knownTasks struct {
	// byName is by the root, and the handle or the server's id.
	byName recent.Map[task]
	// byPlace has the last task that the server gave an id to in a session or a run, since ids may start again.
	byPlace recent.Map[task]
	// tokens has the token with which this gateway made each task, by the task's attempt.
	tokens recent.Map[string]
	// holdings has the pairs of a carrier and a root to which it is known to have been rebound.
	holdings recent.Map[struct{}]
}

func placeOf(route toolserver.Route, id string) string { return route.Run + route.Session + "\n" + id }

func (k *knownTasks) remember(t task) {
	k.byName.Put(t.name(), t)
	k.byName.Put(string(t.root)+"\n"+t.ID, t)
	if _, taken := k.named(t.under, t.handle); t.under != "" && !taken {
		k.byName.Put(string(t.under)+"\n"+t.handle, t)
	}
}

// tokenOf returns "" for a task that another gateway made.
func (k *knownTasks) tokenOf(attempt guard.Attempt) string {
	carrierToken, _ := k.tokens.Get(attempt.ID)
	return carrierToken
}

// noteOwner takes a task's root from the receipt of its call, which may be nil.
func (k *knownTasks) noteOwner(made task, receipt *apiv1.Receipt) {
	if t, known := k.byName.Get(made.name()); known && t.maker == made.maker && receipt.GetRoot() != "" {
		t.under = ident.NewRoot(receipt.Root, receipt.Epoch)
		k.remember(t)
	}
}

func (k *knownTasks) named(root ident.Root, name string) (task, bool) {
	return k.byName.Get(string(root) + "\n" + name)
}

// findTask returns the task that a request is about, if that is its root's, and its tool is in the carrier's scope.
func (g *Gateway) findTask(ctx context.Context, q *request) (t task, err error) {
	name := q.params.Text("taskId")
	t, known := g.known.named(q.client.Carrier.Birth, name)
	if !known || t.under == "" && t.maker != q.client.Carrier {
		if t, err = g.askSinkForTask(ctx, q, name); err != nil {
			return t, err
		}
		g.known.remember(t)
	}
	return t, cmp.Or(g.checkOwner(ctx, q, t), g.known.checkKeepsID(t), q.scope.Check(t.call()))
}

// checkKeepsID returns an error if a later task is known to have this one's id.
func (k *knownTasks) checkKeepsID(t task) error {
	if last, ok := k.byPlace.Get(placeOf(t.Route, t.ID)); ok && last.hasTakenIDOf(t) {
		return errNotOwnTask
	}
	return nil
}

// askSinkForTask looks at the replay of the carrier's own call, and then at the open permits of its root.
func (g *Gateway) askSinkForTask(ctx context.Context, q *request, name string) (task, error) {
	if q.token == "" {
		return task{}, cmp.Or(g.checkObserved(ctx), error(errNotOwnTask))
	}
	root := q.client.Carrier.Birth
	if call := callOf(name); call.Key != "" {
		call.Token = q.token
		done, _, err := g.tryPermit(ctx, call)
		if made := restore(done.GetReceipt().GetResult()).Task; made != nil {
			return task{
				Task: *made, root: root, maker: q.client.Carrier, handle: name, tool: done.Receipt.Operation,
				under: ident.NewRoot(done.Receipt.Root, done.Receipt.Epoch),
			}, nil
		}
		if !slices.Contains([]reason.Reason{"", reason.KeyReused, reason.InProgress}, reason.Of(err)) {
			return task{}, err
		}
	} else if err := g.guard.CheckToken(ctx, q.token); err != nil {
		return task{}, err
	}
	open, err := g.guard.OpenAttempts(ctx, root.Name())
	for _, attempt := range open {
		t := taskOf(attempt)
		if t.ID != "" && (t.handle == name && (t.root == root || t.under == root) || t.ID == name && t.root == root) {
			return t, nil
		}
	}
	if err != nil {
		return task{}, errOwnerUnknown
	}
	return task{}, errNotOwnTask
}

// renamed returns a result, or a message's params, with other names for the tasks that it is about.
func renamed(o mcpwire.Object, name func(string) string) mcpwire.Object {
	if id := o.Text("taskId"); id != "" {
		o = o.With(mcpwire.Fields{"taskId": name(id)})
	}
	for _, member := range []string{"task", "_meta", mcpwire.MetaRelatedTask} {
		if inner := o.Object(member); inner != nil {
			o = o.With(mcpwire.Fields{member: renamed(inner, name)})
		}
	}
	return o
}

// handleFor names this task as agents do, and any other as the server does.
func (t task) handleFor(id string) string {
	if id == t.ID {
		return t.handle
	}
	return id
}

// withHandles returns a server's notification or question as the root's agents are to see it.
func (k *knownTasks) withHandles(root ident.Root, message mcpwire.Object) mcpwire.Object {
	params := message.Object("params")
	if params == nil {
		return message
	}
	return message.With(mcpwire.Fields{"params": renamed(params, func(id string) string {
		t, _ := k.named(root, id)
		return t.handleFor(id)
	})})
}

// ownOnly returns a result of tasks/list without other roots' tasks, which a server may show in any session.
func (g *Gateway) ownOnly(ctx context.Context, q *request, route toolserver.Route, list mcpwire.Object) mcpwire.Object {
	var all []mcpwire.Object
	_ = json.Unmarshal(list["tasks"], &all)
	own := []mcpwire.Object{}
	for _, listed := range all {
		t, ok := g.known.byPlace.Get(placeOf(route, listed.Text("taskId")))
		if !ok || t.root != q.client.Carrier.Birth || t.HasShortID() && !t.HasDateOf(listed) {
			continue
		}
		if owned, known := g.known.byName.Get(t.name()); known {
			t.under = owned.under
		}
		if g.checkOwner(ctx, q, t) == nil {
			own = append(own, renamed(listed, t.handleFor))
		}
	}
	return list.With(mcpwire.Fields{"tasks": own})
}
