/*
 * Changes of membership among replicas that may go back to any disk that they ever had, as src/control/consensus does it.
 *
 * Checked: no earlier log, committed or abandoned, can win a unanimous election once a later entry has committed.
 * Its voters refuse it if they have stored anything newer, so winning must take the loss of more disks than a
 * minority of the current voters. Each run picks one earlier log to follow. Nothing outside the logs helps.
 *
 * Terms and trust are left to restart.pml: there is one leader, which holds all that has committed. A replica
 * that stores its last entry has the whole log. Any replica may stop storing for any time, as a dead one does.
 * A learner appears only as it catches up, in the step that makes it a voter.
 *
 * With SWAPS, one change may also put a spare in a voter's place, as the leader does for one that stays silent.
 *
 * With REVOCATIONS, a removed replica's key may be revoked. It then stores nothing more. The revocation is one more
 * thing on the others' disks, so a replica that goes back accepts that key again.
 *
 * Each macro tested with #ifdef removes one safeguard; see spec/check.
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

typedef Membership { byte voters, former, unaware, unaware_among, fewest }
Membership last, committed;  /* As of the last entry, and of the last committed one. */
byte holders;                /* Who has stored the last entry. */
bool pending;                /* It has not committed. */
byte changes, ever_voted, revoked;

/* Known only to the checker: the voters that the earlier log needs, and the replicas that would refuse it. */
byte earlier, refusers;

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
#elif defined(FORGET_THE_REVOKED)
#define AWARE (holders & ~(last.former & ~last.voters) | revoked)
#elif defined(THE_REMOVED_NEED_ONLY_THE_CHANGE)
#define AWARE holders
#else
#define AWARE (holders & ~(last.former & ~last.voters))
#endif
#ifdef MORE_THAN_DOUBLE
#define HAS_ROOM (SIZE(last.voters) <= 2 * last.fewest)
#else
#define HAS_ROOM (SIZE(last.voters) < 2 * last.fewest)
#endif
#ifdef A_FEW_MAY_RESUME
#define MAY_WIN true
#elif defined(COUNT_A_VOTER_BEING_ADDED)
#define MAY_WIN (SIZE(ELECTORATE) >= last.fewest)
#else
#define MAY_WIN (SIZE((last.former != 0 -> last.former : last.voters)) >= last.fewest)
#endif
#ifdef COUNT_THE_REMOVED_AS_DECIDING
#define DECIDERS SIZE(last.former)
#else
#define DECIDERS SIZE(last.former & last.voters)
#endif
#define MAY_PICK(picked) (!(picked) || earlier == 0 && MAY_WIN)

inline copy(to, from) {
  to.voters = from.voters; to.former = from.former; to.unaware = from.unaware; to.unaware_among = from.unaware_among;
  to.fewest = from.fewest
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
  refusers = refusers | (earlier & BIT(replica))
}

inline store(replica) {
  d_step {
    replica < N && HAS(last.voters | last.former | committed.voters | committed.former | committed.unaware, replica) &&
      !HAS(holders | revoked, replica);
    take_log(replica)
  }
}

inline commit() {
  d_step {
    pending && HAS_MAJORITY;
    pending = false;
    copy(committed, last);
#ifdef THE_REVOKED_NEVER_RUN
    assert(earlier == 0 || (earlier & revoked) != 0 || SIZE(refusers) > MINORITY(last.voters));
#else
    assert(earlier == 0 || SIZE(refusers) > MINORITY(last.voters));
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
    replica < N && !HAS(revoked, replica) && MAY_PICK(picked) && !pending && last.former == 0 && changes < CHANGES && BIT(replica) <= ever_voted + 1 &&
      (HAS(last.voters, replica) -> SIZE(last.voters) > FEWEST : MAY_GROW && HAS_ROOM);
    changes++;
    if
    :: !HAS(last.voters, replica) -> take_log(replica)
    :: else
    fi;
    append(picked);
    last.former = last.voters;
    last.voters = last.voters ^ BIT(replica);
#ifndef FORGET_THE_FEWEST
    last.fewest = (SIZE(last.voters) >= 3 -> MIN(last.fewest, SIZE(last.voters)) : last.fewest);
#else
    last.fewest = (SIZE(last.voters) >= 3 -> SIZE(last.voters) : last.fewest);
#endif
    ever_voted = ever_voted | BIT(replica)
  }
}

/* It waits for no unaware replica, as the number of voters stays the same. The spare may have voted before. */
inline swap(silent, spare, picked) {
  d_step {
    spare < N && HAS(last.voters, silent) && !HAS(last.voters | revoked, spare) && SIZE(last.voters) >= 3 &&
      MAY_PICK(picked) && !pending && last.former == 0 && changes < CHANGES && BIT(spare) <= ever_voted + 1;
    changes++;
    take_log(spare);
    append(picked);
    last.former = last.voters;
    last.voters = last.voters ^ BIT(silent) ^ BIT(spare);
    ever_voted = ever_voted | BIT(spare)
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
    :: (last.former & ~AWARE) != 0 && (last.unaware_among == 0 || DECIDERS < last.unaware_among) ->
      last.unaware_among = DECIDERS
    :: else
    fi;
    last.unaware = (last.unaware | last.former) & ~AWARE;
    append(picked);
    last.former = 0
  }
}

/* A new leader lacks the last entry, and opens its term in its place. */
inline abandon(picked) { d_step { MAY_PICK(picked) && pending; append(picked); copy(last, committed) } }

#ifdef REVOCATIONS
#define MAY_REVOKE(replica) (revoked == 0 && !pending && HAS(last.unaware & ~last.voters & ~last.former, replica))
#else
#define MAY_REVOKE(replica) false
#endif
inline revoke(replica) { d_step { MAY_REVOKE(replica); revoked = BIT(replica) } }

#define SWAP(silent, spare) swap(silent, spare, false) :: swap(silent, spare, true)
#define SWAPS_OF(r) SWAP(r, 0) :: SWAP(r, 1) :: SWAP(r, 2) :: SWAP(r, 3) :: SWAP(r, 4) :: SWAP(r, 5) :: SWAP(r, 6)
#ifdef SWAPS
#define STEPS(r) store(r) :: revoke(r) :: change(r, false) :: change(r, true) :: SWAPS_OF(r)
#else
#define STEPS(r) store(r) :: revoke(r) :: change(r, false) :: change(r, true)
#endif

active proctype cluster() {
  d_step { last.voters = BIT(FOUNDERS) - 1; last.fewest = FOUNDERS; copy(committed, last); ever_voted = last.voters };
end:
  do
  :: commit()
  :: settle(false) :: settle(true)
  :: abandon(false) :: abandon(true)
  :: STEPS(0) :: STEPS(1) :: STEPS(2) :: STEPS(3) :: STEPS(4) :: STEPS(5) :: STEPS(6)
  od
}
