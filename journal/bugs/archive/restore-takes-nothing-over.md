# A restore took nothing over, and said that the old tokens were dead

Status: fixed.

**Found by** a tester of the operator's tools, in two ways.

- After a move of the archive, the description still named the old place. The restore copied the archive there and claimed only the copy. The old cluster ran on, while the command said that its tokens "work no more". Every rehearsal said so too.
- A description with a slash at the end of its archive could not be restored in place, and `archive set` recorded a move from such a place to itself.

**Cause.** A restore was a rehearsal whenever two texts differed, and its report did not know which it was.

**Fix.** `objectstore.Same` compares places: a directory by its cleaned path or its inode, and a bucket by its endpoint, name and prefix. A description that names a place from which this generation has moved is refused.
The report says whether the archive was taken over or copied. It costs nothing. Two names of one S3 host still count as two places, and the copy is then refused, since its target is not empty.

**Tests.** `TestARestoreSaysWhetherItTookTheArchiveOver`, `TestOnePlaceMayBeSpelledInSeveralWays`.
