# Tokens in place of API keys

Workloads and people could call only with static keys. These choices were reasoned, and none was measured.

- **The token is sent with each call.** Trading it for a key would add a commit for each pod, and leave keys that outlast the trust.
- **Keys are fetched in the background.** A fetch inside a call could hold up others on an edge's shared connection, and would let forged tokens set the rate of fetches. go-jose checks signatures.
- **A token is called forged only by keys fetched after its `iat`.** Before that it gets `UNAVAILABLE`, so a rotation costs a retry.
- **An identity with no role has an empty reach.** For a key, no limit means a full revoker. An identity can lose its trust during a call, and would then have gained every root.
- **Only authority nodes may vouch for an operator's token,** since the control group's leader does no I/O and other nodes are trusted less.
- **A restore prints the trusts, and applies none.** A trust gives rights, as an API key does, and one that was removed after the last restore point would come back. A provider is kept because it can only revoke. A point leaves out the certificate authorities, which could take 1 MiB.

## Renewing a sign-in

An issuer may replace the refresh token with each use, so a lost answer can end the session. The command line lost answers in two ways: it saved nothing if the ID token was missing, and it gave up the request when the command ended.
It also renewed before its work during a token's last minute, so an issuer that hung delayed a revoke by 10 s although the token was good.

| option | result |
|---|---|
| A short timeout while the token is good | It loses a slow issuer's answer, and so the session |
| Renew at once in the background, and wait at the exit | The work is prompt, but every command in that minute exits late |
| **Renew first only if the token has expired, and otherwise after 5 s in the background** | A short command with a good token never calls the issuer. The exit waits for a renewal that has begun |

A node's leeway of 30 s covers those 5 s and the issuer's 10 s. The cost is that a machine whose clock is over 30 s behind sends an expired token for a while, where it took 90 s before.
A process that is killed, or an answer that takes over 10 s, can still lose the session. The person then signs in again.
