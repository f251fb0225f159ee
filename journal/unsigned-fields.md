# Rows that version 1 did not sign

## The problem

The digests of version 1 leave out a row's `timeMs`, `result`, `attemptId`, `operation` and `externalRef`. An export in which such a row's time had been edited verified with status 0.
`verify` printed how many rows were partly checked, but a script reads the status. We had taken this for unfixable, since no verifier can check what was never signed.
That was the wrong question. The verifier need not check those fields. It must only not say yes to them.

## The options

| option | result |
|---|---|
| Sign the old rows again | The certificates have been handed out, and their leaves never change |
| Exports leave the fields out, and `verify` refuses rows that have them | Every old bundle becomes invalid. The cluster would also stop giving out the upstream's id for an old effect, and `ledger export --since` would lose its time |
| `verify` exits 3 while the fields are there, and can write a copy without them | Chosen |

Status 3 means "valid, and not a yes", which is what such evidence is. `verify --strip` writes an export or a bundle that has only what is signed, and any edit of that copy gives 1 or 3.
An index does not cover the ledger files, so an old bundle is stripped without the cluster. `--strip` never replaces a file, since the fields may be nowhere else.

Only the certificate says which rows are of version 1. `rootfence bundle` verifies what it writes, so it strips in a second pass if it finds any, and other bundles pay nothing.
`ledger export` fetches no certificate, and keeps every field. A node's `GetBundle` verifies nothing, and keeps them too. For both, `verify` names `--strip`.

The tests are `TestNoEditOfAFirstFormatRowPasses` and `TestStrippingLeavesEverySignedField`. `TestEachReleaseIsTakenOver` strips a bundle that the first release wrote.

A second reading edited or added each of 19 fields, in the first and the last row of a stripped export. `verify` exited 1 for all.
