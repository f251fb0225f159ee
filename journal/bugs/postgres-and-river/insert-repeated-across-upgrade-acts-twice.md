# An insert that was repeated across the upgrade acted twice

Status: fixed.

Found by a tester of the changes to the River connector and pgguard, before their release. A plugin wrapped the arguments in the same way each time. A client of 0.6.0 and a new one made the same insert, and both jobs acted.

**Cause.** The new client named the carrier by the arguments before the plugin, and the old one by those after it.

**Fix.** The carrier is named as in 0.6.0 again.

**Cost.** [The bug that the change was for](plugin-makes-repeated-insert-act-twice.md) is open again, and its entry has the whole attempt.

**Test.** test/cases/connectors/insert-repeated-across-upgrade-acts-twice.py.
