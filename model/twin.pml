/* A node's log, and the file beside it that names the log's last batch (internal/replica/wal/mark.go).
 *
 * A batch gets a mark, which is written once the batch is durable, or a twin, which has the batch in it and is written
 * at the same time. The process may be killed and the power may fail at any step, also during a start. Once, the log
 * may lose any number of its last batches, although they were synced.
 *
 * Three things must hold at each start:
 *   - A log that passes for whole has every batch that was answered for.
 *   - A log that has lost nothing passes for whole. Otherwise a loss of power could stop a whole group.
 *   - Release 0.7.0, which reads only the mark, refuses the log or misses no loss. */

#define BATCHES 4
#define STARTS 3

/* Each has what a reader sees, and what the disk has for certain. The numbers are those of batches, and 0 is none. */
byte seenLog, log, seenMark, mark, seenTwin[2], twin[2];
/* hasBatch is false for a twin that only names its batch. */
bool hasBatch = true;
/* The first batch in the format that 0.7.0 refuses. */
byte firstNew;
byte answered, starts, next, named, newest, slot;
bool damaged, allowed, follows;

inline syncFile() { mark = seenMark; twin[0] = seenTwin[0]; twin[1] = seenTwin[1] }

inline tear(i) {
  if
  :: seenTwin[i] != twin[i] ->
     if :: twin[i] = seenTwin[i] :: twin[i] = 0 :: skip fi
  :: else
  fi;
  seenTwin[i] = twin[i]
}

inline losePower() {
  if :: log = seenLog :: skip fi;
  if :: mark = seenMark :: skip fi;
  tear(0); tear(1);
  if
  :: !damaged && log > 0 -> damaged = true; log--; do :: log > 0 -> log-- :: break od
  :: skip
  fi;
  seenLog = log; seenMark = mark;
  if :: firstNew > log -> firstNew = 0 :: else fi
}

inline mayStop() {
  if
  :: skip
  :: starts < STARTS -> goto start
  :: starts < STARTS -> losePower(); goto start
  fi
}

active proctype node() {
#ifdef TWIN_WITHOUT_BATCH
  hasBatch = false;
#endif
start:
  starts++; follows = false;
#ifdef OLD_FORMAT
  firstNew = 0;
#endif
  assert(firstNew != 0 || seenLog < seenMark || seenLog >= answered);

#ifndef START_LEAVES_FILE_UNSYNCED
  syncFile();
#endif
  newest = (seenTwin[0] > seenTwin[1] -> seenTwin[0] : seenTwin[1]);
  named = (newest > seenMark -> newest : seenMark);
#ifndef TWIN_UNUSED
  if
  :: hasBatch && seenLog + 1 == newest ->
     seenLog = newest;
     if :: firstNew == 0 -> firstNew = newest :: else fi;
     mayStop()
  :: else
  fi;
#endif
  log = seenLog;
  if
  :: seenLog < named -> assert(damaged); goto done
  :: else -> assert(seenLog >= answered)
  fi;
  /* The replicas may answer for what they have read, as far as the file names it. */
  answered = (named > answered -> named : answered);

  do
  :: seenLog < BATCHES ->
     next = seenLog + 1;
     /* The cluster's version has risen, and no replica is short. */
     if :: allowed = true :: allowed = false fi;
#ifdef TWIN_BEGINS_A_RUN
     follows = true;
#endif
     if
     :: allowed && follows ->
#ifdef TWIN_ONE_SLOT
        slot = 0;
#else
        slot = next % 2;
#endif
        seenTwin[slot] = next; mayStop();
        seenLog = next;
        if :: firstNew == 0 -> firstNew = next :: else fi;
        mayStop();
        log = next; mayStop();
#ifndef TWIN_UNSYNCED
        syncFile()
#endif
     :: /* The batch may also be too large. */
        seenLog = next;
        if :: allowed && firstNew == 0 -> firstNew = next :: else fi;
        mayStop();
#ifdef MARK_BESIDE_BATCH
        seenMark = next; mayStop();
#endif
        log = next; mayStop();
        seenMark = next; mayStop();
        syncFile()
     fi;
     mayStop();
     answered = next; follows = allowed;
     mayStop()
  :: break
  od;
done:
  skip
}
