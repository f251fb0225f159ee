package cli

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/generations"
	"github.com/rootfence/rootfence/internal/server/kube"
)

func newKubernetesCommand() *cobra.Command {
	command := newParentCommand("kubernetes", "Do the work of the Helm chart's Pods")
	command.AddCommand(newKeepCommand(), newBootstrapOnceCommand(), newAttestPodsCommand())
	return command
}

// inPod completes a command that calls a Kubernetes API server.
func inPod(command *cobra.Command, run func(context.Context, kube.Release, *slog.Logger) error) *cobra.Command {
	flags := command.Flags()
	url := flags.String("apiserver", "", "the `URL` of the Kubernetes API server")
	account := flags.String("account", "/var/run/secrets/kubernetes.io/serviceaccount",
		"the `DIR` with a ServiceAccount's token, ca.crt and namespace")
	name := flags.String("release", "", "the `NAME` of the Helm release")
	requireFlags(command, "apiserver", "release")
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		api, err := kube.NewAPI(*url, *account)
		if err != nil {
			return err
		}
		log := slog.New(slog.NewTextHandler(serverLog(command), nil)).With("release", *name)
		return run(command.Context(), kube.Release{API: api, Name: *name}, log)
	}
	return command
}

const inPodExample = " --apiserver https://kubernetes.default.svc --release fence"

func newKeepCommand() *cobra.Command {
	var restore generations.Restore
	command := &cobra.Command{
		Use:   "keep --description FILE --dir DIR",
		Short: "Keep the cluster's directory in Secrets",
		Long: `Unpack the cluster's directory from its Secret, and save each change that a command makes there.
If the release has no keys yet, make a new cluster as "rootfence init" does. See docs/kubernetes.md.`,
		Example: "  rootfence kubernetes keep --description d.json --dir cluster" + inPodExample,
	}
	description := command.Flags().String("description", "", "the `FILE` that describes a new cluster")
	out := command.Flags().String("dir", "", "the `DIR` of the working copy")
	edges := command.Flags().StringArray("edge", nil, "the `HOST` of one of a new cluster's edges")
	addRestoreFlags(command, &restore)
	requireFlags(command, "description", "dir")
	initWithEdges := func(_ context.Context, dir string) (*config.Plan, error) {
		// A plan that is read back lacks what a restore inherits, so the second Write below would drop that.
		if err := config.CheckAbsent(unfinishedPath(dir)); err != nil {
			return nil, err
		}
		plan, err := initOrRestore(command, *description, dir, restore)
		if err != nil {
			return nil, err
		}
		for i, host := range *edges {
			if _, err := plan.AddEdge(config.NewEdge{Name: fmt.Sprint("edge-", i), Host: host}); err != nil {
				return nil, err
			}
		}
		if err := plan.Write(dir); err != nil { // The nodes' first state gains the edges' keys.
			return nil, err
		}
		return plan, config.WriteClusterFile(dir, plan.ClusterFile(dir))
	}
	return inPod(command, func(ctx context.Context, release kube.Release, log *slog.Logger) error {
		dir, err := filepath.Abs(*out)
		if err != nil {
			return err
		}
		cluster := &clusterFlags{cluster: config.ClusterFilePath(dir)}
		createKey := func(ctx context.Context, request *apiv1.CreateKeyRequest) error {
			_, err := callCluster(ctx, cluster, apiv1.ClusterClient.CreateKey, request)
			return err
		}
		return (&kube.Keeper{Release: release, Dir: dir, Init: initWithEdges, CreateKey: createKey, Log: log}).Run(ctx)
	})
}

func newBootstrapOnceCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "bootstrap --config FILE",
		Short: "Bootstrap a node only if its cluster has never served",
		Long: `Bootstrap a node of a cluster that "kubernetes keep" has just made, and wait until all have done so.
At any later start it does nothing, even if the node's volume is empty.`,
		Example: "  rootfence kubernetes bootstrap --config node.json" + inPodExample,
	}
	addConfigFlag(command, &configPath)
	return inPod(command, func(ctx context.Context, release kube.Release, log *slog.Logger) error {
		c, err := config.Load(configPath)
		if err != nil {
			return err
		}
		return release.Bootstrap(ctx, c, log)
	})
}

func newAttestPodsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "attest",
		Short: "Attest the exits of the namespace's Pods",
		Long: `Watch the namespace's Pods, and do what "permit attest-exit" does for each whose kubelet reports
that it has ended. A Pod that is only deleted, or whose machine is silent, is never attested.`,
		Example: "  rootfence kubernetes attest" + inPodExample,
	}
	cluster := addClusterFlags(command)
	return inPod(command, func(ctx context.Context, release kube.Release, log *slog.Logger) error {
		attest := func(ctx context.Context, request *apiv1.AttestExitRequest) (*apiv1.AttestExitResponse, error) {
			// Each call gets a new client, since the attester outlives rotations of the CA.
			ctx, disconnect := context.WithCancel(ctx)
			defer disconnect()
			fresh := *cluster
			fresh.security = currentTrust()
			return call(ctx, &fresh, (*client.Client).AttestExit, request)
		}
		(&kube.Attester{API: release.API, Attest: attest, Log: log}).Run(ctx)
		return nil
	})
}

// currentTrust adds what SSL_CERT_FILE holds now to the system's CAs, which Go reads only once in a process's life.
// It returns nil if there is no such file.
func currentTrust() *tls.Config {
	authorities, err := os.ReadFile(os.Getenv("SSL_CERT_FILE"))
	if err != nil {
		return nil
	}
	trusted, err := x509.SystemCertPool()
	if err != nil {
		trusted = x509.NewCertPool()
	}
	trusted.AppendCertsFromPEM(authorities)
	return &tls.Config{RootCAs: trusted}
}
