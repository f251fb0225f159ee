# Withdrawing a declaration stranded the calls that were under way

Status: fixed.

**Found by** a tester of the proxy. A `GET` was in flight when `--reads-have-no-effects` was withdrawn. It got a whole 200, and its permit stayed open for a person.

**Cause.** The holder settled by the declarations of its admission, the sink turned that into `open`, and what the answer proved by itself was lost.

**Fix.** A guard whose settlement comes back `open` settles again with no declaration, in all three languages.

**Cost.** One more call to the sink, in that case only.

**Tests.** `TestACallOutlastsTheDeclarationThatItWasAdmittedWith` in guard/httpguard, and "an answer outlasts a withdrawn declaration" in both SDKs.
