# The console said that a sealed carrier does not exist

Status: fixed.

**Found by** testers of the console. Its token found no root, and its link in Busiest led to an error. A search for text with `=` that was no label failed.

**Cause.** Absence from the manifest was taken for nonexistence.

**Fix.** `ListCarriers` gives `sealed_through`, a new field, and the search and the root's page use it. Text that does not parse as labels is only an id.

**Test.** `test/integration/console/carriers.test.js`, in Chromium.
