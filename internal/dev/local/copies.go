package local

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/stopreport"
)

// watchForCopies runs beside a start until stop is called. Nodes whose files are copies wait for a vouch, which only
// a person can give, since a backup lacks later revokes. That person needs to be told, and needs cluster.json.
func (c *Cluster) watchForCopies(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	file := c.currentFile()
	watching.Go(func() {
		for told := ""; ; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(time.Second):
			}
			if node := firstOnCopy(ctx, file); node != "" && node != told {
				told = node
				c.askForVouch(file, node)
			}
		}
	})
	return func() {
		cancel()
		watching.Wait()
	}
}

func (c *Cluster) askForVouch(file *client.ClusterFile, node string) {
	if err := config.WriteJSON(c.Path, file); err != nil {
		c.spec.Log.Error("cluster.json cannot be written", "error", err)
	}
	c.spec.Log.Warn("the cluster waits, since its files are copies, which may lack later revokes and effects; "+
		"put the newest directory back or, if this is the newest, vouch for it",
		"command", "rootfence node vouch "+node+" --note newest --cluster "+stopreport.ShellQuote(c.Path))
}

// firstOnCopy returns a node that waits for a vouch because its group has only copies, or "".
func firstOnCopy(ctx context.Context, file *client.ClusterFile) string {
	web, err := probeClient(file)
	if err != nil {
		return "" // WaitReady reports it.
	}
	defer web.CloseIdleConnections()
	for _, node := range file.Processes() {
		if ctx.Err() != nil {
			break
		}
		if err := probeNode(web, node.URL); err != nil && strings.Contains(err.Error(), replica.CopiesAdvice) {
			return node.Name
		}
	}
	return ""
}
