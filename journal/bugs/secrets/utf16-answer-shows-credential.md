# An answer in UTF-16 showed the credential

Status: fixed.

Found by a tester of the proxy. An agent asked for `charset=utf-16`, and the search for the key found nothing.

**Fix.** An answer in a charset that is not plain is handled like a compressed one: it is held until it is whole, decoded, and withheld if it has a secret or cannot be decoded.
For UTF-16 and UTF-32 the zeros are dropped, since a decoder that guessed the wrong order of bytes would find nothing.

**Cost.** Such answers are not streamed, and a range of one is withheld. **Test.** `TestAnAnswerInAnotherCharsetIsSearchedToo`.
