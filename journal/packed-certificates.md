# A certificate packs its manifest

## The problem

A certificate of 300 carriers had 70 kB, of which three quarters spelled each carrier and its finding in JSON. Ed25519 hashes its message twice, so those bytes were half the time to issue it.
The findings were never evidence: a verifier derived them again, and only compared.

## The third format

The payload now has the manifest in the bytes that its digest covers, and no finding for a single carrier. The counts and the verdict are still stated, signed and compared.
`Issue` still derives every finding, and signs nothing that fails a check. `Verify` unpacks the manifest, packs it again, and refuses any other spelling.
Evidence names its format, so a final certificate keeps its bytes, and the third format begins with cluster version 6.

`go test ./certificate -bench 'Issue|Verify'`, one run on 8 cores of a shared machine:

| carriers; tallies | bytes, second format | third | issue, µs | third | verify, µs | third |
|---|--:|--:|--:|--:|--:|--:|
| 300; 0 | 69,855 | 17,851 | 430 | 212 | 1,874 | 1,383 |
| 300; 3,600 | 82,803 | 25,999 | 645 | 405 | 2,563 | 1,374 |
| 10,000; 10,000 | 2,263,783 | 370,659 | 14,296 | 4,536 | 35,547 | 18,285 |

The prototype's 11 kB were raw bytes. The manifest and the leaves are base64 inside JSON inside base64, which makes 18 kB. A binary envelope would give up DSSE and in-toto for 7 kB.

## What it costs

A script that decoded the payload and read `carriers` must now use `rootfence verify --json` or `DescribeCertificate`, and a verifier of an earlier release refuses the new format.

| other option | why not |
|---|---|
| Keep `carriers`, with only the rebound and indeterminate ones | An older script would take the short list for the whole. A missing field fails loudly |
| Pack each carrier's finding too | A verifier must derive the findings anyway, and nobody else can read packed bytes |
| Derive the findings in the console's JavaScript | That is a second copy of the bucket rule and of the leaves' decoder. The console verifies nothing, so it can ask its node |

The drill's checker now takes a packed certificate's findings from package `certificate`, and holds them against its own record as before. `test/independent` derives them with code of its own.
That is as strict as before: the same package wrote the findings into the old payload, and a wrong one still differs from the record. A build that calls every accepted carrier rejected fails the toy drill 24 times.

## A reader's memory

The first bound was two million carriers, as many as the old format had room for. But 14 packed bytes stand for a carrier with 64 services, whose names its finding repeats.
A forged certificate of 360 kB with long names made its reader allocate 1.4 GB, and one of 1.2 MB with short names 390 MB. `Verify` gets that far only with the authority's signature, and `ReadUnverified` without any.
The reader now applies the authority's own limits on a root's evidence and on a service's name, and refuses those two within 1 and 39 MB. Fuzzing the packed bytes, 37,000 times, found no panic and no second spelling.
