# A former secret showed if it was unmarked, short or one of many

Status: fixed in part.

**Found by** a tester of the proxy. An unmarked header showed at a new edge, a secret of 11 bytes right after its rotation, and 12 of 61 secrets after a restart.

**Cause.** Unmarked headers were neither told nor recorded, former secrets were searched for only from 12 bytes, and the record dropped its oldest entry at 24.

**Fix.** From cluster version 7 an unmarked header is told and recorded like a secret, and the record keeps 128 secrets and refuses one more. A short former secret withholds an answer until its owner calls it public.
The exception is a short value with which a longer one begins, since that comes from a half-written file. Refusing such files was the other choice, and would have stopped running services at their upgrade.

Whoever reads the archive could guess a short secret from its hash, so all short secrets share one fixed fingerprint. A proxy that knows none then refuses agents, as it does for a long one, and no proxy drops one.

**Still open.** A proxy that has lost one short secret and knows another cannot tell, as test/cases/proxy/short-secret-hides-loss-of-another.py shows.
Any record that tells two short secrets apart lets its reader rule out guesses, unless it is made with a key that survives the loss of every disk and every rotation. No such key exists, and none was built.
Temporary AWS keys still push the oldest secrets out. Refusing them would stop a service within three days, and the file does not say when they expire.

**Cost.** Gateways whose unmarked headers differ must mark them `public`. A service must run `end-secrets` once in 128 rotations.

**Tests.** `TestAShortFormerSecretWithholdsAnswersUntilItIsCalledPublic` in guard/internal/outbound, `TestAFullRecordRefusesANewSecretAndDropsNone` in internal/core/control, test/cases/proxy/short-former-secret-shows.py, test/cases/proxy/short-secret-shows-after-lost-disks.py, test/cases/proxy/oldest-of-many-secrets-shows.py, and test/cases/proxy/unrecorded-secret-shows.py.
