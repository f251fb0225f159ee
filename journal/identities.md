# Tokens in place of API keys

Workloads and people could call only with static keys. These choices were reasoned, and none was measured.

- **The token is sent with each call.** Trading it for a key would add a commit for each pod, and leave keys that outlast the trust.
- **Keys are fetched in the background.** A fetch inside a call could hold up others on an edge's shared connection, and would let forged tokens set the rate of fetches. go-jose checks signatures.
- **A token is called forged only by keys fetched after its `iat`.** Before that it gets `UNAVAILABLE`, so a rotation costs a retry.
- **An identity with no role has an empty reach.** For a key, no limit means a full revoker. An identity can lose its trust during a call, and would then have gained every root.
- **Only authority nodes may vouch for an operator's token,** since the control group's leader does no I/O and other nodes are trusted less.
- **A restore prints the trusts, and applies none.** A trust gives rights, as an API key does, and one that was removed after the last restore point would come back. A provider is kept because it can only revoke. A point leaves out the certificate authorities, which could take 1 MiB.
