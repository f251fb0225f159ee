//go:build integration

// Package http runs the reverse proxy's guide, which needs curl and jq.
package http

import (
	"testing"

	"github.com/rootfence/rootfence/test/guides"
)

func TestTheGuide(t *testing.T) { guides.Run(t, "docs/guides/http.md") }

func TestTheGuideToProviders(t *testing.T) { guides.Run(t, "docs/providers.md") }

func TestTheGuideToObserving(t *testing.T) { guides.Run(t, "docs/guides/observe.md") }
