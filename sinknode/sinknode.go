// Package sinknode runs a rootfence node inside your own program, so that the
// node's services are your code. "rootfence serve" is this with the stand-ins.
//
// Any replica of an atomic service may lead, and then runs its code on the state that the others have left.
package sinknode

import (
	"context"
	"log"
	"log/slog"
	"os"

	"github.com/rootfence/rootfence/internal/base/hangup"
	"github.com/rootfence/rootfence/internal/base/logqueue"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/hosting"
	"github.com/rootfence/rootfence/internal/server/node"
)

// Service is one service that the node's configuration lists: its Name, whether it is External, and the
// configuration's Handler, Upstream, Resolver and CredentialFile. Its other fields are for httpguard.Config.
type Service = hosting.Service

// ProxySettings has lists of headers and parameters, and PublicURL. They mean what they do in httpguard.Config.
type ProxySettings = config.Proxy

// Implementation is the code of a service: Atomic for an atomic one, and Upstream or HTTP for an external one.
// An external one may leave all of it out, and then serves only Admit and Settle, for code that runs elsewhere.
type Implementation = hosting.Implementation

// Run runs the node whose node.json is at configPath, until ctx ends. It calls
// implement once for each of the node's services, and logs to slog.Default. If the program has set its own
// handler there, that must not block: the node's replicas would stop with it.
//
// It applies the configuration's runtime settings to the whole process, except for
// the timer slack. An error means that the node could not start or that its disk
// failed, and the process should exit.
//
// While it runs, SIGHUP does not kill the process. The program may still handle that signal itself.
func Run(ctx context.Context, configPath string, implement func(Service) (Implementation, error)) error {
	defer hangup.Survive()()
	c, err := config.Load(configPath)
	if err != nil {
		return err
	}
	// Unless the program has set a handler, slog writes through package log.
	if queue := logqueue.New(os.Stderr); log.Writer() == os.Stderr {
		log.SetOutput(queue)
		defer queue.Flush()
	}
	return node.Run(ctx, c, implement, slog.Default().With("node", c.Name))
}
