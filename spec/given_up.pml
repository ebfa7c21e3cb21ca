/*
 * Replicas that are off when a resume gives them up, and that start again before the survivors have served anything.
 * src/control/operator/forced_resume has the command's side, and src/control/controller/cluster/switch_quorum the leader's.
 *
 * Checked: once the command is done, those that it gave up confirm nothing, whichever switches they reach. returning.pml
 * begins later, when the survivors have served, and so does not cover this.
 *
 * A replica is `current` if it has run ever since its generation was shown to stand. One that was off for the command is not.
 * Replica 3 is a spare, which the old leader may make a voter in place of replica 2, unknown to that one. That takes an entry
 * which most of both sets of voters must store, and replicas without it still go by the first voters. One switch may be
 * emptied, and then counts only once it is vouched for. Before the command, switches may be moved: each then answers from an
 * empty folder, and its old one may run again. A round of questions is one step, as in vouching.pml.
 *
 * Each macro tested with #ifdef removes one safeguard; see spec/check.
 */
#ifndef SWITCHES
#define SWITCHES 2
#endif
#define FIRST_VOTERS 7
#define LATER_VOTERS 11
#define BIT(r) (1 << (r))
#define HAS(set, r) (((set) >> (r)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define HALF(count) (2 * (count) >= SWITCHES)
#define MOST(count) (2 * (count) > SWITCHES)

byte running = 15, current = 15, voters = FIRST_VOTERS;
byte informed;                  /* They have stored the entry that begins the change of voters. */
byte survivors;                 /* They have left the old generation. */
byte unaware = SWITCHES, blank; /* How many switches would accept the old generation, and how many are emptied. */
bool emptied;
byte moved;                     /* How many of those that the command does not reach have been moved. */

/* Whom the next step reaches: a set of replicas, and a number of switches. */
byte side, reached;

#define OLD_SIDE (side & running & voters & ~survivors)
#define MOST_OF(group, set) (SIZE((group) & (set)) >= 2)
#define AWAKE (side & running & ~survivors)
#define LEADS (SIZE(OLD_SIDE) >= 2 && ((AWAKE & informed) == 0 || MOST_OF(LATER_VOTERS, AWAKE)) && reached <= unaware)

#ifdef ANY_VOTERS_TOGETHER_ARE_CURRENT
#define ALL_FOLLOW (OLD_SIDE == voters)
#else
#define ALL_FOLLOW (OLD_SIDE == voters && voters == FIRST_VOTERS)
#endif

#ifdef HALF_AFTER_A_RESTART
#define ENOUGH HALF(reached)
#else
#define ENOUGH (MOST(reached) || HALF(reached) && (OLD_SIDE & current) != 0)
#endif

#ifdef HALF_VOUCH_AFTER_A_RESTART
#define VOUCHES HALF(reached)
#else
#define VOUCHES ENOUGH
#endif

#ifdef MOVED_SWITCHES_COUNT
#define TOLD (reached + moved)
#else
#define TOLD reached
#endif

#ifdef DONE_WITHOUT_THE_SWITCHES
#define SHUTS_OUT true
#elif defined(HALF_WITH_NO_VOTER_LEFT)
#define SHUTS_OUT HALF(TOLD)
#else
#define SHUTS_OUT (MOST(TOLD) || HALF(TOLD) && (running & FIRST_VOTERS) != 0)
#endif

/* The command counts no switch if most of the voters that the best surviving log names are left, unless they are changing. */
#define KNOWN_VOTERS ((running & informed) != 0 -> LATER_VOTERS : FIRST_VOTERS)
#ifdef CHANGING_VOTERS_ARE_SETTLED
#define CHANGING false
#else
#define CHANGING ((running & informed) != 0 && voters == FIRST_VOTERS)
#endif
#define CANNOT_LEAD (MOST_OF(KNOWN_VOTERS, running) && !CHANGING)

active proctype cluster() {
end:
  do
  :: side = (side + 1) & 15
  :: reached = (reached + 1) % (SWITCHES + 1)
  :: d_step {
       running = running & ~side;
#ifndef CURRENT_IS_STORED
       current = current & ~side
#endif
     }
  :: running = running | side
  :: d_step { survivors == 0 && moved < SWITCHES; moved++ }
  :: d_step { LEADS && (MOST(reached) || ALL_FOLLOW || (OLD_SIDE & current) != 0); current = current | OLD_SIDE }
  :: d_step { informed = informed | AWAKE }
  :: d_step { LEADS && ENOUGH && MOST_OF(FIRST_VOTERS, informed) && MOST_OF(LATER_VOTERS, informed); voters = LATER_VOTERS }
  :: d_step { survivors != 0 && !emptied && unaware < SWITCHES; emptied = true; blank = 1 }
  :: d_step { LEADS && VOUCHES; unaware = unaware + blank; blank = 0 }
  :: d_step {
       /* Every replica that runs takes part in the resume, and the command names all the others. */
       survivors == 0 && running != 0 && reached + moved <= SWITCHES && (CANNOT_LEAD || SHUTS_OUT);
       survivors = running;
       unaware = SWITCHES - reached
     }
  :: d_step {
       LEADS && ENOUGH;
#ifdef DENY_HALF
       /* Not a flaw: the counterexample shows that half of the switches still serve with one voter down. */
       assert(MOST(reached) || OLD_SIDE == voters);
#endif
       assert(survivors == 0)
     }
  od
}
