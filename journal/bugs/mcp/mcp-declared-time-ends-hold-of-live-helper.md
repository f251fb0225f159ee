# A declared time ended the permit of a helper that could not be killed

Status: fixed.

Found by a tester of the connectors. A stdio server's supervisor was killed, and its helper ran on. With a `--finished-within` that was true of every call, the revoke was acknowledged.

**Cause.** The gateway left the hold open, and so said that its holder had stopped. The declared time then ran, although it is about requests. The same went for a call's own permit, when that was all that covered the helpers.

**Fix.** Both are left open with the reference `externalref.HelpersLeft`, which the sink treats as it does a task's. A mark in the hold's void scope would not have covered the call.

**Cost.** Such a permit needs a person. Nodes of 0.4.0 do not know the rule.

**Tests.** `TestNoHelperOutlivesAnAcknowledgement` in guard/mcpguard: "a hold's supervisor is killed", and the same for a call and a start.
