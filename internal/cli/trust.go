package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
)

func addTrustFlag(command *cobra.Command) *string {
	return command.Flags().String("trust", "",
		"the trust.json `file` that certificates are verified against (default the cluster file's)")
}

// trust reads the connected cluster's public keys from path, or else from the file that the cluster file names.
func (f *clusterFlags) trust(ctx context.Context, path string) (*certificate.Trust, error) {
	c, err := f.connect(ctx)
	if err != nil {
		return nil, err
	}
	if clusterFile, _, _ := f.target(); path == "" && clusterFile != "" {
		file, err := client.ReadClusterFile(clusterFile)
		if err != nil {
			return nil, err
		}
		path = file.TrustFile
	}
	if path == "" {
		return nil, errors.New(
			"certificates are verified before they are used, which needs the cluster's public keys; " +
				"give --trust its trust.json")
	}
	trust, err := certificate.ReadTrust(path)
	if err != nil {
		return nil, fmt.Errorf("reading the cluster's public keys (give --trust its trust.json): %w", err)
	}
	if ours := c.Map().ClusterId; trust.Cluster != ours {
		return nil, fmt.Errorf("%s is for cluster %s, and this is %s; give --trust this cluster's trust.json",
			path, trust.Cluster, ours)
	}
	return trust, nil
}
