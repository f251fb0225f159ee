# Another service's OAuth token shows if the API escapes it as JavaScript does

Status: fixed.

**Found by** a tester of the HTTP proxy. Two services used OAuth at one API, whose page of recent calls quoted the other service's `Authorization` in a script, with `\x2d` for each hyphen. The agent got the valid token. The proxy hides its own token in that spelling. The guide says that an answer which quotes another service's valid token is withheld, "even escaped or in base64". The token also showed with `\u{2f}`, `%u002F` or CSS's `\2f `, with a space for `+`, and in the base64 of JSON that had `\/`.

**Cause.** `unescapeFirst` in readings.go knows only `%XX`, `\u00XX`, HTML's entities and a backslash before punctuation, and `readingsOf` does not unescape what it has decoded from base64. The patterns for a service's own secrets accept any escape.

Release 0.6.0 shows the token too, and promised less.

The patterns for a service's own secrets had a part of the mistake: they took no escape with a brace or a space, such as `\u{2f}` and `\2f `.

**Fix.** A table has the numeric escapes of URLs, JSON, JavaScript, Python, CSS and C. Text that is decoded from base64 is unescaped too, and a space is also read as `+`. The own patterns take the two escapes that they lacked, and a stream is not divided inside one.

**Cost.** While another service's token has a `+`, answers are searched twice, and a stream's last words wait for its next line or mark, as they do for an own secret with a `+`.

**Test.** `TestATracedTokenIsFoundWhateverItsShapeAndSpelling`, `TestAnEscapeWithABraceOrASpaceHidesNoOwnSecret` and [the case](../../../test/cases/proxy/hex-escaped-siblings-token-shows.py).
