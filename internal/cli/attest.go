package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/phrase"
)

func newAttestCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	request := &apiv1.AttestExitRequest{}
	command := &cobra.Command{
		Use:   "attest-exit [CONTAINER... --note TEXT]",
		Short: "Say that containers have exited, so that the declared time starts for their permits",
		Long: `Say that containers have exited, so that the declared time starts for their open permits.
Name each by what it had in ROOTFENCE_CONTAINER. The command also lists the other containers
whose holders are silent. A certificate names your key if it relies on your word.

Say this only if you saw the exit, or the machine's destruction. Silence and a deleted Pod prove
nothing. A container that still runs, or has restarted with the same id, may make an effect after
an acknowledgement.`,
		Example: `  rootfence permit attest-exit "$POD_UID" --note "the Pod has ended, and its containers have exited"`,
		RunE: func(command *cobra.Command, containers []string) error {
			request.Containers = containers
			response, err := call(command.Context(), cluster, (*client.Client).AttestExit, request)
			if err != nil {
				return err
			}
			err = output.print(command, response, func(w io.Writer) error {
				say(w, "Marked as stopped: %s.", phrase.Count(int(response.Permits), "permit"))
				for _, container := range response.Silent {
					say(w, "%s is silent.", container)
				}
				return nil
			})
			if err == nil && len(response.Unreachable) > 0 {
				return fmt.Errorf("%s did not answer; try again", strings.Join(response.Unreachable, ", "))
			}
			return err
		},
	}
	command.Flags().StringVar(&request.Note, "note", "", "how you know; it is kept in the audit log")
	return command
}
