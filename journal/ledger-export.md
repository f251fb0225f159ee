# Exporting a long ledger

## The problem

A million rows of one root took 4 to 8 s to export. A page's token comes with the page before, so everything that happens to a page
happens in a row, a thousand times over. The profiles of one such export:

| where | CPU, s | for |
|---|--:|---|
| the partition's one goroutine | 1.8 | scanning 1.3, building receipts 0.2, encoding them 0.25 |
| the authority | 1.3 | decoding 0.3, encoding again 0.2, system calls and allocation |
| the client | about 2 | decoding 0.5, JSON by reflection 1.1 |

## What changed

- **Rows travel packed between nodes**, in the encoding of a commit's answer. The authority spells the receipts, in one slab.
- **Pages double**, from 1,000 rows to 1 MiB or 8,000 rows. The token counts the rows so far, so no node keeps anything between pages.
- **The client decodes a page in place.** A fuzz test holds that equal to the general decoder. `Acceptances` reads one page ahead.
- **Plain rows skip the general JSON and CSV encoders.** A fuzz test holds the bytes equal.
- **The command keeps a floor of 64 MiB under its heap.** With `GOGC` at 100, 400 and 1,000 it took 1.5, 1.1 to 1.4 and 1.1 to 1.2 s.

## Figures

The cluster and the client shared four cores of an AMD EPYC, at the lowest priority, while the machine's load was 4 to 21. The builds ran
alternately, three times each. First `go test -run '^$' -bench Export ./bench/interfaces`, in ms:

| rows | | before | after |
|--:|---|--:|--:|
| 1,000 | `Acceptances` | 3.4, 2.5, 2.4 | 2.1, 1.8, 1.9 |
| | JSON Lines | 3.5, 2.8, 2.7 | 2.1, 2.0, 2.0 |
| | CSV | 3.8, 3.1, 3.0 | 2.1, 2.1, 2.2 |
| 1,000,000 | `Acceptances` | 3,190, 2,550, 2,180 | 850, 770, 840 |
| | JSON Lines | 2,970, 2,380, 2,020 | 860, 790, 810 |
| | CSV | 3,250, 2,340, 2,140 | 840, 740, 820 |

Then the commands, on one data directory that `experiments/incident` had filled, in ms. Both builds wrote the same bytes for 1,151,000
rows, in each format. A bundle's files are the same too, but longer pages compress a little better.

| | before | after |
|---|--:|--:|
| `ledger export`, no rows (median of 21) | 9, 15, 13 | 16, 16, 12 |
| the same, 1,000 rows | 14, 20, 18 | 17, 18, 14 |
| the same, a million | 3,730, 5,010, 4,900 | 1,520, 1,300, 1,160 |
| the same, as CSV | 3,470, 4,760, 4,440 | 1,290, 1,180, 1,070 |
| `bundle` of the million, with its verification | 5,600, 6,640, 6,200 | 3,120, 3,430, 2,920 |
| `bundle` of 500 roots with 300 rows each | 1,130, 1,320, 1,010 | 860, 1,080, 780 |

**A small export is not several times faster.** It is one page, and 0.6 to 1.0 ms of it is the two linearizable reads that an empty one
needs too. The command adds about 9 ms to start, which hides the rest.

The price is memory: the command peaks at 125 MB for the million, against 48, and a receipt that is kept holds its whole page.

## Wrong guesses

- Encoding was taken for the partition's main cost. It was the scan: rows that no checkpoint has stored yet are a linked list, which each
  page walked from its start. Longer pages made a sixth as many walks, which were still half of the partition's time in the runs above.
  The list now has a post at every 64th row.
- Longer pages were written off, since alone they gave 3.9 s against 4.2. They pay once a row is cheap.
- Packing and the fast encoders were expected to be enough for the command. It stayed at 1.5 s and more, with half its CPU in collections
  and page faults: its heap was smaller than two pages.

## Not built

| option | why not |
|---|---|
| ranges of a ledger side by side, or a stream | the public API would have to grow |
| the authority reads the next page ahead | it would hide the partition's part, but each node would hold pages for callers who may never return |
| the authority writes the reply's bytes itself | about 0.2 s of a million rows, for gRPC only, and a second spelling of a receipt |

Verifying one root's rows is now most of its bundle: 2.3 s for a million, on one core.
