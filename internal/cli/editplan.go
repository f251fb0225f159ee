package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path/filepath"
	"sync"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/reason"
)

// errNoPlan means that the command was not pointed at the directory that holds the cluster's secrets.
var errNoPlan = errors.New(
	"this command needs the cluster's secrets; " +
		"give --cluster the cluster.json in the directory that rootfence init or dev wrote")

// planCheck refuses a copy of the directory that is too old for a command, such as (*config.Plan).CheckCurrent.
type planCheck func(plan *config.Plan, dir string, health *apiv1.Health) error

// resume first completes the change of keys that an interrupted command has registered.
func (check planCheck) resume(plan *config.Plan, dir string, health *apiv1.Health) error {
	if err := plan.ResumeStaged(dir, health.Fingerprints); err != nil {
		return err
	}
	return check(plan, dir, health)
}

// andArchive extends the check for a command that writes the archive's place into a node's files.
func (check planCheck) andArchive(next ...string) planCheck {
	return func(plan *config.Plan, dir string, health *apiv1.Health) error {
		return cmp.Or(check(plan, dir, health), plan.CheckArchive(dir, health, next...))
	}
}

// editKeys is editPlan for a command that may change the keys, which it registers before it saves them.
func (f *clusterFlags) editKeys(ctx context.Context, check planCheck, edit func(*keyEdit) error) error {
	e := &keyEdit{cluster: f}
	keepHealth := func(plan *config.Plan, dir string, health *apiv1.Health) error {
		e.plan, e.dir, e.health = plan, dir, health
		return check(plan, dir, health)
	}
	return f.editPlan(ctx, keepHealth, func(*config.Plan, string) error { return edit(e) })
}

// editPlan runs edit on the plan beside the cluster file, once it is sure that the plan is this cluster's,
// and passes check. A command that writes no keys needs no check.
func (f *clusterFlags) editPlan(
	ctx context.Context, check planCheck, edit func(plan *config.Plan, dir string) error,
) error {
	return f.editPlanOffline(func(plan *config.Plan, dir string) error {
		c, err := f.connect(ctx)
		if err != nil {
			return err
		}
		if ours, theirs := plan.Map.GetClusterId(), c.Map().ClusterId; ours != theirs {
			return fmt.Errorf(
				"%s is for cluster %s, but its nodes' addresses answer as %s; use that cluster's directory",
				dir, ours, theirs)
		}
		answer, err := callCluster(ctx, f, apiv1.ClusterClient.GetMap, &apiv1.GetMapRequest{})
		if err != nil {
			return err
		}
		if answer.MoveId != plan.MoveID {
			return fmt.Errorf("the nodes have another moveId than %s, and would refuse a node with its files; "+
				"use the directory in which `node set-address --offline` was last run", dir)
		}
		if check != nil {
			health, err := f.health(ctx)
			if err != nil {
				return err
			}
			if err := check.resume(plan, dir, health); err != nil {
				return err
			}
		}
		if err := plan.ForgetRemoved(dir, c.Map()); err != nil {
			return err
		}
		return edit(plan, dir)
	})
}

// checkPlanIfUp is editPlan's check of the keys, for a command that must also work while the cluster is down.
// A node that turns the directory away is not down.
func checkPlanIfUp(ctx context.Context, notes io.Writer, check planCheck, plan *config.Plan, dir string) error {
	asking, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	f := &clusterFlags{cluster: config.ClusterFilePath(dir)}
	if c, err := f.connect(asking); err != nil {
		if err := f.checkAuthorities(ctx, dir); err != nil {
			return err
		}
	} else if c.Map().ClusterId == plan.Map.GetClusterId() {
		health, err := f.health(asking)
		if err == nil {
			return check.resume(plan, dir, health)
		}
		if why := reason.Of(err); why == reason.Unauthenticated || why == reason.Forbidden {
			return fmt.Errorf("the cluster refuses the API key, so %s may be an old copy; "+
				"use the current directory, or set %s: %w", dir, keyVariable, err)
		}
	}
	say(notes, "The cluster did not answer, so nothing has checked that %s has its newest keys. "+
		"If it has not, the nodes will refuse to start with them.", dir)
	return nil
}

// checkAuthorities refuses a directory if one of its nodes answers under a CA that it lacks.
func (f *clusterFlags) checkAuthorities(ctx context.Context, dir string) error {
	settings, _ := f.config() // Without a cluster file there is no node to ask.
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	refusals := make([]error, len(settings.URLs))
	var asking sync.WaitGroup
	for i, address := range settings.URLs {
		node, err := url.Parse(address)
		if err != nil || node.Scheme != "https" {
			continue
		}
		asking.Go(func() {
			conn, err := (&tls.Dialer{Config: settings.TLS}).DialContext(ctx, "tcp", node.Host)
			if err == nil {
				_ = conn.Close()
			} else if errors.As(err, new(x509.UnknownAuthorityError)) {
				refusals[i] = fmt.Errorf("%s answers with a certificate from a CA that %s lacks; "+
					"use the directory in which the last rotation was made", address, dir)
			}
		})
	}
	asking.Wait()
	return cmp.Or(refusals...)
}

// checkPlanEditable is for a command that changes the cluster first, and then the plan, if there is one here.
func (f *clusterFlags) checkPlanEditable() error {
	if err := f.editPlanOffline(func(*config.Plan, string) error { return nil }); !errors.Is(err, errNoPlan) {
		return err
	}
	return nil
}

// editPlanOffline runs edit on the plan beside the cluster file, and asks no node.
func (f *clusterFlags) editPlanOffline(edit func(plan *config.Plan, dir string) error) error {
	path, _, err := f.target()
	if path == "" {
		return cmp.Or(err, errNoPlan)
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return err
	}
	plan, done, err := config.EditPlan(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return errNoPlan
	} else if err != nil {
		return err
	}
	return errors.Join(edit(plan, dir), done())
}
