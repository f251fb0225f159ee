# Nothing stands between `rootfence revoke` and the cut

**Problem.** Trials as an operator found four ways for the command to revoke nothing while the roots could have been cut.
Each was a step that came first and had to succeed for every root.

| what came first | when it failed | now |
|---|---|---|
| `GetRevocation` for each root | one root's acknowledgement was in doubt after a failover. That call had been made to fail there, so as not to lie, and nobody looked at its callers | a dry run of `Revoke`, which returns the doubt as a state |
| a dial of the addresses in the map | the operator had one forwarded port | the URL that answered for the map also takes the calls |
| one answer with every match | 50,001 roots matched | pages from each shard; the API pins its set in parts |
| a change of the map | two running authority nodes got wrong ports | refused while the group would lose its majority |

Looking for more of the kind found three: a shard without a majority held up every other shard's roots, a call of 500 roots could span
two shards, and an unwritable cache directory or another revoke's damaged record stopped the command.

**A silent shard against a misspelt line.** A list with an unknown root revokes nothing, since the operator may have the wrong file.
A root on a silent shard is neither known nor unknown. I could wait, as before; cut by name without looking, which loses the preview and the
fixed epochs; or leave that shard out. The command leaves it out after 2 s, records its name with the set, and adds its roots when it answers.
The costs: the operator confirms those roots unseen, and a misspelt line there is reported only after the others are cut.

**Pins in parts.** A request id must mean one set for good, and one entry holds about 50,000 epochs. A part of exactly 50,001 says that another
follows, which no earlier release ever stored. Each part repeats one epoch of the last, since an empty pin is not stored, and a retry would
then match again and take newer epochs. A selector sent to the API still needs every shard.

**Wrong addresses.** I considered dialling a node's former address when the new one fails. It would not outlast the dialler's restart, and it
hides the mistake until then. Refusing needs no new state. My first check for a taken port also refused the undo, because the node itself
answered at its old port. The command now asks who is there.

**`--as-holder`.** A permit is the same text for its holder and in a list, and resolvers rely on that. Refusing while the holder is "alive" would
have held every script up for 6 s, since an admission counts as a check. So guards mark their holder's nonce, and the command refuses those.
It protects against a mistake. A key with the service's role can still settle anything through the API, as a resolver must.

**`audit --actor`.** A key for each event and term would triple the audit log's writes during a mass revoke. Each block of 1,000 events
has one key for each actor and action in it, with their places, written at the block's end or at a checkpoint. It follows from the events
alone, so a start adds what an older program left out, and no entry changes.
