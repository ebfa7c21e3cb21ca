/*
 * A ToR host takes its drains from whichever leader reaches it: that of the log which serves, or that of replicas
 * which a forced resume gave up. The switches confirm only the first (forced.pml), and may be silent to both.
 *
 * Checked: once the host has followed a drain of the log that serves, it keeps it until that log ends it.
 *
 * The log that was given up has no drain, and may have the higher generation. The host keeps its disk.
 *
 * Each macro tested with #ifdef removes one safeguard; see spec/check.
 */
#define SERVING 2

byte given_up, count;
bool drained;
byte held_generation, held_count;
bool held_drained;

/* Known only to the checker. */
bool called_safe;

#define IS_LATER(generation, number) (generation > held_generation || generation == held_generation && number > held_count)
#ifdef THE_UNCONFIRMED_MAY_INSIST
#define TAKES_UNCONFIRMED(generation, number, drain) true
#elif defined(ANY_LATER_GENERATION)
#define TAKES_UNCONFIRMED(generation, number, drain) IS_LATER(generation, number)
#else
#define TAKES_UNCONFIRMED(generation, number, drain) \
  (IS_LATER(generation, number) && (generation == held_generation || drain || !held_drained))
#endif

/* A leader that the switches confirm is obeyed in the end, whether its orders are later or not. */
inline offer(generation, number, drain, confirmed) {
  d_step {
    confirmed || TAKES_UNCONFIRMED(generation, number, drain);
    held_generation = generation; held_count = number; held_drained = drain;
    called_safe = called_safe || drain;
    assert(held_drained || !called_safe)
  }
}

active proctype cluster() {
  if
  :: given_up = SERVING - 1
  :: given_up = SERVING + 1
  fi;
end:
  do
  :: d_step { count < 4; count++; drained = !drained; called_safe = false }
  :: offer(SERVING, count, drained, true)
  :: offer(SERVING, count, drained, false)
  :: offer(given_up, 2, false, false)
  od
}
