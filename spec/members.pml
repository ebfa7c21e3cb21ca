/*
 * Changes of membership among replicas that may go back to any disk that they ever had, as src/consensus does it.
 *
 * Checked: no earlier log, committed or abandoned, can win a unanimous election once a later entry has committed.
 * Its voters refuse it if they have stored anything newer, and only so many outsiders may hold out. So winning must
 * take the loss of more disks than a minority of the current voters. Each run picks one earlier log to follow.
 * Assumed: the current voters are in service in the cluster file. Others in service could only hold out too.
 *
 * Terms and trust are left to restart.pml: there is one leader, which holds all that has committed. A replica
 * that stores its last entry has the whole log. Any replica may stop storing for any time, as a dead one does.
 * A learner appears only as it catches up, in the step that makes it a voter.
 *
 * With UPGRADE, the first changes are made as 0.1.0 made them: in one entry, with no note of the unaware. The check
 * begins once every voter has caught up under the new version.
 *
 * With OLD_FILES, the cluster files go back too, so nobody asks the outsiders. The lost disks must then also be fewer
 * than the fewest voters that the cluster has had.
 *
 * Each other macro tested with #ifdef removes one safeguard; see spec/check.
 */
#ifndef N
#define N 6
#endif
#ifndef FOUNDERS
#define FOUNDERS 3
#endif
#ifndef FEWEST
#define FEWEST 1  /* No removal leaves fewer voters. */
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

#ifdef UPGRADE
bool version_one = true;
#else
bool version_one = false;
#endif

/* Known only to the checker: the voters that the earlier log needs, and the replicas that would refuse it. */
byte earlier, refusers;
byte fewest = FOUNDERS;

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
#if defined(IGNORE_OUTSIDERS)
#define MOST_HOLDOUTS N
#elif defined(ONE_MORE_MAY_HOLD_OUT)
#define MOST_HOLDOUTS (MIN((SIZE(earlier) + 1) / 2, SIZE(earlier) - 1) + 1)
#else
#define MOST_HOLDOUTS MIN((SIZE(earlier) + 1) / 2, SIZE(earlier) - 1)
#endif
#define MAY_PICK(picked) (!(picked) || earlier == 0)
#define PROVEN_VOTERS (last.former != 0 -> last.former : last.voters)

inline copy(to, from) {
  to.voters = from.voters; to.former = from.former; to.unaware = from.unaware; to.unaware_among = from.unaware_among
}

/* If the step has picked it, the log so far becomes the earlier one, which any disk may go back to. */
inline append(picked) {
  if
  :: picked -> earlier = ELECTORATE
  :: else
  fi;
  holders = 0;
  pending = true
}

inline take_log(replica) {
  holders = holders | BIT(replica);
  if
  :: earlier != 0 && (HAS(earlier, replica) || (PROVEN_VOTERS & ~earlier) != 0) -> refusers = refusers | BIT(replica)
  :: else -> refusers = refusers & ~BIT(replica)
  fi
}

inline store(replica) {
  d_step {
    replica < N && HAS(last.voters | last.former | committed.voters | committed.former | committed.unaware, replica) &&
      !HAS(holders, replica);
    take_log(replica)
  }
}

inline commit() {
  d_step {
    pending && HAS_MAJORITY;
    pending = false;
    copy(committed, last);
#ifdef OLD_FILES
    fewest = MIN(fewest, SIZE(last.voters));
    assert(earlier == 0 || SIZE(earlier & refusers) > MIN(MINORITY(last.voters), fewest - 1));
#else
    /* Each of its own voters that would refuse must be lost, and so must the outsiders that are too many. */
    assert(earlier == 0 || version_one || SIZE(earlier & refusers) > MINORITY(last.voters) ||
           SIZE((earlier | last.voters) & refusers) > MINORITY(last.voters) + MOST_HOLDOUTS);
#endif
#ifdef DENY_GROWTH
    /* Not a flaw: the counterexample shows that a cluster can replace a founder and still grow to five. */
    assert(SIZE(last.voters) < 5 || HAS(last.voters, 0));
#endif
    skip
  }
}

/* Replicas that have never voted are alike, so only the first of them is tried. */
inline change(replica, picked) {
  d_step {
    replica < N && MAY_PICK(picked) && !pending && last.former == 0 && changes < CHANGES && BIT(replica) <= ever_voted + 1 &&
      (HAS(last.voters, replica) -> SIZE(last.voters) > FEWEST : MAY_GROW);
    changes++;
    if
    :: !HAS(last.voters, replica) -> take_log(replica)
    :: else
    fi;
    append(picked);
    last.former = (version_one -> 0 : last.voters);
    last.voters = last.voters ^ BIT(replica);
    ever_voted = ever_voted | BIT(replica)
  }
}

/* With nothing to settle, this is any other entry, such as a schedule. */
inline settle(picked) {
  d_step {
    MAY_PICK(picked) && !pending;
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
    append(picked);
    last.former = 0
  }
}

/* A new leader lacks the last entry, and opens its term in its place. */
inline abandon(picked) { d_step { MAY_PICK(picked) && pending; append(picked); copy(last, committed) } }

inline upgrade() { d_step { version_one && !pending && (last.voters & ~holders) == 0; version_one = false } }

#define STEPS(replica) store(replica) :: change(replica, false) :: change(replica, true)

active proctype cluster() {
  d_step { last.voters = BIT(FOUNDERS) - 1; copy(committed, last); ever_voted = last.voters };
end:
  do
  :: commit()
  :: settle(false) :: settle(true)
  :: abandon(false) :: abandon(true)
  :: upgrade()
  :: STEPS(0) :: STEPS(1) :: STEPS(2) :: STEPS(3) :: STEPS(4) :: STEPS(5) :: STEPS(6)
  od
}
