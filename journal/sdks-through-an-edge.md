# Python, TypeScript and MCP through an edge

## One URL

A client whose first map comes from an edge sends every call to the URLs that it was given. Behind a balancer with no edge, the map names URLs that the client cannot reach.
It then uses a given URL at which a node of the right service has answered. It does so only if it has never reached the map's URLs, because a given URL may be an operator port,
and an outage would otherwise turn a spawn's `UNAVAILABLE` into that port's final `FORBIDDEN`.

## What a call costs

`bench/interfaces/through-an-edge` makes calls one after another. Each cell is one run before and one after the changes below, on 8 cores of a shared machine.

| | 64 bytes | 48 KiB | 1 MiB |
|---|--:|--:|--:|
| Python, commit: the client's CPU, ms | 0.41, 0.50 | 0.79, 0.69 | 10.6, **3.8** |
| its time, ms | 1.9, 3.1 | 3.2, 4.3 | 26, 23 |
| TypeScript, commit: the client's CPU, ms | 1.0, 1.0 | 1.2, 1.2 | 9.6, **4.0** |
| its time, ms | 2.5, 3.2 | 3.6, 4.2 | 23, 19 |
| MCP, through the gateway: p50, ms | 5.2, 4.8 | 13, 10 | 111, **55** |
| MCP, directly to the tool server | 0.6, 0.6 | 3.9, 3.0 | 49, 36 |

A guarded effect took 4.7 to 6.5 ms in both languages at every size, since only its digest travels. The runs have 200 calls, so TypeScript's include its compiler's warming.

**The worst was a large MCP call.** The gateway keeps values as text, and `encoding/json` scanned the arguments again at each level that it read or wrote.
The scanner of `jsontext` cut what the gateway adds from 63 ms to 19. The benchmark's agent uses the same code, so direct calls gained too.
We first took that library's replacement for the whole encoder. A comparison with the standard library failed at once: it escapes U+2028 in raw values. That fuzz test stays.

**The SDKs gave a payload's base64 to the JSON encoder,** which looked through it for characters to escape. They now join it to the encoded rest.

A small call's CPU is probably spent in each language's HTTP library. We did not replace those.
