# Where only some of an API's 401s have a length, a renewal can leave other roots' permits open

Status: open.

**Found by** reading the proxy, during [the fix for HEAD](heads-401-strands-later-calls.md). Two services used OAuth, and an API ended its sessions early. Its 401 had a length at one path, and elsewhere ended only with its connection. One agent met the first kind. Another root's write then went with the dead token, and met the second kind. Its permit stayed open, and its root's revoke stayed pending.

**Cause.** The proxy takes the 401s that a token has met to show how the next will end. Until one has had no proved end, requests go with the old token after 250 ms.

It is new since 0.6.0, where that write gets the new token and commits if the last token is over a second old.

**What a fix needs.** None has been tried. If every request waited for the new token, [any agent's 401 would hold all roots' calls](one-agents-401-holds-other-roots.md) again, at every API.
To end both, a token must be usable at once. The proxy could keep a spare one that has already waited its second.

**Test.** [The case](../../../test/cases/proxy/mixed-401s-strand-later-calls.py).
