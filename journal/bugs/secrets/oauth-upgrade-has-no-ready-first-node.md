# With two OAuth proxies, no sink that was upgraded first became ready

Status: fixed.

**Found by** a tester of [another fix](../proxy/proxy-with-no-replica-never-serves.md). Six sinks shared two services of one partition, so each lacked a replica of one. A rollout that waits for `/readyz` stopped at its first node.

**Cause.** Release 0.4.0 tells its tokens only to a node with a replica, and a node was not ready until it had been told.

**Fix.** A refusal by 0.4.0 makes the node ready. Its proxy still answers 503, since it could show another node's token.

**Cost.** That proxy refuses, on a ready node, until a node with a replica of its service is upgraded.

**Test.** `TestAPeerThatKeepsItsTokensInformsOnlyAProxyWithoutOAuth` in guard/internal/outbound.
