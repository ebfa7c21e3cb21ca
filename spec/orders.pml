/*
 * A ToR host takes its drains from whichever leader reaches it: that of the log which serves, or that of replicas
 * which a forced resume gave up. The switches confirm only the first (forced.pml), and may be silent to both.
 *
 * Checked: once the host has followed a drain of the log that serves, it keeps it until that log ends it.
 *
 * The log that was given up has no drain, and may have the higher generation. The host keeps its disk.
 *
 * With TRIALS there is one log, and its drain is first tried (src/agents/tor/order_keeper.cpp). Orders and reports
 * may be late, lost or repeated, and the host may restart, or hear no leader for a while.
 * Checked: a host that has heard no leader for a while uses a part that it knows only as tried; a trial passes only
 * if the host avoided the part throughout the time that the leader watched; and a part that is called safe is avoided.
 *
 * Each macro tested with #ifdef removes one safeguard; see spec/check.
 */
#ifndef TRIALS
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
#else
#define MOST_ORDERS 5

mtype = { awaited, tried, found };
mtype ordered[MOST_ORDERS + 1] = awaited;  /* By the count of the orders. */
byte count;

/* The host, its disk, and a report on its way. The orders have lapsed if their trial has. */
byte held, kept, reported;
bool lapsed, kept_lapsed, reported_lapsed, reported_clear;

bool watching, called_safe;

/* Known only to the checker: how often the host has gone back to a part, now, in the report, and when the leader
 * began to watch. */
byte returns, reported_returns, watched_returns;

#define AVOIDS (ordered[held] != awaited && !lapsed)

inline order(state) { count++; ordered[count] = state; watching = false }

inline lapse() {
  if :: ordered[held] == tried && !lapsed -> lapsed = true; returns++ :: else fi
}

inline take(number) {
  if
  :: number > held -> held = number; lapsed = false
#ifdef A_LAPSED_TRIAL_RESUMES
  :: number == held -> lapsed = false
#endif
  :: else
  fi
}

active proctype cluster() {
  byte number;
end:
  do
  /* The leader. */
  :: d_step { ordered[count] == awaited && count < MOST_ORDERS - 1; order(tried) }
  :: d_step { ordered[count] == tried; order(awaited) }  /* It has seen drops, or a lapse. */
  :: d_step {
#ifdef A_LAPSE_IS_NOT_REPORTED
      ordered[count] == tried && reported == count;
#else
      ordered[count] == tried && reported == count && !reported_lapsed;
#endif
      if
      :: watching -> assert(reported_returns == watched_returns); order(found)
      :: else -> watching = true; watched_returns = reported_returns
      fi
    }
  :: d_step { ordered[count] == found && reported_clear; called_safe = true }

  /* The host. */
  :: atomic { select (number : 0 .. count); d_step { take(number); number = 0 } }
  :: d_step {
      kept = held;
#ifndef A_TRIAL_IS_KEPT
      kept_lapsed = ordered[held] == tried
#endif
    }
  :: d_step {  /* No leader has been heard for a while. */
      returns < 3;
#ifndef A_TRIAL_NEVER_LAPSES
      lapse();
#endif
      assert(!AVOIDS || ordered[held] == found)
    }
  :: d_step {  /* A restart takes as long. */
      returns < 3;
      lapse();
      held = kept; lapsed = kept_lapsed;
      assert(!AVOIDS || ordered[held] == found)
    }
  :: d_step {  /* One that restarts before it has written a trial is behind again, which ends the watch in any case. */
      kept == held || ordered[held] != tried;
      reported = held; reported_lapsed = lapsed; reported_returns = returns;
#ifdef A_TRIED_PART_IS_CLEAR
      reported_clear = AVOIDS
#else
      reported_clear = AVOIDS && ordered[kept] != awaited && !kept_lapsed
#endif
    }
  :: assert(AVOIDS || !called_safe)
  od
}
#endif
