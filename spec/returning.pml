/*
 * Switches that return after a forced resume, as src/control/controller/cluster/switch_quorum has it.
 *
 * Two generations know nothing of each other. One was given up, and keeps a leader. It is either the first generation, or
 * with HIGHER a forced one whose token outranks the survivors'. A switch may be emptied, or put back from a copy of its
 * files, which it can tell, or with SNAPSHOTS rolled back with its whole disk, which it cannot. That happens LOSSES times.
 *
 * Checked without HIGHER: once the survivors have served, those that were given up never do. Under SNAPSHOTS that holds only
 * while they hear a witness, which is any process that has heard of the survivors' acceptance. NO_WITNESS shows what is
 * left of bug 3166.
 *
 * Checked with HIGHER, with no help from dates: a leader that takes over a switch whose generation it does not list never
 * serves after the survivors because of that. If it does serve, the switches that it had anyway were enough.
 *
 * A round of questions is one step, as in vouching.pml. Each macro tested with #ifdef changes one rule; see spec/check.
 */
#ifndef SWITCHES
#define SWITCHES 2
#endif
#ifndef LOSSES
#define LOSSES 2
#endif
#define ALL ((1 << SWITCHES) - 1)
#define HAS(set, s) (((set) >> (s)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MOST(set) (2 * SIZE(set) > SWITCHES)
#define HALF(set) (2 * SIZE(set) >= SWITCHES)

/* Sets of switches: by the generation that they hold, and those whose word does not count. */
byte given_up, survivors, blank, reached, losses;
bool witness_knows, witness_heard;

/* Known only to the checker. */
byte taken_over;
bool given_up_served, survivors_served, lost_anyway;

#define THEIRS (reached & given_up & ~blank)
#define OURS (reached & survivors & ~blank)
#define VETOED (witness_knows && witness_heard)

#ifdef HIGHER
#define ENOUGH(set) MOST(set)
#define OPEN_TO_SURVIVORS (reached & ~given_up)
#define ALL_ITS_MEMBERS_FOLLOW true
#else
#define ENOUGH(set) HALF(set)
#define OPEN_TO_SURVIVORS reached
#define ALL_ITS_MEMBERS_FOLLOW false
#endif
#ifdef NO_VETO
#define GIVEN_UP_SERVES ENOUGH(THEIRS)
#else
#define GIVEN_UP_SERVES (ENOUGH(THEIRS) && !VETOED)
#endif

#ifdef ONCE_ACCEPTED_TAKES_OVER
#define TAKES_OVER given_up_served
#elif defined(HALF_TAKE_OVER)
#define TAKES_OVER HALF(THEIRS)
#else
#define TAKES_OVER GIVEN_UP_SERVES
#endif

#ifdef COPIES_COUNT
#define DOUBTED_COPY 0
#else
#define DOUBTED_COPY 1
#endif

/* The one switch of `reached` goes back to a record that the given-up leader wrote, or to none. */
inline go_back(to_record, doubted) {
  d_step {
    losses < LOSSES && SIZE(reached) == 1;
    losses++;
    survivors = survivors & ~reached;
    given_up = (to_record -> given_up | reached : given_up & ~reached);
    blank = (doubted -> blank | reached : blank & ~reached);
    taken_over = taken_over & ~reached
  }
}

active proctype cluster() {
end:
  do
  :: reached = (reached + 1) & ALL
  :: d_step { given_up = given_up | reached & ~survivors }
  :: d_step { survivors = survivors | OPEN_TO_SURVIVORS; given_up = given_up & ~survivors }
  :: d_step { MOST(OURS); survivors_served = true }
  :: d_step { HALF(OURS) || MOST(reached & survivors) && (reached & given_up) == 0; blank = blank & ~(reached & survivors) }
  :: d_step {
       !VETOED && (HALF(THEIRS) || ALL_ITS_MEMBERS_FOLLOW && MOST(reached & given_up) && (reached & survivors) == 0);
       blank = blank & ~(reached & given_up)
     }
  :: go_back(false, true)
  :: go_back(true, DOUBTED_COPY)
#ifdef SNAPSHOTS
  :: go_back(true, false)
#endif
#ifdef HIGHER
  :: d_step {
       TAKES_OVER;
       lost_anyway = lost_anyway || survivors_served && ENOUGH(THEIRS);
       /* Before the survivors have served, that is as if their resume had not reached the switch yet. */
       taken_over = (survivors_served -> taken_over | reached & survivors : 0);
       given_up = given_up | reached & survivors;
       survivors = survivors & ~reached
     }
  :: d_step {
       GIVEN_UP_SERVES;
       given_up_served = true;
       assert(lost_anyway || !survivors_served || ENOUGH(THEIRS & ~taken_over));
       lost_anyway = lost_anyway || survivors_served
     }
#else
  :: d_step { survivors_served; witness_knows = true }
  :: witness_heard = true
  :: d_step {
       GIVEN_UP_SERVES;
#if defined(SNAPSHOTS) && !defined(NO_WITNESS)
       assert(!VETOED)
#else
       assert(!survivors_served)
#endif
     }
#endif
  od
}
