package node

import (
	"testing"

	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

func TestASmallMemoryLimitLeavesRoomForTheLargestRequest(t *testing.T) {
	pools := newPools(&config.Node{}, fileBudget{operators: 8}, &memory{limit: 64 << 20})
	client, operator := pools.clients.Usage().Limits, pools.operators.Usage().Limits
	for name, bytes := range map[string]int64{
		"known clients": client.KnownBytes, "anonymous clients": client.AnonymousBytes,
		"operators": operator.KnownBytes,
	} {
		// A body counts twice while it is read.
		if bytes <= 2*limits.Message {
			t.Errorf("%s may hold %d bytes, so the largest request closes its own connection", name, bytes)
		}
	}
}
