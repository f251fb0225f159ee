# One `permit settle` refused a hold whose call it also named

Status: fixed.

**Found by** a tester of [the sink's refusal to end a hold before its call](mcp-hold-settled-before-its-call.md). `permit settle CALL HOLD` said "settle that call first" of a call that it had just settled.

**Cause.** The command sends its permits at once, so the sink still saw the call.

**Fix.** If any permit was settled, those that got `INVALID` are sent once more. That refusal changes nothing, and the sink checks again.
The command goes by the reason, since the text differs before cluster version 5.

**Cost.** One more request for each such refusal.

**Test.** `aListEndsACallAndItsHolds` in `TestSettlingAndDeclaring`, in internal/cli.
