package mcpguard

import (
	"context"
	"strings"

	"github.com/rootfence/rootfence/guard/internal/recent"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
)

var errNotOwnTask = reason.NotFound.Errorf("this gateway knows of no such task of this root; " +
	"if a call of yours made it, repeat that call with its key, and then ask again")

// taskOwners remembers which birth root made each task. A server sees all agents as one client, so it cannot tell.
type taskOwners struct {
	// shared is by a task's id. inSession is by the id and the root, since two sessions may give out the same id.
	shared    recent.Map[ident.Root]
	inSession recent.Map[struct{}]
}

func (o *taskOwners) note(ref taskRef, root ident.Root) {
	o.shared.Put(ref.Task, root)
	if ref.Session != "" {
		o.inSession.Put(string(root)+ref.Task, struct{}{})
	}
}

// remind takes a replay's word for a task, unless its id is known to have gone to another root since.
func (o *taskOwners) remind(task string, root ident.Root) {
	if _, known := o.shared.Get(task); !known {
		o.shared.Put(task, root)
	}
}

func (o *taskOwners) owns(root ident.Root, task string) bool {
	owner, known := o.shared.Get(task)
	_, inSession := o.inSession.Get(string(root) + task)
	return known && owner == root || inSession
}

// checkTaskOwner keeps a root from another's task. It learns of one that another gateway made from its open permit.
func (g *Gateway) checkTaskOwner(ctx context.Context, q *request) error {
	task, root := q.params.Text("taskId"), q.client.Carrier.Birth
	if !strings.HasPrefix(q.method, "tasks/") || q.method == "tasks/list" || g.taskOwners.owns(root, task) {
		return nil
	}
	if err := g.guard.Authenticate(ctx, q.token); err != nil {
		return err
	}
	open, err := g.guard.OpenAttempts(ctx, root.Name())
	for _, attempt := range open {
		if ref := taskRefOf(attempt); ref.Task != "" && ref.Task == task && attempt.Carrier.Birth == root {
			g.taskOwners.note(ref, root)
			return nil
		}
	}
	if err != nil {
		return reason.Unavailable.Errorf("the gateway could not find out whose task this is; try again")
	}
	return errNotOwnTask
}
