# `rootfence revoke ROOT` is not kept if its folder has an earlier revoke of that root

Status: fixed.

**Found by** a tester of the wait for the archive. A root was revoked to the end with `--out`, and reauthorized. During a wait, `rootfence revoke ROOT` with another reason and the same folder sent nothing, and the root paid when the store came back.
The command said that nothing was revoked, which is true, but not that `--afresh`, `--epoch` or another folder would have had the revoke kept. docs/archive.md says that this command's revoke is kept.

**Cause.** `MayHaveConfirmed` in internal/cli/incident/plan.go counts any record that has the root. `NewPlan` passes over a finished record with another reason, so outside a wait the same command takes the newest epoch.

Release 0.6.0 keeps no revoke, and promises none.

**Fix.** `NewUnseenPlan` takes the place of that function, and passes over the same records as `NewPlan`.

**Test.** [The case](../../../test/cases/disks/earlier-revoke-keeps-command-from-being-kept.py).
