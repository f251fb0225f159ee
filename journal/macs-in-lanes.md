# A token's MACs are made together, in the lanes of a vector

## The problem

A spawn for twelve services checks the parent's thirteen MACs and makes thirteen for the child. In a profile of 0.7.0 at 30,000 spawns a second, tokens took 11% of the authority's CPU.
[An earlier look](cost-of-a-spawn.md#the-mac) had tried only other MACs, each of which needs a new format of tokens.

All of a token's MACs are of the same claims, under different keys. AVX-512 holds sixteen 32-bit words, so one pass of SHA-256 can serve sixteen keys, and tokens stay the same bit for bit.

## The options

| | a spawn's token work | verdict |
|---|--:|---|
| `crypto/hmac`, with the processor's SHA instructions | 7.0, 7.2, 8.0 µs | It stays for other processors, and decides every refusal |
| sixteen lanes, which also spell the MACs | 2.2, 2.2, 2.7 µs | **kept** |
| sixteen lanes, with the spelling in Go | not measured alone | A prototype. Spelling in the vectors changed the drill's CPU within its noise, and needs less Go |
| one more tag over the whole token | about 2 µs less than the first row, by estimate | It needs a new format, and helps only the check |

The figures are `go test ./token -bench Spawn`, run alternately on ten cores of a busy machine. A sink's check of one MAC did not change: 0.42 to 0.49 µs before, and 0.42 to 0.43 after.

## In the drill

This is the CPU of the authority's three nodes for each spawn, in `experiments/authority/spawns.json`. The runs had ten cores, alternated, and had no violation. The machine's other cores were overloaded, so every figure is well above a quiet machine's.

| µs a spawn | runs | tokens alone, in the last run's profile |
|---|---|--:|
| 0.7.0 | 99.3, 92.6, 89.1, 84.7, 90.0 | 9.1 |
| with lanes | 92.4, 90.8, 88.4, 91.0, 89.1 | 4.3 |

**The profile shows a gain of 4.8 µs, and the totals do not.** Their medians are the same, and identical runs differ by 15 µs. The prototype's two runs had gone from 96 and 100 µs to 80 and 91.

## The design

- **The lanes only say yes.** A parent passes if its MACs, as text, are exactly those that the lanes spell for the services asked. Any other token goes to the plain code, which also words the error. So no refusal depends on the assembly.
- **A signer keeps one set of keys, and reloads it when the list of services changes.** The prototype cached up to 64 lists and never evicted one. Callers choose the lists, so a fleet with many would have fallen back to the plain code. A reload copies sixteen words for each audience.
- **The assembly is generated,** by `token/internal/genlanes`, from FIPS 180-4. It has one loop over blocks, and no branch or address that depends on a key or a MAC. The alphabet of base64 is looked up inside a register.
- **The prototype's limit of 247 bytes of claims is gone,** so scoped tokens gain too.
- **FIPS mode turns the lanes off,** as does the build tag `purego`.

The tests compare the lanes with the plain code for every count of services up to the limit, for every length of claims up to a token's, and for keys of every length up to two blocks. They also check that no byte around the MACs changes, and a fuzz target draws keys, claims and lists.
On a processor without AVX-512 VBMI those tests are skipped, and the assembly is not used.

## What still takes the plain code

- A root with [layouts](growing.md), since a layout makes one lane's message longer than the others'. A fleet whose services have grown pays the old 7 µs.
- The check of a parent that has more services than its children ask for. That check makes only the MACs that were asked for.
- A token with fewer than three MACs.
