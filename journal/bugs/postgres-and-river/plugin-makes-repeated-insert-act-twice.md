# A plugin that encrypts arguments made a repeated insert act twice

Status: fixed.

Found by a tester of the connectors. The same insert was made twice through a client with such a plugin, and made two effects.

**Cause.** The carrier's name and the effect's digest came from the encoded arguments, which the plugin had rewritten with a new nonce.

**Fix.** Both come from the arguments that the caller gave, encoded as River first encodes them. The digest is kept beside the carrier in the job's metadata.

**Cost.** Arguments are encoded twice, and the metadata has one more field. A worker of 0.6.0 passes over that field, so workers are upgraded before inserters if anything rewrites arguments. What a plugin adds no longer tells two jobs apart.

**Test.** test/cases/connectors/plugin-makes-repeated-insert-act-twice.py.
