// Package automation tests, on real processes, the webhooks that a cluster sends and the events that it receives.
package automation
