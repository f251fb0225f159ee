package guardtest

import (
	"fmt"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
)

// Declare adds to the service's declarations, and returns once every node has them.
func Declare(t testing.TB, cluster *local.Cluster, service string, declarations *apiv1.Declarations) {
	operator := localtest.Connect(t, cluster.File).Cluster(client.Options{})
	localtest.Eventually(t, func() error {
		request := &apiv1.DeclareRequest{Service: service, Declarations: declarations, Add: true}
		change, err := operator.Declare(t.Context(), request)
		if len(change.GetUnconfirmed()) > 0 {
			return fmt.Errorf("%v have not confirmed", change.Unconfirmed)
		}
		return err
	})
}
