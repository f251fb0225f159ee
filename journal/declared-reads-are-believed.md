# A declared read is believed

## The problem

`--reads-have-no-effects` lets the sink end a read's permit whatever its answer. Release 0.7.0 still feared that a stdio server's read could start a helper, so each read got a spare permit, and a failed read's spare stayed open until the next fence.
That took four fixes, and they made three new bugs. One missing file held a revoke for a person once the gateway had died, or tied it to another root's helper, and 4,096 of them stopped a root's reads.
A helper that came after the revoke escaped all the same, since only the end of a process proves that a read is over.

## The options

| option | verdict |
|---|---|
| Kill the process at each fence after a failed read | Live siblings lose their state because a file was missing |
| Believe every stored declaration | Its owner was told that helpers were covered, so a helper could outlive a revoke with no warning |
| Refuse reads until the declaration is made again | It stops working agents, and the word needs cluster version 8 |
| **Believe a declaration that is made at version 8, and run a read under an older one as an ordinary effect** | Chosen. It deletes the lasting spares and their bounds |

The control group marks the declaration when a request names it, and not when another is added beside it. A gateway learns the declarations only with a permit.
So under an old declaration it gives the read's permit back unused, and asks for an ordinary one. That costs two more commits for each read until the owner declares again. We kept no cache, since that state passes.

Under a new declaration a read at a stdio server takes two commits in place of four.

## What it gives up

A read that does start a helper makes the declaration false, as a tool does under `--no-effects`. `declared-read-starts-helper.py` shows that assumption.
The four other scripts whose reads start helpers run a new gateway against a cluster of 0.7.0, with the old declaration, and require what they did before. One of them had been open.

## What a second reader found

The first version also believed a declaration that came after a read had failed. At cluster version 7 that declaration is an old one, so [a fixed bug](bugs/mcp/late-declaration-frees-reads-helper.md) had returned for a gateway that was upgraded early.
The spare of such a read again stays until a fence, which ends the process. The gateway cannot tell which kind of declaration has ended the permit, so a new kind costs the same.
That needs no bound, since only reads from before the declaration can be in this state, and each held two permits until then.
