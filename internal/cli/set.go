package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/server/config"
)

func newServiceSetCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	var proxy config.Proxy
	var declarations config.Declarations
	settings, jobs := &apiv1.ProxySettings{}, &apiv1.Jobs{}
	request := &apiv1.SetServiceRequest{Settings: settings}
	command := &cobra.Command{
		Use:   "set NAME",
		Short: "Change a running proxy, on all of its nodes",
		Long: `Change a service's running proxy, on all of its nodes, or with no flag show what is set.

A list adds to what was set before, and to the nodes' configuration. Any other flag takes the place
of their value. Give the --job flags together. Calls that are under way keep the old settings.
A new upstream inherits no resolver, no final status of a job and no declaration, and at another host
it needs --credential-file. --allow is for any external service.`,
		Example: `  rootfence service set llm --allow-headers OpenAI-Project --timeout 30m
  rootfence service set search --job-url '/tasks/{taskUid}' --job-field status --job-committed succeeded
  rootfence service set llm --replace     # back to the nodes' configuration`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cluster.completeServiceFirst,
		RunE: func(command *cobra.Command, args []string) error {
			request.Service = args[0]
			settings.AllowHeaders, settings.VaryingHeaders = proxy.AllowHeaders, proxy.VaryingHeaders
			settings.AllowParameters, settings.PublicUrl = proxy.AllowParameters, proxy.PublicURL
			if proto.Size(jobs) > 0 {
				settings.Jobs = jobs
			}
			if proto.Size(settings) > proto.Size(&apiv1.ProxySettings{Allow: settings.Allow}) {
				if err := cluster.checkHasProxy(request.Service); err != nil {
					return err
				}
			}
			reply, err := changeService(command.Context(), cluster, apiv1.ClusterClient.SetService, request)
			if err != nil {
				return err
			}
			declare := &apiv1.DeclareRequest{Service: request.Service, Declarations: declarations.Proto(), Add: true}
			if proto.Size(declare.Declarations) > 0 {
				if _, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.Declare, declare); err != nil {
					return fmt.Errorf("the other settings hold, but declaring failed: %w", err)
				}
			}
			return output.print(command, reply, func(w io.Writer) error {
				say(w, "Set for %s: %s.", request.Service, control.SpellSettings(reply.Settings))
				if settings.Upstream != "" && len(reply.Settings.GetFormer()) > 0 {
					say(w, "An earlier upstream keeps its resolver, its jobs' statuses and its declarations. "+
						"`rootfence service declare %s` shows this one's.", request.Service)
				}
				if len(reply.Unconfirmed) > 0 {
					say(w, "No answer from %s. Each admits no new call until it has learnt this.",
						strings.Join(reply.Unconfirmed, ", "))
				}
				return nil
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&settings.Upstream, "upstream", "", "the API's base `URL`")
	flags.StringVar(&settings.CredentialFile, "credential-file", "",
		"the `FILE` on each node's machine with the upstream's credential")
	flags.StringVar(&settings.Resolver, "resolver", "", "the `URL` that finds or voids an attempt at the upstream")
	flags.Var(listOf(&settings.Allow), "allow",
		"let through only calls that match a `PATTERN`, such as 'POST /v1/mail/*' or 'tool:read_*' (repeatable)")
	registerProxyFlags(command, &proxy)
	flags.Func("timeout", "the `TIME` that the API has to answer, and that its answer may pause (default 10m)",
		func(text string) error {
			timeout, err := time.ParseDuration(text)
			if err != nil || timeout < time.Millisecond || timeout > httpguard.MaxTimeout {
				return fmt.Errorf("%q is not a time of at most %v; write one with its unit, such as 30m",
					text, httpguard.MaxTimeout)
			}
			settings.TimeoutMs = uint32(timeout.Milliseconds())
			return nil
		})
	flags.StringVar(&jobs.Url, "job-url", "",
		"`WHERE` a job's status is: Location, or a URL with fields of the answer, such as /tasks/{id}")
	flags.StringVar(&jobs.Field, "job-field", "", "the status's `FIELD` in the JSON there, such as job.state")
	flags.Var(listOf(&jobs.Committed), "job-committed", "the final `STATUSES` of a job that took effect")
	flags.Var(listOf(&jobs.Refused), "job-refused", "the final `STATUSES` of a job that did nothing")
	flags.Var(listOf(&jobs.Unknown), "job-unknown", "the final `STATUSES` of a job that may have done a part")
	flags.Var(listOf(&jobs.Allow), "job-allow",
		"a `PATTERN` of jobs' URLs to poll beyond an agent's scope and --allow, such as 'GET /jobs/*' (repeatable)")
	flags.Var(listOf(&jobs.Never), "job-never",
		"a `PATTERN` of calls that start no job though their answers look so, such as 'POST /orders' (repeatable)")
	addDeclarationFlags(command, &declarations)
	flags.BoolVar(&request.Replace, "replace", false, "withdraw every setting not given here, but no declaration")
	return command
}

// checkHasProxy refuses a service whose nodes, as the cluster file lists them, would use no setting.
func (f *clusterFlags) checkHasProxy(service string) error {
	path, _, err := f.target()
	if err != nil || path == "" {
		return err
	}
	file, err := client.ReadClusterFile(path)
	if err != nil {
		return err
	}
	hosts := slices.DeleteFunc(file.Nodes, func(n client.ClusterNode) bool {
		return n.Service != service && !slices.Contains(n.Services, service)
	})
	hasProxy := func(n client.ClusterNode) bool { return n.ProxyURL != "" || n.OnlyAtEdges }
	if len(hosts) > 0 && !slices.ContainsFunc(hosts, hasProxy) {
		return fmt.Errorf("%s is not a reverse proxy, so it has no such settings; check the name", service)
	}
	return nil
}
