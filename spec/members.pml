/*
 * Changes of membership among replicas that may go back to any disk that they ever had, as src/consensus does it.
 *
 * Checked: no earlier log, committed or abandoned, can win a unanimous election once a later entry has committed.
 * A voter refuses it if it has stored anything newer, so more of its voters must have done that than may lose disks.
 * Assumed: those are a minority of the current voters, and fewer than the fewest voters that the cluster has had.
 *
 * Terms and trust are left to restart.pml: there is one leader, which holds all that has committed. A replica
 * that stores its last entry has the whole log. Any replica may stop storing for any time, as a dead one does.
 * Learners are left out, so any replica may be made a voter at once.
 *
 * Each macro tested with #ifdef removes one safeguard; see spec/check.
 */
#ifndef N
#define N 6
#endif
#ifndef FOUNDERS
#define FOUNDERS 3
#endif
#ifndef CHANGES
#define CHANGES 4
#endif

#define BIT(r) (1 << (r))
#define HAS(set, r) (((set) >> (r)) & 1)
#define SIZE(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4) + HAS(s, 5) + HAS(s, 6))
#define MOST_OF(group, set) (2 * SIZE((group) & (set)) > SIZE(group))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MINORITY(group) ((SIZE(group) - 1) / 2)

typedef Membership { byte voters, former, unaware, unaware_among }
Membership last, committed;  /* As of the last entry, and of the last committed one. */
byte holders;                /* Who has stored the last entry. */
bool pending;                /* It has not committed. */
byte changes, ever_voted;

/* Known only to the checker. By the voters that an earlier log needs: those of them that have nothing newer. */
byte behind[128];
byte fewest = FOUNDERS;

hidden byte group;

#ifdef ELECT_WITHOUT_THE_FORMER
#define ELECTORATE last.voters
#else
#define ELECTORATE (last.voters | last.former)
#endif
#ifdef COMMIT_WITHOUT_THE_FORMER
#define HAS_MAJORITY MOST_OF(last.voters, holders)
#else
#define HAS_MAJORITY (MOST_OF(last.voters, holders) && (last.former == 0 || MOST_OF(last.former, holders)))
#endif
#ifdef GROW_PAST_THE_UNAWARE
#define MAY_GROW true
#else
#define MAY_GROW (last.unaware == 0 || SIZE(last.voters) / 2 <= last.unaware_among / 2)
#endif
#ifdef FORGET_THE_REMOVED
#define AWARE (holders | ~last.voters)
#else
#define AWARE holders
#endif

inline copy(to, from) {
  to.voters = from.voters; to.former = from.former; to.unaware = from.unaware; to.unaware_among = from.unaware_among
}

/* The log so far becomes an earlier one, which any disk may go back to. */
inline append() { behind[ELECTORATE] = ELECTORATE; holders = 0; pending = true }

inline store(replica) {
  d_step {
    replica < N && HAS(last.voters | last.former | committed.voters | committed.former | committed.unaware, replica) &&
      !HAS(holders, replica);
    holders = holders | BIT(replica);
    for (group : 1 .. BIT(N) - 1) { behind[group] = behind[group] & ~BIT(replica) };
    skip
  }
}

inline commit() {
  d_step {
    pending && HAS_MAJORITY;
    pending = false;
    copy(committed, last);
    fewest = MIN(fewest, SIZE(last.voters));
    for (group : 1 .. BIT(N) - 1) {
      assert(behind[group] == 0 || SIZE(group & ~behind[group]) > MIN(MINORITY(last.voters), fewest - 1))
    };
#ifdef DENY_GROWTH
    /* Not a flaw: the counterexample shows that a cluster can replace a founder and still grow to five. */
    assert(SIZE(last.voters) < 5 || HAS(last.voters, 0));
#endif
    skip
  }
}

/* Replicas that have never voted are alike, so only the first of them is tried. */
inline change(replica) {
  d_step {
    replica < N && !pending && last.former == 0 && changes < CHANGES && BIT(replica) <= ever_voted + 1 &&
      (HAS(last.voters, replica) -> SIZE(last.voters) > 1 : MAY_GROW);
    changes++;
    append();
    last.former = last.voters;
    last.voters = last.voters ^ BIT(replica);
    ever_voted = ever_voted | BIT(replica)
  }
}

/* With nothing to settle, this is any other entry, such as a schedule. */
inline settle() {
  d_step {
    !pending;
    if
    :: (last.unaware & ~AWARE) == 0 -> last.unaware_among = 0
    :: else
    fi;
    if
    :: (last.former & ~AWARE) != 0 && (last.unaware_among == 0 || SIZE(last.former) < last.unaware_among) ->
      last.unaware_among = SIZE(last.former)
    :: else
    fi;
    last.unaware = (last.unaware | last.former) & ~AWARE;
    append();
    last.former = 0
  }
}

/* A new leader lacks the last entry, and opens its term in its place. */
inline abandon() { d_step { pending; append(); copy(last, committed) } }

#define STEPS(replica) store(replica) :: change(replica)

active proctype cluster() {
  d_step { last.voters = BIT(FOUNDERS) - 1; copy(committed, last); ever_voted = last.voters };
end:
  do
  :: commit()
  :: settle()
  :: abandon()
  :: STEPS(0) :: STEPS(1) :: STEPS(2) :: STEPS(3) :: STEPS(4) :: STEPS(5) :: STEPS(6)
  od
}
