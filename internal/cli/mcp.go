package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/mcpguard"
	"github.com/rootfence/rootfence/guard/mcpguard/gatewaylock"
	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/server/keypair"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

// The limits on the gateway's clients.
const (
	gatewayConnections = 8192
	gatewayBytes       = 1 << 30
	gatewayHeaderBytes = 64 << 10
	gatewayTimeout     = 30 * time.Second
)

type gatewayFlags struct {
	mcpguard.Config
	service, listen, certificateFile, keyFile, lockFile string
}

func newMCPCommand() *cobra.Command {
	var f gatewayFlags
	command := &cobra.Command{
		Use:   "mcp --service NAME (--upstream URL | -- COMMAND...)",
		Short: "Fence an MCP server",
		Long: `Serve MCP over Streamable HTTP in front of an unchanged server, and make each call of a
tool, a resource or a prompt one effect of an external service. It needs a key with that
service's role.

Agents send their token and key in the Rootfence-Token and Idempotency-Key headers,
or as rootfence/token and rootfence/key in _meta. A call with no key is its own
effect, so a retry of it is another.

On SIGINT or SIGTERM it waits up to --timeout for the calls under way, and for the tasks
of a command, so that their permits settle.`,
		Example: `  rootfence mcp --cluster cluster.json --service files -- mcp-server-filesystem /srv/files
  rootfence mcp --service crm --upstream https://crm.internal/mcp --credential-file crm.headers --lock-file crm.lock`,
	}
	cluster, flags := addClusterFlags(command), command.Flags()
	command.RunE = func(command *cobra.Command, args []string) error {
		f.Command, f.Log = args, slog.New(slog.NewTextHandler(serverLog(command), nil))
		return f.run(command, cluster)
	}
	flags.StringVar(&f.service, "service", "", "the `NAME` of the external service")
	flags.StringVar(&f.URL, "upstream", "", "the `URL` of a tool server that speaks Streamable HTTP")
	flags.StringVar(&f.CredentialFile, "credential-file", "",
		"a `FILE` with the headers that the URL trusts, one to a line")
	flags.StringVar(&f.ServerName, "server-name", "",
		"a `NAME` by which the server keeps its declarations when its URL or command changes")
	flags.DurationVar(&f.Timeout, "timeout", mcpguard.DefaultTimeout,
		"how long a tool may take; after that its permit stays open")
	flags.IntVar(&f.MaxProcesses, "max-processes", mcpguard.DefaultMaxProcesses,
		"how many roots can have a process of the command at once")
	flags.BoolVar(&f.SharedProcess, "shared-process", false,
		"one process of the command serves all roots, so each sees what the others store in it")
	command.MarkFlagsMutuallyExclusive("upstream", "max-processes", "shared-process")
	flags.BoolVar(&f.NoHelpers, "no-helpers", false,
		"the command leaves nothing running after an answer; needed off Linux, or behind docker or ssh")
	command.MarkFlagsMutuallyExclusive("upstream", "no-helpers")
	flags.StringVar(&f.listen, "listen", "127.0.0.1:7399", "the `address` for agents; off loopback it needs TLS")
	flags.Var(namesOf(&f.Hosts), "host",
		"a `NAME` that a sidecar on loopback sends as the Host; any other is refused there, against DNS rebinding")
	flags.StringVar(&f.certificateFile, "tls-certificate", "",
		"a PEM `FILE` with the certificate that agents are served with")
	flags.StringVar(&f.keyFile, "tls-key", "", "a PEM `FILE` with its key")
	flags.StringVar(&f.lockFile, "lock-file", "",
		"a `FILE` on a local disk, by which a restarted gateway proves the last one dead "+
			"(default: one in $XDG_STATE_HOME/rootfence, or ~/.local/state/rootfence)")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	requireFlags(command, "service")
	return command
}

func (f *gatewayFlags) run(command *cobra.Command, cluster *clusterFlags) error {
	if f.Timeout < time.Second {
		return fmt.Errorf("--timeout is %v; give at least 1s", f.Timeout)
	}
	if f.MaxProcesses < 1 {
		return fmt.Errorf("--max-processes is %d; give at least 1", f.MaxProcesses)
	}
	// The client outlives the signal, to settle the calls under way.
	life, end := context.WithCancel(context.WithoutCancel(command.Context()))
	defer end()
	listener, url, err := f.open(life)
	if err != nil {
		return err
	}
	defer listener.Close()
	c, err := cluster.connect(life)
	if err != nil {
		return err
	}
	sink := c.Sink(f.service, client.Options{Timeout: callTimeout})
	open, err := gatewaylock.ListOpenPermits(command.Context(), sink)
	if err != nil {
		return fmt.Errorf("checking the service and the key: %w", err)
	}
	file := gatewaylock.File{Path: f.lockFile, Service: f.service, Log: f.Log}
	lock, err := file.Take(c.Map().GetClusterId(), open)
	if err != nil {
		return err
	}
	f.Inherit, f.Notes = file.Inherit, file.Notes
	if lock != nil {
		settings, err := cluster.config()
		if err != nil {
			return err
		}
		if settings.KeyFile != "" {
			return fmt.Errorf("the gateway seals secrets with its API key, so set %s in place of %s",
				keyVariable, keyFileVariable)
		}
		f.Store = file.FormerSecrets(settings.Key)
	}
	effects := guard.NewUnderLock(c.GuardSink(f.service), f.Log, lock)
	gateway, err := mcpguard.New(command.Context(), effects, f.Config)
	if err != nil {
		return err
	}
	say(command.OutOrStdout(), "listening on %s", url)
	err = f.serve(command.Context(), listener, gateway)
	gateway.Close()
	settling, cancel := context.WithTimeout(life, callTimeout)
	defer cancel()
	if err := errors.Join(err, effects.Close(settling)); err != nil {
		return err
	}
	file.MarkStop()
	return nil
}

// open serves renewed TLS files until life ends.
func (f *gatewayFlags) open(life context.Context) (_ net.Listener, url string, _ error) {
	var security *tls.Config
	if f.keyFile != "" {
		pair, err := keypair.Load(f.certificateFile, f.keyFile)
		if err != nil {
			return nil, "", fmt.Errorf("%w; check --tls-certificate and --tls-key", err)
		}
		go pair.KeepCurrent(life, func(err error) {
			f.Log.Warn("the gateway keeps its last certificate, since the files cannot be used", "error", err)
		})
		current := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return pair.Current(), nil }
		security = &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: current}
	} else if host, _, err := net.SplitHostPort(f.listen); err == nil && !limits.IsLoopback(host) {
		return nil, "", fmt.Errorf("on %s, tokens would cross the network in plain text; "+
			"give --tls-certificate and --tls-key, or listen on 127.0.0.1", f.listen)
	}
	listener, err := net.Listen("tcp", f.listen)
	if err != nil {
		return nil, "", fmt.Errorf("%w; give --listen a free HOST:PORT", err)
	}
	listener = connlimit.New(connlimit.Limits{
		Connections: connlimit.WithinOpenFiles(gatewayConnections),
		KnownBytes:  gatewayBytes, AnonymousBytes: gatewayBytes / 4,
		StartsPerSecond: connlimit.StartsForProcessors(),
	}).Listener(listener)
	url = "://" + listener.Addr().String() + "/mcp"
	if security == nil {
		return listener, "http" + url, nil
	}
	return tls.NewListener(listener, security), "https" + url, nil
}

func (f *gatewayFlags) serve(ctx context.Context, listener net.Listener, gateway *mcpguard.Gateway) error {
	server := &http.Server{
		Handler: gateway, MaxHeaderBytes: gatewayHeaderBytes,
		ReadTimeout: gatewayTimeout, WriteTimeout: f.Timeout + 2*gatewayTimeout, IdleTimeout: 4 * gatewayTimeout,
	}
	connlimit.Watch(server, nil)
	server.RegisterOnShutdown(gateway.EndStreams)
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	draining, cancel := context.WithTimeout(context.WithoutCancel(ctx), f.Timeout)
	defer cancel()
	if server.Shutdown(draining) != nil {
		return server.Close()
	}
	gateway.AwaitTasks(draining)
	return nil
}
