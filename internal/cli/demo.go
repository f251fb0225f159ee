package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/standin"
	"github.com/rootfence/rootfence/reason"
)

const (
	demoRoot      = "refund-run"
	demoSuccessor = "night-shift"
	// demoTraffic is how long the carriers work before the revoke.
	demoTraffic = time.Second
	demoPause   = 2 * time.Millisecond
	demoTimeout = 2 * time.Minute
)

var demoServices = []string{"payments", "tickets", "mail"}

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Revoke a working agent on a throwaway cluster, and verify the certificate",
		Long: `Start a cluster of real processes in a temporary directory, let an agent's carriers work,
move one of them to another root, revoke the agent, and verify the certificate. Then remove it all.`,
		Example: "  rootfence demo",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			err := runDemo(command.Context(), command.OutOrStdout())
			if command.Context().Err() != nil {
				return ExitError{Code: 130, Err: errors.New("the demo was interrupted")}
			}
			return err
		},
	}
}

func runDemo(ctx context.Context, out io.Writer) (err error) {
	ctx, cancel := context.WithTimeout(ctx, demoTimeout)
	defer cancel()
	dir, err := os.MkdirTemp("", "rootfence-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()

	fmt.Fprintln(out, "1. Start an authority and three protected services, each on three replicas.")
	spec := local.Spec{Dir: dir}
	for _, name := range demoServices {
		spec.Services = append(spec.Services, local.StandIn(name))
	}
	cluster, err := local.Start(ctx, spec)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	fleet, err := cluster.File.Connect(ctx)
	if err != nil {
		return err
	}
	defer fleet.Close()

	d := &demo{out: out, fleet: fleet, trustFile: cluster.File.TrustFile, carriers: map[string]*demoCarrier{}}
	defer d.working.Wait()
	defer cancel()
	for _, step := range []func(context.Context) error{d.delegate, d.work, d.rebind, d.revoke, d.verify, d.tryAgain} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	fmt.Fprintln(out, "\nDone. For a cluster that stays up, run: rootfence dev --dir DIR")
	return nil
}

type demo struct {
	out       io.Writer
	fleet     *client.Client
	trustFile string
	carriers  map[string]*demoCarrier
	working   sync.WaitGroup
	envelope  []byte
}

type demoCarrier struct {
	*apiv1.SpawnedCarrier
	service string
	keys    atomic.Int64
}

// delegate builds the tree. Each carrier but the planner reaches one service.
func (d *demo) delegate(ctx context.Context) error {
	fmt.Fprintf(d.out, "2. Authorize an agent as the root %q. It delegates to five carriers.\n", demoRoot)
	grant, err := d.fleet.CreateRoot(ctx, &apiv1.CreateRootRequest{Root: demoRoot, Services: demoServices})
	if err != nil {
		return err
	}
	tokens := map[string]string{demoRoot: grant.Token}
	for _, c := range []struct {
		parent, name, kind string
		services           []string
	}{
		{demoRoot, "planner", "task", []string{"tickets", "payments", "mail"}},
		{"planner", "pay-refunds", "task", []string{"payments"}},
		{"planner", "mail-customers", "job", []string{"mail"}},
		{"mail-customers", "remind-tomorrow", "callback", []string{"mail"}},
		{demoRoot, "close-tickets", "job", []string{"tickets"}},
	} {
		spawned, err := d.fleet.Spawn(ctx, &apiv1.SpawnRequest{
			Token: tokens[c.parent], Carriers: []*apiv1.CarrierSpec{{Name: c.name, Kind: c.kind, Services: c.services}},
		})
		if err != nil {
			return err
		}
		d.carriers[c.name] = &demoCarrier{SpawnedCarrier: spawned.Carriers[0], service: c.services[0]}
		tokens[c.name] = spawned.Carriers[0].Token
	}
	return nil
}

func (d *demo) act(ctx context.Context, name string) (*apiv1.CommitResponse, error) {
	c := d.carriers[name]
	key := "effect-" + strconv.FormatInt(c.keys.Add(1), 10)
	return d.fleet.Commit(ctx, c.service, &apiv1.CommitRequest{Token: c.Token, Key: key,
		Payload: standin.AppendPayment(nil, 0)})
}

// work leaves the carriers running, each until it is refused or the demo ends.
func (d *demo) work(ctx context.Context) error {
	fmt.Fprintln(d.out, "3. Four of them start to make effects, and keep going.")
	for _, name := range []string{"planner", "pay-refunds", "mail-customers", "close-tickets"} {
		if _, err := d.act(ctx, name); err != nil {
			return err
		}
		d.working.Go(func() {
			for err := error(nil); err == nil; time.Sleep(demoPause) {
				_, err = d.act(ctx, name)
			}
		})
	}
	select {
	case <-time.After(demoTraffic):
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (d *demo) rebind(ctx context.Context) error {
	fmt.Fprintf(d.out, "4. Rebind close-tickets to the root %q, because its work must go on.\n", demoSuccessor)
	grant, err := d.fleet.CreateRoot(ctx, &apiv1.CreateRootRequest{Root: demoSuccessor, Services: []string{"tickets"}})
	if err != nil {
		return err
	}
	_, err = d.fleet.Rebind(ctx, &apiv1.RebindRequest{Carriers: []string{d.carriers["close-tickets"].Id},
		ToRoot: grant.Root, ToEpoch: grant.Epoch})
	return err
}

func (d *demo) revoke(ctx context.Context) error {
	epoch, began := &apiv1.RootEpoch{Root: demoRoot, Epoch: 1}, time.Now()
	if _, err := d.fleet.RevokeAndWait(ctx, &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{epoch},
		Reason: "its credential leaked"}); err != nil {
		return err
	}
	issued, err := d.fleet.GetCertificate(ctx, epoch)
	if err != nil {
		return err
	}
	d.envelope = []byte(issued.Envelope)
	fmt.Fprintf(d.out, "5. Revoke %q. Acknowledged and certified in %.1f ms.\n", demoRoot,
		time.Since(began).Seconds()*1000)
	return nil
}

func (d *demo) verify(context.Context) error {
	trust, err := certificate.ReadTrust(d.trustFile)
	if err != nil {
		return err
	}
	verified, err := certificate.Verify(d.envelope, trust)
	if err != nil {
		return err
	}
	fmt.Fprint(d.out, "6. Verify the certificate offline, with public keys alone. It is valid:\n\n")
	return verified.WriteTree(d.out)
}

func (d *demo) tryAgain(ctx context.Context) error {
	fmt.Fprintln(d.out, "\n7. The carriers try again, with the tokens that they already hold.")
	for _, name := range []string{"pay-refunds", "remind-tomorrow"} {
		switch _, err := d.act(ctx, name); {
		case err == nil:
			return fmt.Errorf("%s acted after the revoke was acknowledged; "+
				"this is a bug in rootfence, so please report it", name)
		case reason.Of(err) != reason.Revoked:
			return err
		}
		fmt.Fprintf(d.out, "   %-16s refused: %s\n", name, reason.Revoked)
	}
	done, err := d.act(ctx, "close-tickets")
	if err != nil {
		return err
	}
	fmt.Fprintf(d.out, "   %-16s %s, under %q\n", "close-tickets", done.Receipt.Outcome, done.Receipt.Root)
	return nil
}
