# In a guard, an upstream's 401 was its key's answer for good

Status: fixed.

Found by a tester of the clients. The service's credential expired, and after it was mended the agent's key still got `refused`. The proxy freed the key.

**Cause.** Only the proxy had the rule. **Fix.** 401 and 407 are "send it again" in the classification that all three languages share.

**Cost.** None. A key that was refused so before the upgrade stays refused. **Test.** The statuses of sdk/vectors/classify.json.
