/*
 * Raft among replicas that may restart with an old disk, as src/consensus does it.
 *
 * Checked: a term has one leader; no two commits disagree; a leader holds all that earlier terms committed.
 * Assumed: fewer than half of the replicas have lost data and not been trusted since.
 *
 * A replica that has been trusted leaves a memo of its term and log in its machine's memory. If the next boot finds
 * all of that on the disk, it is vouched for, and may trust itself at any time. A power cut erases the memo.
 *
 * A vote or an acknowledgement is written straight into its receiver's tally, and acted on in a later step. So
 * it can be counted long after its sender has restarted and forgotten it, as a message in flight can.
 * Pre-votes only rule elections out, so any replica may campaign at any time. Membership is fixed here; see
 * members.pml. An old disk holds a prefix of the current log and any earlier term that fits it.
 *
 * Each macro tested with #ifdef removes one safeguard; see spec/check.
 */
#define N 3
#define ALL 7
#ifndef TERMS
#define TERMS 2
#endif
#ifndef ENTRIES
#define ENTRIES 3
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif

#define BIT(r) (1 << (r))
#define HAS(set, r) (((set) >> (r)) & 1)
#define MAJORITY(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) >= 2)

/* A log is the terms of its entries, two bits each, the first lowest. Index and term identify an entry. */
#define PREFIX(entries, n) ((entries) & ((1 << (2 * (n))) - 1))
#define LAST_TERM(r) (length[r] == 0 -> 0 : log[r] >> (2 * (length[r] - 1)))
#define UP_TO_DATE(c, v) (LAST_TERM(c) * 8 + length[c] >= LAST_TERM(v) * 8 + length[v])
#define PAIR(a, b) ((a) * N + (b))

mtype = { follower, candidate, leader };
mtype role[N] = follower;
byte term[N], log[N], length[N];
byte voted;          /* The replicas that can cast no further vote in their term. */
byte trusted = ALL;  /* The model starts after the first boot. Restarting all three repeats that. */

byte vouched = ALL;  /* The replicas whose memo describes their disk. */
#ifdef WITNESSES
byte witnessed;      /* How long a committed log the switches have on their disks. */
#endif

/* A candidate's tallies. */
byte up_throughout[N];  /* Voters whose incarnation is the one that it knew when it began. */
byte trusted_votes[N];
byte all_votes[N];

/* A leader's records, by PAIR(leader, follower). */
byte stored[N * N];
byte admitted_by[N * N];
byte founders[N];
byte commit[N];

/* Known only to the checker. */
byte lost, restarts, terms_won, chosen, chosen_length, chosen_term;

hidden byte i, holders;

inline stand_down(r) {
  role[r] = follower;
  up_throughout[r] = 0; trusted_votes[r] = 0; all_votes[r] = 0; founders[r] = 0; commit[r] = 0;
  for (i : 0 .. N - 1) { stored[PAIR(r, i)] = 0; admitted_by[PAIR(r, i)] = 0 }
}

inline append(l) {
  log[l] = log[l] | (term[l] << (2 * length[l]));
  length[l]++;
  stored[PAIR(l, l)] = length[l]
}

inline trust(r) { trusted = trusted | BIT(r); vouched = vouched | BIT(r); lost = lost & ~BIT(r) }

inline campaign(c) {
  d_step {
    term[c] < TERMS && role[c] != leader && length[c] < ENTRIES;
    stand_down(c);
    role[c] = candidate;
    term[c]++;
    voted = voted | BIT(c);
    up_throughout[c] = ALL;
    all_votes[c] = BIT(c);
    trusted_votes[c] = trusted & BIT(c)
  }
}

inline vote(v, c) {
  d_step {
    role[c] == candidate && (term[v] < term[c] || term[v] == term[c] && !HAS(voted, v));
    stand_down(v);
    term[v] = term[c];
    voted = voted & ~BIT(v);
    if
    :: UP_TO_DATE(c, v) ->
      voted = voted | BIT(v);
      trusted_votes[c] = trusted_votes[c] | (trusted & BIT(v));
      all_votes[c] = all_votes[c] | ((trusted | up_throughout[c]) & BIT(v))
    :: else
    fi
  }
}

#define WON_BY_MAJORITY(c) (HAS(trusted, c) && MAJORITY(trusted_votes[c]))
#ifdef MAJORITY_FOR_UNANIMITY
#define WON_UNANIMOUSLY(c) MAJORITY(all_votes[c])
#else
#define WON_UNANIMOUSLY(c) (all_votes[c] == ALL)
#endif

inline take_office(c) {
  d_step {
    role[c] == candidate && (WON_BY_MAJORITY(c) || WON_UNANIMOUSLY(c));
    assert(!HAS(terms_won, term[c]));
    assert(term[c] < chosen_term || PREFIX(log[c], chosen_length) == chosen);
    terms_won = terms_won | BIT(term[c]);
    holders = (WON_BY_MAJORITY(c) -> 0 : all_votes[c] & up_throughout[c]);
    stand_down(c);
    role[c] = leader;
    founders[c] = holders & ~BIT(c);
    trust(c);
    append(c)
  }
}

/* The leader hears of a new incarnation, and appends an entry for it. */
inline admit(f, l) {
  d_step {
    role[l] == leader && !HAS(trusted | founders[l], f) && admitted_by[PAIR(l, f)] == 0 && length[l] < ENTRIES;
    append(l);
    admitted_by[PAIR(l, f)] = length[l]
  }
}

#ifdef ADMIT_BEFORE_COMMIT
#define ADMITTED(f, l) (admitted_by[PAIR(l, f)] != 0)
#else
#define ADMITTED(f, l) (admitted_by[PAIR(l, f)] != 0 && admitted_by[PAIR(l, f)] <= commit[l])
#endif
#ifdef COUNT_UNTRUSTED_ACKS
#define COUNTS(f) true
#else
#define COUNTS(f) HAS(trusted, f)
#endif

inline replicate(f, l) {
  d_step {
    role[l] == leader && term[f] <= term[l];
    stand_down(f);
    term[f] = term[l];
    voted = voted | BIT(f);
    if
    :: PREFIX(log[f], length[l]) != log[l] -> log[f] = log[l]; length[f] = length[l]
    :: else
    fi;
    if
    :: HAS(founders[l], f) || ADMITTED(f, l) -> trust(f)
    :: else
    fi;
    stored[PAIR(l, f)] = (COUNTS(f) -> length[l] : 0)
  }
}

/* Every acknowledged index is in the leader's own term, and the leader itself holds them all. */
inline advance_commit(f, l) {
  d_step {
    role[l] == leader && stored[PAIR(l, f)] > commit[l];
    commit[l] = stored[PAIR(l, f)];
    if
    :: commit[l] <= chosen_length -> assert(PREFIX(log[l], commit[l]) == PREFIX(chosen, commit[l]))
    :: else ->
      assert(PREFIX(log[l], chosen_length) == chosen);
      chosen = PREFIX(log[l], commit[l]); chosen_length = commit[l]; chosen_term = term[l]
    fi
  }
}

/* What others hold about r's incarnation no longer applies to it. Its votes and acknowledgements stand. */
inline change_incarnation(r) {
  for (i : 0 .. N - 1) {
#ifndef ANY_INCARNATION_VOTES
    up_throughout[i] = up_throughout[i] & ~BIT(r);
#endif
#ifndef ANY_INCARNATION_IS_ADMITTED
    admitted_by[PAIR(i, r)] = 0;
#endif
    founders[i] = founders[i] & ~BIT(r)
  };
  skip
}

#ifdef MOST_DISKS_LOST
#define MAY_LOSE(r) true
#else
#define MAY_LOSE(r) (!MAJORITY(lost | BIT(r)))
#endif

#ifdef MEMO_WITHOUT_THE_LOG
#define SEES_THE_LOG false
#else
#define SEES_THE_LOG true
#endif
#ifdef MEMO_WITHOUT_THE_TERM
#define SEES_THE_TERM false
#else
#define SEES_THE_TERM true
#endif

inline lose(r, noticed) {
  lost = lost | BIT(r);
  vouched = (noticed -> vouched & ~BIT(r) : vouched)
}

#ifdef WITNESSES
/* A design that was not taken: after a power cut, the switches vouch for a log that has all that they know of. */
#define IS_VOUCHED(r) (HAS(vouched, r) || length[r] >= witnessed && term[r] >= chosen_term)
#else
#define IS_VOUCHED(r) HAS(vouched, r)
#endif

inline trust_itself(r) { d_step { !HAS(trusted, r) && IS_VOUCHED(r); trusted = trusted | BIT(r) } }

inline restart(r) {
  atomic {
    d_step {
      restarts < RESTARTS;
      restarts++;
      stand_down(r);
      change_incarnation(r);
#ifndef TRUST_THE_DISK
      trusted = trusted & ~BIT(r);
#endif
#ifdef MEMO_OF_AN_UNTRUSTED_BOOT
      vouched = vouched | BIT(r);
#endif
      voted = voted | BIT(r)
    };
    do
    :: MAY_LOSE(r) && length[r] > 0 -> length[r]--; log[r] = PREFIX(log[r], length[r]); lose(r, SEES_THE_LOG)
    :: MAY_LOSE(r) && term[r] > LAST_TERM(r) -> term[r]--; lose(r, SEES_THE_TERM)
    :: HAS(vouched, r) -> vouched = vouched & ~BIT(r)
    :: break
    od
  }
}

#define BETWEEN(a, b) vote(a, b) :: admit(a, b) :: replicate(a, b) :: advance_commit(a, b)
#define STEPS(r, a, b) campaign(r) :: take_office(r) :: restart(r) :: trust_itself(r) :: BETWEEN(a, r) :: BETWEEN(b, r)

active proctype cluster() {
end:
  do
  :: STEPS(0, 1, 2)
  :: STEPS(1, 0, 2)
  :: STEPS(2, 0, 1)
#ifdef WITNESSES
  :: witnessed = chosen_length
#endif
#ifdef DENY_MAJORITY
  /* Not a flaw: the counterexample shows that two of three resume after a restart, with no word from the third. */
  :: trusted == BIT(2) && terms_won == 0 -> restarts = RESTARTS + 1
  :: assert(!(restarts > RESTARTS && chosen_length > 0 && term[2] == 0))
#endif
#ifdef DENY_RECOVERY
  /* Not a flaw: the counterexample shows that a cluster with nobody trusted gets back to a commit. */
  :: (trusted | vouched) == 0 && chosen_length == 0 && terms_won == 0 -> restarts = RESTARTS + 1
  :: assert(!(restarts > RESTARTS && trusted == ALL && chosen_length > 0))
#endif
  od
}
