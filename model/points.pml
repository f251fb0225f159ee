/* A shard, a partition, the control group and the maker of restore points. The partition commits one effect, whose
   entry has a debit and a credit. The shard certifies it. A service is added, and a root is created on it. The store
   may lose the partition's uploads. A restore may happen at any step, from the newest point whose parts are there.

   Each -D flag below removes one rule and must produce a counterexample:
     PARTITIONS_FIRST     the partition's position is taken before the shard's
     MAP_FIRST            the map is read before the positions
     ENDS_INSIDE_ENTRY    a full batch ends between the debit and the credit
     NO_FLUSH             the partition answers with what it happens to have uploaded
     SILENT_FALLBACK      a partition that is down gets its older position, and is not called behind
     NO_CHECK             a restore does not read the point's batches before it claims the archive */

/* A group's history is a count of changes. A position is how many of them its batches have. */
#define DEBIT 1
#define CREDIT 2

byte applied, uploaded;         /* the partition's */
bool certified, rootOnAdded;    /* the shard's */
bool added;                     /* the map has the new service */
bool lost;                      /* the store lacks the partition's batches, until that sweeps again */

typedef Point { bool exists; bool certified; bool rootOnAdded; byte rows; bool behind; bool added };
Point point;

active proctype partition() {
end:
  do
  :: atomic { applied == 0 ->
       applied = CREDIT;
#ifdef ENDS_INSIDE_ENTRY
       if
       :: uploaded = DEBIT
       :: skip
       fi
#endif
     }
  :: uploaded < applied -> uploaded = applied
  :: atomic { lost -> uploaded = applied; lost = false }
  od
}

active proctype shard() {
end:
  do
  :: atomic { applied == CREDIT && !certified -> certified = true }
  :: atomic { added && !rootOnAdded -> rootOnAdded = true }
  od
}

active proctype control() { added = true }

active proctype store() { atomic { uploaded > 0 -> lost = true } }

inline askShard() { atomic { draft.certified = certified; draft.rootOnAdded = rootOnAdded } }

inline askPartition() {
  if
  :: atomic {
#ifndef NO_FLUSH
       uploaded = applied;
#endif
       draft.rows = uploaded; draft.behind = false
     }
  :: atomic { draft.rows = uploaded; draft.behind = true }      /* the store is slow */
  :: atomic { point.exists ->                                   /* the partition is down */
       draft.rows = point.rows;
#ifdef SILENT_FALLBACK
       draft.behind = false
#else
       draft.behind = true
#endif
     }
  fi
}

active proctype maker() {
  Point draft;
  do
  ::
#ifdef MAP_FIRST
     draft.added = added;
#endif
#ifdef PARTITIONS_FIRST
     askPartition(); askShard();
#else
     askShard(); askPartition();
#endif
#ifndef MAP_FIRST
     draft.added = added;
#endif
     atomic {
       point.exists = true; point.certified = draft.certified; point.rootOnAdded = draft.rootOnAdded;
       point.rows = draft.rows; point.behind = draft.behind; point.added = draft.added
     }
  od
}

#ifdef NO_CHECK
#define WHOLE true
#else
#define WHOLE (!lost || point.rows == 0)
#endif

active proctype restore() {
end:
  atomic { point.exists && WHOLE ->
    assert(!lost || point.rows == 0);                                   /* the new cluster can start */
    assert(point.rows != DEBIT);                                        /* an effect is whole */
    assert(!point.certified || point.rows == CREDIT || point.behind);   /* a certified row is there, or said not to be */
    assert(!point.rootOnAdded || point.added)                           /* no root lacks its partition */
  }
}
