# A plain 201 with a `Location` holds its revoke

Status: open.

**Found by** a tester of the proxy, with `--job-url Location`.

**Why the proxy cannot end it alone.** The answer is `201` with `Location: /orders/7`, and that URL gives `{"id": 7}`. A job that has no status yet gives the same bytes,
for as long as it likes. Ending the permit would [acknowledge that job's revoke falsely](job-with-no-status-yet.md).

**What changed.** It needed a person for each permit. Now the owner names the call once, in `--job-never`, which also ends the open ones.

**Test.** `TestOnlyItsOwnerCanTellAPlainResourceFromAJob` in guard/httpguard. test/cases/proxy/location-of-no-job-holds-revoke.py shows the wait without that setting.
