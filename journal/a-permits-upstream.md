# A permit belongs to its upstream and its tenant

## The problem

Trials of 6d30ab2 found four ways in which the proxy took the wrong party's word, and acknowledged before an effect landed.

| case | what happened |
|---|---|
| `service set --upstream NEW` | The old resolver had never seen the attempt, and said `failed`. The order landed 5.9 s after the acknowledgement |
| A job was started with a tenant's header | It was followed without it, and another tenant's job ended the permit 7.9 s early |
| A 201 with the owner's job header | Only a 202 was followed |
| S3's error inside a 200 | It was `committed`, and replayed |

Their neighbours failed too, by reading: declarations passed to the new upstream, a new declaration ended the old upstream's permits,
and the resolver was asked without the tenant's header.

## Which upstream

| option | verdict |
|---|---|
| Refuse `--upstream` while a permit is open | A busy service never has none |
| Withdraw the resolver and the declarations at the change | It is not enough. The next declaration would end the old upstream's permits, and until then they need a person |
| Copy the declarations into each permit | Every admission grows, and a later declaration could no longer end an open permit |
| **Name the upstream in the permit, and keep the last four upstreams' words** | Chosen. The void scope already had a digest of the upstream, so no entry changed |

`declared.At` picks the declarations, in the holder and in the partition's leader. A service that never changes its upstream stores nothing new.
The first design missed that a partition's leader may have an older map than the proxy, and would then apply the old declarations, which name no upstream, to
the new one's permits. So the void scope also says that the service has moved. A test of `--allow` showed that gap: a node confirmed a change before its sink had it.
`model/permit.pml` has no violation in 1,881 states, and the model and the simulator both catch `ANY_UPSTREAMS_WORD`.

An upstream that is changed by editing `node.json` has no such name, since nodes of 0.3.0 would then resolve no permit during an upgrade.
A permit's private part has a digest of the URL instead, so no other upstream is asked about it. The cluster cannot see that edit, but the node can:
it keeps a digest of the upstream in its data directory. While that differs and the service has declarations, permits get a place that none of them names.
Refusing to start was simpler, and would have taken a shared sink, and so every revoke, down with it. A node with an empty disk cannot notice the edit.

## Which tenant

The proxy cannot know which header chooses a tenant, so it keeps all that the owner has allowed, but not those that may vary between retries.
They go in the admission, since a resolver is asked after the holder has died. They are in the private part of the void scope, which no auditor
and no row sees. Its limit rose from 128 to 1,024 bytes. Beyond that the permit is not voidable: asking without the headers is the fault itself.

The credential file can choose a tenant too. So the permit's digest also covers its headers that are neither secret nor about a format, and OAuth's endpoint, client and audience.
Keeping their values would let the resolver go on, but with a key that may be the other tenant's. A tenant that only the key chooses looks like a rotation, and is not noticed.

## What is a job

An answer with the owner's header is one. The exceptions are a `Location` that only moves the request, and a read that polls a job which has its own permit.

Meilisearch has no header, and answers 200 when it queues a deletion of tasks. A flag that lists such statuses would leave the default wrong.
A list of words such as "queued" would miss the next API's. So a write's success is *presumed* to be a job if it has the fields of the job's URL and a
status that is not final. An order with an `id` and a `status` looks the same. Therefore a 404 ends a presumed job as `committed`, and
"refused" ends it as `unknown`, since that may be a stranger's job with the same id.

## Turns

One root's 4,000 slow jobs filled all 256 places, and another root's revoke waited 42 s. Sorting fenced permits first had not helped, because the places were taken.
Halving one root's places was tried on paper, and would have tripled the time of a root with 300 stuck permits, which a test bounds.
There are now 1,024 places. A root has at most 256, and roots that are not fenced have at most half.
On a fake clock, 300 permits of a revoked root end within 100 ms, behind 4,000 slow jobs of 1, 4 or 2,000 roots.

## Leaks

**Base64 in lines.** A pattern with an optional break between any two characters would be compiled for six spellings of nine tokens, at each renewal.
Instead, a text that has one of two halves of a secret's anchor is searched again with its breaks removed. A stream holds back a line break only after
twelve characters of base64, or the end of each event would wait for the next. The first allowance for breaks, 24 bytes in every 12, widened every range request too much.
The first search for breaks was one regular expression, and ran at 8 MB/s on any text with half an anchor. The hostile table found that under load, as a stalling agent
that delayed its revoke by 2 s. Skipping to candidates gives 440 MB/s (`BenchmarkMask`, on a busy machine). Other texts cost 1.5 to 4 times what they did without this search.

**Other nodes' OAuth tokens.** At first they were masked only by form: after `Bearer`, or with this node's token's prefix and length. A bare token reached the agent.

| option | verdict |
|---|---|
| Mask or withhold every word of the token's length and alphabet | It destroys honest ids and digests |
| Mask such words in fields that are named like a token | It misses a plain list, and breaks a `next_page_token` |
| Keep the tokens in a replicated log | It is complete, but puts live secrets on disk and in the archive |
| **A node tells the others before it uses a token, and they answer with all that they know** | Chosen. A restarted node learns the rest before its first request |

A node waits a second for a silent peer, since one that is down must not stop the service, and then keeps trying. The form still covers most of what it was not told.
An answer is masked by the newest secrets, since a long poll can quote a token that did not exist when it was sent.

**URLs.** A key may be in a path, as in a chat's webhook. `secreturl.Hide` keeps only short words and versions.

## Settings that a node cannot use

Committing and rolling back would refuse requests in between. So `service set` first asks every node to read the file. A node that is down is not asked,
and `status` names it when it is back.
