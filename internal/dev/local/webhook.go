package local

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/atomicfile"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/webhooks"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// WebhookName is the name of the webhook that Spec.Webhook sets.
const WebhookName = "dev"

// keepWebhookSecret gives the cluster file the secret that the nodes have, and draws one for a new webhook.
func (c *Cluster) keepWebhookSecret() error {
	for _, node := range c.File.Nodes {
		if node.Role != topology.KindAuthority {
			continue
		}
		path := webhooks.SecretPath(filepath.Dir(node.Config), WebhookName)
		secrets, err := config.ReadSecretLines(path)
		switch {
		case err == nil:
			c.File.WebhookSecret = secrets[0]
		case !errors.Is(err, fs.ErrNotExist):
			return err
		case c.spec.Webhook != "":
			if c.File.WebhookSecret == "" {
				c.File.WebhookSecret = webhooks.NewSecret()
			}
			if err := atomicfile.Write(path, []byte(c.File.WebhookSecret+"\n"), 0o600); err != nil {
				return err
			}
		}
	}
	return nil
}

// setWebhook needs a cluster that is ready.
func (c *Cluster) setWebhook(ctx context.Context) error {
	if c.spec.Webhook == "" {
		return nil
	}
	operator, err := c.File.Connect(ctx)
	if err != nil {
		return err
	}
	defer operator.Close()
	request := &apiv1.SetWebhookRequest{Name: WebhookName, Url: c.spec.Webhook}
	_, err = operator.Cluster(client.Options{}).SetWebhook(ctx, request)
	return err
}
