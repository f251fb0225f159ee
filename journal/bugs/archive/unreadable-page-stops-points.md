# One unreadable page of the control group's log stopped all restore points

Status: fixed.

**Found by** a tester of the archive, who read [the change that copies that log](restore-drops-setup-events.md). It was never released.
One pack gave a read error, as a bad sector does. No restore point was written after that, under a new leader either.

**Cause.** The leader uploaded its pages again only if the store called one missing or damaged. A new leader made the same bytes, so it came to the same name, and could not see whether that was free.

**Fix.** The leader uploads its pages again after any error in reading one back. After each failed upload it pads the page by one more byte, which gives it another name.

**Ways not taken.** A point that went on naming the page could not be restored. To try other names within one upload would multiply the wait for a store that is down.

**Cost.** A passing read error makes the leader upload the whole log again, and may leave a second copy of a page. Each unreadable name costs a leader one attempt at a point, which is half a second.

**Test.** `TestPointsGoOnWithoutThePagesThatCannotBeRead`.
