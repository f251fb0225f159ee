// Package automation tests, on real processes, webhooks, the events of identity providers, and observe mode.
package automation
