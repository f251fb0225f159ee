// Command inventory is a sink node whose atomic service, a stock of goods, is its own code.
//
// Usage:
//
//	inventory NODE/node.json
//
// docs/configuration.md shows how to put it into a cluster.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"syscall"

	"github.com/rootfence/rootfence/service"
	"github.com/rootfence/rootfence/sinknode"
)

// inventory has no fields: all that it knows is in the partition's replicated state.
type inventory struct{}

// movement is an effect's payload. A negative count takes goods out.
type movement struct {
	Item  string `json:"item"`
	Count int32  `json:"count"`
}

// Apply takes effect once for each key, and never after the fence. Its result is the new stock.
func (inventory) Apply(state service.State, effect service.Effect) ([]byte, error) {
	var m movement
	if json.Unmarshal(effect.Payload, &m) != nil || m.Item == "" || len(m.Item) > 100 {
		// The text is fixed, since replicas built with another Go could word the parser's error differently.
		return nil, errors.New(`send {"item": NAME, "count": N}, with a name of at most 100 bytes`)
	}
	stock, _ := strconv.ParseInt(string(state.Get(m.Item)), 10, 64) // An item never seen has none.
	if stock+int64(m.Count) < 0 {
		return nil, fmt.Errorf("only %d in stock", stock)
	}
	result := strconv.AppendInt(nil, stock+int64(m.Count), 10)
	state.Set(m.Item, result)
	return result, nil
}

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "inventory:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) != 1 {
		return errors.New("usage: inventory NODE/node.json")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return sinknode.Run(ctx, args[0], func(s sinknode.Service) (sinknode.Implementation, error) {
		if s.Handler != "inventory" {
			return sinknode.Implementation{}, fmt.Errorf("this program has no handler %q", s.Handler)
		}
		return sinknode.Implementation{Atomic: inventory{}}, nil
	})
}
