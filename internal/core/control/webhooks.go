package control

import (
	"cmp"
	"net/url"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

func (d *draft) setWebhook(wanted *apiv1.SetWebhookRequest) (*apiv1.AuditEvent, error) {
	if err := cmp.Or(limits.Name("the webhook's name", wanted.GetName()),
		limits.URL("the webhook's URL", wanted.GetUrl())); err != nil {
		return nil, err
	}
	hook := find(d.Webhooks, func(w *apiv1.Webhook) bool { return w.Name == wanted.Name })
	if hook.GetUrl() == wanted.Url {
		return nil, nil
	}
	if hook == nil {
		d.WebhooksRevision++
		hook = &apiv1.Webhook{Name: wanted.Name, Id: d.WebhooksRevision}
		d.Webhooks = append(d.Webhooks, hook)
	}
	hook.Url = wanted.Url
	// Auditors read the event, and the URL's path may be a secret.
	address, err := url.Parse(hook.Url)
	if err := cmp.Or(err, limits.Count("webhooks", len(d.Webhooks), limits.Webhooks)); err != nil {
		return nil, err
	}
	return &apiv1.AuditEvent{Action: "set-webhook", Target: hook.Name, Detail: address.Host}, nil
}

func (d *draft) removeWebhook(name string) *apiv1.AuditEvent {
	at := slices.IndexFunc(d.Webhooks, func(w *apiv1.Webhook) bool { return w.Name == name })
	if at < 0 {
		return nil
	}
	d.Webhooks = slices.Delete(d.Webhooks, at, at+1)
	d.WebhooksRevision++
	return &apiv1.AuditEvent{Action: "remove-webhook", Target: name}
}
