# In Go, a codec that is keyed by the activity could not read its result

Status: fixed.

The journal had this as a limit. The fence's future decodes with the workflow's converter, and not with the activity's.

**Fix.** If the workflow's converter cannot read a result and the activity's can, the fence encodes it again for the workflow's.

**Cost.** One more decoding for each local result, and for each other result if the two converters differ.

**Test.** The scenario `client` of `TestGo`, in test/integration/temporal.
