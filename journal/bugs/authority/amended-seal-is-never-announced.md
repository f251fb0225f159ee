# A webhook did not hear of a seal's amendment

Status: fixed.

**Found by** a tester of keys and webhooks. A seal was announced with an indeterminate carrier. After the amendment its certificate had a new revision, and no `certificate.revised` came.

**Cause.** A seal with no indeterminate carrier is not announced, and that test ran after the amendment had settled the last one.

**Fix.** From cluster version 7, every revision is announced.

**Test.** test/cases/access/amended-seal-is-never-announced.py.
