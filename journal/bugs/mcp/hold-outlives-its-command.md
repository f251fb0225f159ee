# A service stayed held after `service set` had ended

Status: fixed.

**Found by** a tester of [the hold](../proxy/left-out-header-allowed-pays-twice.md). A caller hung up while its hold was being stored, and each request with a left-out header got 503 for good.

**Cause.** Only the command ended its hold, and only if its node knew of it. A timeout, a crash, or a repeat that changed nothing also left one.

**Fix.** The hold is stored even if the caller hangs up, so the command can end it. The control group's leader ends any hold that it has seen for 30 s, and the audit log has that as `release-requests`. A late change is then refused.

Two more faults of the hold were fixed with it.

- With a node down, the command waits for its lease twice, which was longer than the command line's timeout. That is now 10 s longer.
- By reading: a deposed leader could say that the service was unused. The question after the hold is now a linearizable read, which a leader on suspect disks refuses.

**Cost.** With a node down, allowing such a header takes over 20 s.

**Tests.** `TestAHoldThatItsCommandLeftExpires` in internal/core/control, and `TestADeposedLeaderConfirmsNoGauges` in internal/core/sink. The hang-up and the timeout were checked with the tester's scripts.
