package cli

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
)

const (
	// completionTimeout is short, because the shell is frozen meanwhile.
	completionTimeout = 2 * time.Second
	completionPage    = 1000
	// shellSyntax is left out of completions, since some shells insert them unquoted.
	shellSyntax = " !\"#$&'()*;<>?[\\]`{|}~"
)

// completeRoots offers the ids that start with what was typed.
func (f *clusterFlags) completeRoots(
	command *cobra.Command, _ []string, typed string,
) (ids []string, _ cobra.ShellCompDirective) {
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	if c, err := f.connect(ctx); err == nil {
		page, _ := c.ListRoots(ctx, &apiv1.ListRootsRequest{Contains: typed, PageSize: completionPage})
		for _, r := range page.GetRoots() {
			if strings.HasPrefix(r.Root, typed) && !strings.ContainsAny(certificate.Printable(r.Root), shellSyntax) {
				ids = append(ids, r.Root)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids), cobra.ShellCompDirectiveNoFileComp
}

// completeServices offers the cluster's services.
func (f *clusterFlags) completeServices(
	command *cobra.Command, _ []string, _ string,
) (names []string, _ cobra.ShellCompDirective) {
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	if c, err := f.connect(ctx); err == nil {
		for _, group := range c.Map().Groups {
			if group.Service != "" {
				names = append(names, group.Service)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names), cobra.ShellCompDirectiveNoFileComp
}

// completeFlag sets how a flag's value is completed. It panics if the command has no such flag.
func completeFlag(command *cobra.Command, flag string, complete cobra.CompletionFunc) {
	if err := command.RegisterFlagCompletionFunc(flag, complete); err != nil {
		panic(err)
	}
}

func oneOf(values ...string) cobra.CompletionFunc {
	return cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)
}

// requireFlags panics if the command has no such flag.
func requireFlags(command *cobra.Command, flags ...string) {
	for _, flag := range flags {
		if err := command.MarkFlagRequired(flag); err != nil {
			panic(err)
		}
		command.Flags().Lookup(flag).Usage += " (required)"
	}
}
