# An act that reported the status 0 was committed

Status: fixed.

**Found by** a tester of the clients. Supabase's client does not throw at a timeout, and gives the status 0. The act returned it, as the manual says. The certificate was `quiescent`, and the request landed afterwards.

**Cause.** The Python and TypeScript guards took 0 for "no status", which means done. A test of each even asserted that.

**Fix.** A status that is given is judged, and 0 is no answer, so the permit stays open. Python's default is an `int` of its own class, which still equals 0.
A default of `None` would have let `status=None` through, which is refused as a slip.

In Go a field of 0 is one that was left out, and net/http returns an error for a lost answer. The field's comment says so.

**Cost.** An act that gave `status=0` for a success must leave the status out.

**Tests.** "The status 0 is no answer" and "a status alone gives the kind", in both clients' tests.
