# A decoy in Content-Type took an override past the check

Status: fixed.

Found by a tester of the proxy. With `application/json; a=x-www-form-urlencoded`, or as `[_method]`, a carrier that could only POST ran a DELETE at real Express, and `sudo` reached Gitea.

**Cause.** One scanner was chosen by searching the whole header, and a name was cut at its first bracket.

**Fix.** Choosing by the parsed type was the first idea, but some servers do search the whole header. So the body is checked as every type that the header names, and a multipart type that is not the first is refused. Brackets before a name are skipped.

**Cost.** None. **Test.** `TestARequestWithTwoReadingsIsCheckedByBoth`.
