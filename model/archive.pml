/* Archiving one root Q at one partition, and the rollback check. A carrier has a row under Q for the key OLD, and was
   rebound to a live root S, which is revoked at any moment. It may give up a permit, which files a row under Q
   until it has ended, and an operator may amend an unknown outcome under Q. Two leaders may both scan and upload.
   The store may refuse a write, lose it, garble it or lose the reply, and may fail or garble any read.

   Each -D flag below removes one rule and must produce a counterexample:
     NO_READ_BACK     commit a location without reading the object back
     DROP_HELD        archive while the carrier has not ended
     DROP_AMENDABLE   archive while an outcome is left to amend
     NO_TOMBSTONE     forget the fence with the rows
     GUESS_ON_FAILURE answer REVOKED when the store does not answer
     NO_DIGEST        believe what the store returns
     NO_START_CHECK   serve without asking the archive for the newest batch
     SHIP_UNSEALED    upload a batch before its seal is committed */

#define OLD 1
#define LATE 2
#define AMENDMENT 4
#define GARBLED 8

byte rows = OLD;        /* the ledger's rows under Q */
byte ever = OLD;        /* every row that there has been */
bool fenced = true;     /* Q is revoked, and final */
bool ended, amendable = true;
bool archived;          /* the tombstone, with the digest of its object */
byte digest;
byte object[8];         /* packs, which are named by their content */

proctype carrier() {
  if
  :: atomic { !ended -> assert(!archived); rows = rows | LATE; ever = ever | LATE } /* it never waits for the archive */
  :: skip
  fi;
  ended = true
}

proctype operator() {
  atomic { assert(!archived); rows = rows | AMENDMENT; ever = ever | AMENDMENT; amendable = false }
}

#ifdef DROP_HELD
#define ALL_ENDED true
#else
#define ALL_ENDED ended
#endif
#ifdef DROP_AMENDABLE
#define NOTHING_TO_AMEND true
#else
#define NOTHING_TO_AMEND (!amendable)
#endif
#ifdef NO_READ_BACK
#define READS_BACK true
#else
#define READS_BACK (object[scanned] == scanned)
#endif

proctype archivist() {
  byte scanned;
end:
  atomic { ALL_ENDED && NOTHING_TO_AMEND && !archived -> scanned = rows };
  if
  :: object[scanned] = scanned
  :: atomic { object[scanned] != scanned -> object[scanned] = GARBLED } /* a good copy stays good */
  :: skip                                                    /* the write is lost */
  fi;
  if
  :: READS_BACK ->
     atomic {
       if
       :: !archived ->
          archived = true; digest = scanned; rows = 0;
          assert(object[digest] == ever);                    /* no row is lost */
#ifdef NO_TOMBSTONE
          fenced = false
#endif
       :: else
       fi
     }
  :: skip                                                    /* the reply is lost, or the leader deposed */
  fi
}

proctype replay() {
  byte seen;
  atomic {
    assert(fenced);                                          /* Q never authorizes again */
    if
    :: !archived -> seen = rows
    :: archived -> seen = object[digest]
    :: archived ->
#ifdef NO_DIGEST
       seen = GARBLED
#else
       goto unavailable
#endif
    :: archived ->
#ifdef GUESS_ON_FAILURE
       seen = 0
#else
       goto unavailable
#endif
    fi;
    assert(seen & OLD)                                       /* the key gets its first answer */
  };
unavailable: skip
}

/* A shard revokes a root and seals batches. All its disks may be rolled back to before the revoke. */
bool revoked, shippedRevoke;
byte sealed, newest;

#ifdef NO_START_CHECK
#define SERVES true
#else
#define SERVES (newest <= sealed)
#endif

proctype shard() {
  bool rolledBack;
  revoked = true;
  if
  :: sealed++;
     if :: atomic { newest = sealed; shippedRevoke = true } :: skip fi
#ifdef SHIP_UNSEALED
  :: newest = sealed + 1                                     /* and the leader dies */
#endif
  :: skip
  fi;
  if
  :: atomic { revoked = false; sealed = 0; rolledBack = true }
  :: skip
  fi;
  if                                                         /* the nodes start again */
  :: !SERVES -> assert(rolledBack)                           /* only lost history stops a node */
  :: SERVES -> assert(revoked || !shippedRevoke)             /* a revoke that the archive has stays in force */
  fi
}

init {
  atomic { run carrier(); run operator(); run archivist(); run archivist(); run replay(); run shard() }
}
