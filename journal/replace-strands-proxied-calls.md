# Replacing a running sink strands its proxied calls

Found by a tester of the operator's tools. The API answered three calls with 200, and their permits stayed open for a person.

**Cause.** A node that is removed can no longer settle, and nothing makes its proxy finish first.

**Open.** No fix was tried. It needs a way to tell a node to drain. Refusing the command while calls are under way would race on a busy proxy.
test/cases/operator/replace-strands-proxied-calls.py shows it.
