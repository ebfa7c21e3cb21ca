/*
 * Raft among replicas that may restart with an old disk, as src/control/consensus does it.
 *
 * Checked: a term has one leader; no two commits disagree; a leader holds all that earlier terms committed.
 * Assumed: fewer than half of the replicas have lost data and not been trusted since.
 *
 * A replica that has been trusted leaves a memo of its term and log in its machine's memory. If the next boot finds
 * all of that on the disk, it is trusted at once. A power cut erases the memo.
 *
 * With MOVES, a replica may also leave its disk and memo on a machine that stays up, run elsewhere, and come back
 * to them. An entry that admits a replica without a current memo starts a new lineage for it, named by the entry's
 * index. Whoever holds that entry does not count a replica whose trust rests on an earlier lineage.
 *
 * A vote or an acknowledgement is written straight into its receiver's tally, and acted on in a later step. So
 * it can be counted long after its sender has restarted and forgotten it, as a message in flight can.
 * Pre-votes only rule elections out, and turns only delay them, so any replica may campaign at any time, in any
 * order. Membership is fixed here; see members.pml.
 * An old disk holds a prefix of the current log and any earlier term that fits it.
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

#ifdef MOVES
#define ENTRY(t, index) (((t) - 1) * ENTRIES + (index) - 1)
byte renews[TERMS * ENTRIES];  /* By ENTRY: the replicas for which it starts a lineage. */
byte lineage[N];               /* What each replica's memo names. */
byte with_memo[N];             /* A tally: the voters whose memo the candidate believes. */
byte mover = N, left_term, left_log, left_length, left_lineage;
#define TERM_AT(r, index) ((log[r] >> (2 * ((index) - 1))) & 3)
#define RENEWS(r, index, of) (length[r] >= index && HAS(renews[ENTRY(TERM_AT(r, index), index)], of))
#define LOGGED(r, of) (RENEWS(r, 4, of) -> 4 : (RENEWS(r, 3, of) -> 3 : (RENEWS(r, 2, of) -> 2 : RENEWS(r, 1, of))))
#define IF_MOVES(step) step
#else
#define IF_MOVES(step) skip
#endif

#if !defined(MOVES) || defined(ANY_LINEAGE_VOTES)
#define VOTE_IS_CURRENT(r, of) true
#else
#define VOTE_IS_CURRENT(r, of) (lineage[of] >= LOGGED(r, of))
#endif
#if !defined(MOVES) || defined(ANY_LINEAGE_ACKS)
#define IS_CURRENT(r, of) true
#else
#define IS_CURRENT(r, of) (lineage[of] >= LOGGED(r, of))
#endif

/* A candidate's tallies. */
byte up_throughout[N];  /* Voters whose incarnation is the one that it knew when it began. */
byte trusted_votes[N];
byte all_votes[N];

/* A leader's records, by PAIR(leader, follower). */
byte stored[N * N];
byte admitted_by[N * N];
byte founders[N];
byte awaited[N];  /* After a unanimous election, the voters that have yet to store its entry. */
byte opening[N];  /* That entry. */
byte commit[N];

/* Known only to the checker. */
byte lost, restarts, terms_won, chosen, chosen_length, chosen_term;

hidden byte i, holders;

inline stand_down(r) {
  role[r] = follower;
  up_throughout[r] = 0; trusted_votes[r] = 0; all_votes[r] = 0; founders[r] = 0; commit[r] = 0;
  awaited[r] = 0; opening[r] = 0; IF_MOVES(with_memo[r] = 0);
  for (i : 0 .. N - 1) { stored[PAIR(r, i)] = 0; admitted_by[PAIR(r, i)] = 0 }
}

inline append(l) {
  log[l] = log[l] | (term[l] << (2 * length[l]));
  length[l]++;
  stored[PAIR(l, l)] = length[l]
}

inline trust(r, l) {
  trusted = trusted | BIT(r); vouched = vouched | BIT(r); lost = lost & ~BIT(r);
  IF_MOVES(lineage[r] = LOGGED(l, r))
}

/* The sets of replicas, with r alone or empty, that a candidate takes to be trusted or to have a memo. */
#define BELIEVED(set, c, r) (VOTE_IS_CURRENT(c, r) -> (set) & BIT(r) : 0)

inline campaign(c) {
  d_step {
    term[c] < TERMS && role[c] != leader && length[c] < ENTRIES;
    stand_down(c);
    role[c] = candidate;
    term[c]++;
    voted = voted | BIT(c);
    up_throughout[c] = ALL;
    all_votes[c] = BIT(c);
    IF_MOVES(with_memo[c] = BELIEVED(trusted | vouched, c, c));
    trusted_votes[c] = BELIEVED(trusted, c, c)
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
      IF_MOVES(with_memo[c] = with_memo[c] | BELIEVED(trusted | vouched, c, v));
      trusted_votes[c] = trusted_votes[c] | BELIEVED(trusted, c, v);
      all_votes[c] = all_votes[c] | BELIEVED(trusted, c, v) | (up_throughout[c] & BIT(v))
    :: else
    fi
  }
}

#define WON_BY_MAJORITY(c) (HAS(trusted, c) && VOTE_IS_CURRENT(c, c) && MAJORITY(trusted_votes[c]))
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
    IF_MOVES(renews[ENTRY(term[c], length[c] + 1)] = (holders == 0 -> 0 : ALL & ~with_memo[c]));
    stand_down(c);
    role[c] = leader;
    founders[c] = holders & ~BIT(c);
    append(c);
    if
    :: holders != 0 -> awaited[c] = ALL & ~BIT(c); opening[c] = length[c]
    :: else
    fi
  }
}

#ifdef A_MAJORITY_FOUNDS
#define FOUNDED(l) MAJORITY(ALL & ~awaited[l])
#else
#define FOUNDED(l) (awaited[l] == 0)
#endif

inline commit_through(l, index) {
  commit[l] = index;
  if
  :: commit[l] <= chosen_length -> assert(PREFIX(log[l], commit[l]) == PREFIX(chosen, commit[l]))
  :: else ->
    assert(PREFIX(log[l], chosen_length) == chosen);
    chosen = PREFIX(log[l], commit[l]); chosen_length = commit[l]; chosen_term = term[l]
  fi
}

inline found(l) {
  d_step {
    role[l] == leader && opening[l] != 0 && FOUNDED(l);
    commit_through(l, opening[l]);
    opening[l] = 0;
    trust(l, l)
  }
}

#define TRUSTS(l, f) (HAS(trusted, f) && IS_CURRENT(l, f))

/* The leader hears of a new incarnation, and appends an entry for it. */
inline admit(f, l) {
  d_step {
    role[l] == leader && !TRUSTS(l, f) && !HAS(founders[l], f) && admitted_by[PAIR(l, f)] == 0 && length[l] < ENTRIES;
    IF_MOVES(renews[ENTRY(term[l], length[l] + 1)] = BIT(f));
    append(l);
    admitted_by[PAIR(l, f)] = length[l]
  }
}

/* Admissions are entries enough, except that a replica which moves back needs none. */
#ifdef MOVES
inline propose(l) { d_step { role[l] == leader && length[l] < ENTRIES && restarts == RESTARTS; append(l) } }
#else
inline propose(l) { false }
#endif

#ifdef ADMIT_BEFORE_COMMIT
#define ADMITTED(f, l) (admitted_by[PAIR(l, f)] != 0)
#else
#define ADMITTED(f, l) (admitted_by[PAIR(l, f)] != 0 && admitted_by[PAIR(l, f)] <= commit[l])
#endif
#ifdef COUNT_UNTRUSTED_ACKS
#define COUNTS(l, f) true
#else
#define COUNTS(l, f) TRUSTS(l, f)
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
    :: HAS(founders[l], f) && commit[l] > 0 || ADMITTED(f, l) -> trust(f, l)
    :: else
    fi;
    awaited[l] = awaited[l] & ~(founders[l] & BIT(f));
    stored[PAIR(l, f)] = (COUNTS(l, f) -> length[l] : 0)
  }
}

/* Every acknowledged index is in the leader's own term, and the leader itself holds them all. */
inline advance_commit(f, l) {
  d_step {
    role[l] == leader && opening[l] == 0 && stored[PAIR(l, f)] > commit[l];
    commit_through(l, stored[PAIR(l, f)])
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
#ifdef MOVES
    if
    :: d_step {
      mover == N && HAS(vouched, r);
      mover = r; left_term = term[r]; left_log = log[r]; left_length = length[r]; left_lineage = lineage[r];
      vouched = vouched & ~BIT(r)
    }
    :: d_step {
      mover == r && MAY_LOSE(r);
      term[r] = left_term; log[r] = left_log; length[r] = left_length; lineage[r] = left_lineage;
      mover = N; left_term = 0; left_log = 0; left_length = 0; left_lineage = 0;
      vouched = vouched | BIT(r); lost = lost | BIT(r)
    }
    :: skip
    fi;
#endif
    do
    :: MAY_LOSE(r) && length[r] > 0 -> length[r]--; log[r] = PREFIX(log[r], length[r]); lose(r, SEES_THE_LOG)
    :: MAY_LOSE(r) && term[r] > LAST_TERM(r) -> term[r]--; lose(r, SEES_THE_TERM)
    :: HAS(vouched, r) -> vouched = vouched & ~BIT(r)
    :: break
    od;
    trusted = (IS_VOUCHED(r) -> trusted | BIT(r) : trusted)
  }
}

#define BETWEEN(a, b) vote(a, b) :: admit(a, b) :: replicate(a, b) :: advance_commit(a, b)
#define STEPS(r, a, b) campaign(r) :: take_office(r) :: found(r) :: propose(r) :: restart(r)  :: BETWEEN(a, r) :: BETWEEN(b, r)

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
  :: voted == 3 && term[0] + term[1] == 0 -> restarts = RESTARTS + 1
  :: assert(!(restarts > RESTARTS && chosen_length > 0 && term[2] == 0))
#endif
#ifdef DENY_RECOVERY
  /* Not a flaw: the counterexample shows that a cluster with nobody trusted gets back to a commit. */
  :: (trusted | vouched) == 0 && chosen_length == 0 && terms_won == 0 -> restarts = RESTARTS + 1
  :: assert(!(restarts > RESTARTS && trusted == ALL && chosen_length > 0))
#endif
  od
}
