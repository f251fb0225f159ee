/* A and B have confirmed an entry that C lacks. A starts again, and cannot read the segment that holds it. The answers
   to its poll cover the loss. B may then lose its disk at any time, and A's error may pass.
   The entry must stay on some disk, and no member that lacks it may be elected.

   Each -D flag below removes one rule and must produce a counterexample:
     ANSWERS_FREE_SEGMENT  A gives the segment up before it has the entry again
     FLOOR_FALLS           A lowers its floor before it has the entry again
     FLOOR_UNREPORTED      A reports only the log that it could read */

#define A 0
#define B 1
#define C 2

bool has[3], floor[3];
bool unread = true, mending = true, emptied, polled = true;

#ifdef FLOOR_UNREPORTED
#define REPORT_OF_A has[A]
#else
#define REPORT_OF_A (has[A] || mending && floor[A])
#endif

/* A voter would vote for a log that lacks the entry. */
#define LENIENT(v) (!has[v] && !floor[v] && (v != B || polled))

init {
  has[B] = true; floor[A] = true;
end:
  do
  :: atomic { !emptied -> emptied = true; has[B] = false; polled = false }
  :: atomic { !polled -> floor[B] = REPORT_OF_A || has[C]; polled = true }
#ifdef FLOOR_FALLS
  :: atomic { !has[A] && floor[A] -> floor[A] = has[B] || has[C] }
#else
  :: atomic { !has[A] && floor[A] && !mending -> floor[A] = has[B] || has[C] }
#endif
  :: atomic { !has[A] && (has[B] || has[C] || unread) -> has[A] = true }      /* it catches up, or reads the segment */
  :: atomic { !has[B] && polled && (has[A] || has[C]) -> has[B] = true }
  :: atomic { !has[C] && (has[A] || has[B]) -> has[C] = true }
  :: atomic { mending && has[A] -> mending = false }
#ifdef ANSWERS_FREE_SEGMENT
  :: atomic { unread -> unread = false }
#else
  :: atomic { unread && !mending -> unread = false }
#endif
  :: atomic { !(unread || has[A] || has[B] || has[C]) -> assert(false) }
  :: atomic { LENIENT(A) + LENIENT(B) + LENIENT(C) >= 2 -> assert(false) }
  od
}
