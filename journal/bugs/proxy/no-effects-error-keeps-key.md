# With both declarations, a read's error was its key's answer for good

Status: fixed.

**Found by** a tester of the proxy. With `--reads-have-no-effects` and a matching `--no-effects`, a `GET` got one 503, and every retry got it again.

**Cause.** The holder applied the first, which keeps any answer. The sink drops a failure's answer only if the holder reports it as a failure.

**Fix.** The holder of a call that matches `--no-effects` is not told of the other declaration. That is decided at the sink, so it holds for every language, and costs nothing.

**Test.** `TestAnErrorFreesTheKeyOfAReadThatHasNoEffects` in guard/httpguard.
