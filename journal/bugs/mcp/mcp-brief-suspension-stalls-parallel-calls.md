# After a short suspension, a carrier's quick MCP calls waited for its longest

Status: fixed.

Found by the tester of the MCP gateway's fixes. It came with 6b64e896, and was in no release.

A carrier had a call of 20 s at a stdio server, which ran a program. A quick call of its own ended while the root was
suspended. After the resume, that call and every later one were answered only when the long one ended.

**Cause.** A call that ends beside a helper asks for a hold. Refused with `SUSPENDED`, it waited for the carrier's other
calls and never asked again. Later calls waited on the same undecided hold, and a helper that outlasted them cost the
resumed root its process.

**Fix.** `runHold` goes on asking for as long as another call of the carrier's keeps the process alive, unless it is
refused for good. The ended call's permit stays open meanwhile, as before. It costs five requests a second for each such carrier.

**Test.** `TestHelpersAndFences`, "a suspended call is answered before a longer one ends".
