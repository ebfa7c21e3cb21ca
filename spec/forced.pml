/*
 * Forced resumes, on any side of any partition, as src/control/consensus and controller/cluster/switch_quorum do them.
 *
 * Each forced resume starts a branch of the history. Checked: a branch keeps the writes that it acknowledged; the
 * branch that it left never overwrites them; and once it has acknowledged one, no write that starts later is
 * acknowledged by a branch that was forced before it, or by one that was acknowledging before it.
 *
 * With WRONG_CLOCK the second resume is dated before the first. With FORCED_TWICE the first stands for two in a row.
 * A switch leaves a forced generation only for a resume that has heard of it. With UNLISTED the resumes do not say what they
 * heard of, as those of 0.7.0 and earlier do not. Then either of the two is tolerated, but not both.
 *
 * The replicas that were given up keep running, with their disks and their old membership. Their restarts and old disks are
 * left to restart.pml, so an election is one step here, and so is a commit. A write's round to the switches is not.
 *
 * With EMPTIED one replica loses its disk. It takes any token, but passes on no generation, and gives one up for an earlier one
 * that comes with a log. Its votes in ordinary elections are left to restart.pml.
 *
 * With FIRST below SWITCHES, the cluster began with that many switches and grows. Nothing orders the copying of files, and a
 * forced log may be from before the growth. So each write's leader goes by any number of switches from FIRST up, and any switch
 * may be restarted with that number, larger or smaller than its last. An added switch is blank, and counts only once a leader
 * has vouched for it. For that, more than half of the switches before it must accept the leader, so the quorum grows by one
 * switch at a time. A switch keeps the largest number with which it has answered, and counts for no smaller one.
 *
 * Each macro tested with #ifdef removes one safeguard; see spec/check.
 */
#define N 3
#ifndef SWITCHES
#define SWITCHES 2
#endif
#ifndef FIRST
#define FIRST SWITCHES
#endif
#ifndef ELECTIONS
#define ELECTIONS 1
#endif
#define FORCES 2
#ifndef WRITES
#define WRITES 3
#endif

#define BIT(r) (1 << (r))
#define HAS(set, r) (((set) >> (r)) & 1)
#define SIZE(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2))
#define MOST_OF(group, set) (2 * SIZE((group) & (set)) > SIZE(group))

/* A token is a count of forced resumes, who started the last, and a term. */
#define GENERATION(token) ((token) >> 3)
#define RESUMES(token) ((token) >> 5)
#ifdef NO_GENERATION
#define FORCED(token, c) ((token) + 1)
#elif defined(NO_STARTER)
#define FORCED(token, c) ((RESUMES(token) + 1) << 5 | ((token) & 7) + 1)
#elif defined(FORCED_TWICE)
#define FORCED(token, c) ((RESUMES(token) + 1 + (forces == 1)) << 5 | (c) << 3 | ((token) & 7) + 1)
#else
#define FORCED(token, c) ((RESUMES(token) + 1) << 5 | (c) << 3 | ((token) & 7) + 1)
#endif

/* Two resumes that knew nothing of each other. */
#define RIVALS(one, other) (RESUMES(one) == RESUMES(other) && GENERATION(one) != GENERATION(other))
#ifdef WRONG_CLOCK
#define CLOCK (FORCES + 1 - forces)
#else
#define CLOCK forces
#endif

byte token[N] = 1, leaders = 1;
byte last[N] = 1, writes[N], members[N] = 7;  /* A log: the term of its last entry, and what it holds. */
byte fence[SWITCHES], kept;                   /* Tokens, and the generation on the disk of switch 0, which restarts. */
byte date[N], fence_date[SWITCHES], kept_date; /* Of the last forced resume. */
byte heard_of[N], obeyed[SWITCHES], kept_obeyed; /* The branches that a log's resumes heard of, and that of a switch. */
byte writer = N, accepted;                    /* The leader with a write under way, and who has answered its round. */
byte size = FIRST, largest[SWITCHES] = FIRST; /* How many switches that leader goes by, and the most that a switch has. */
byte vouched = BIT(FIRST) - 1;

/* Known only to the checker. */
byte branch[N], acknowledged[FORCES + 1], active_branches, retired, elections, forces, written;
bool too_late, emptied;

hidden byte i;

inline adopt(r, heard) {
  token[r] = heard;
  leaders = leaders & ~BIT(r);
  if
  :: writer == r -> writer = N; accepted = 0; size = FIRST; too_late = false
  :: else
  fi
}

/* As kinship() has it. */
#ifdef ANY_GENERATION_IS_HEARD
#define PREVAILS(r, other) false
#else
#define PREVAILS(r, other) (date[r] > date[other] && GENERATION(last[r]) < GENERATION(last[other]))
#endif
#ifdef DATE_ALONE_OVERWRITES
#define GIVES_WAY(r, other) PREVAILS(other, r)
#else
#define GIVES_WAY(r, other) (PREVAILS(other, r) && RIVALS(last[r], last[other]))
#endif

#define EMPTY(r) (last[r] == 0)
#define CARRIES(e, r) (EMPTY(e) && !EMPTY(r) && GENERATION(token[e]) > GENERATION(token[r]))
#ifdef THE_EMPTY_ARE_HEARD
#define IGNORES(r, from) PREVAILS(r, from)
#else
#define IGNORES(r, from) (PREVAILS(r, from) || CARRIES(from, r))
#endif

inline lose_disk(r) {
  d_step {
    !emptied;
    emptied = true;
    adopt(r, 0);
    last[r] = 0; writes[r] = 0; members[r] = 7; branch[r] = 0; date[r] = 0; heard_of[r] = 0
  }
}

inline give_up(e, from) { d_step { CARRIES(e, from); adopt(e, token[from]); branch[e] = branch[from] } }

/* Any message will do, a request for a vote included. An empty replica's branch is that of its token. */
inline hear(r, from) {
  d_step {
    token[from] > token[r] && !IGNORES(r, from);
    assert(!CARRIES(from, r) || branch[from] == 0 || branch[from] >= branch[r]);
    branch[r] = (EMPTY(r) -> branch[from] : branch[r]);
#ifndef WRONG_CLOCK
    assert(EMPTY(r) || EMPTY(from) || branch[from] == 0 || branch[from] >= branch[r] || GENERATION(token[from]) != GENERATION(last[from]));
#endif
    adopt(r, token[from])
  }
}

#define BACKS(v, c, set) (!HAS(set, v) || token[v] <= token[c] && (last[v] < last[c] || last[v] == last[c] && writes[v] <= writes[c]))
#define BACKED(c, set) (HAS(set, c) && ((set) & ~members[c]) == 0 && BACKS(0, c, set) && BACKS(1, c, set) && BACKS(2, c, set))
#ifdef ADOPT_FROM_A_VOTE
#define MAY_STAND(c) true
#else
#define MAY_STAND(c) (GENERATION(token[c]) == GENERATION(last[c]))
#endif

inline take_office(c, set, won) {
  last[c] = won;
  for (i : 0 .. N - 1) {
    if
    :: HAS(set, i) -> adopt(i, last[c]); branch[i] = (EMPTY(i) -> branch[c] : branch[i])
    :: else
    fi
  };
  leaders = leaders | BIT(c)
}

inline elect(c, set) {
  d_step {
    elections < ELECTIONS && MAY_STAND(c) && BACKED(c, set) && MOST_OF(members[c], set);
    elections++;
    take_office(c, set, token[c] + 1)
  }
}

/* Random bits tell a replica from what it was before it lost its disk. */
#define STARTER(c) (emptied && c == 1 -> 3 : c)

inline force(c, set, switch_answers) {
  d_step {
    forces < FORCES && !HAS(leaders, c) && BACKED(c, set);
    forces++;
    branch[c] = forces;
    members[c] = set;
#ifndef UNLISTED
    heard_of[c] = heard_of[c] | BIT(forces) | (switch_answers -> BIT(obeyed[0]) & ~1 : 0);
#endif
    date[c] = (2 * CLOCK > date[c] -> 2 * CLOCK : date[c] + 1);
    take_office(c, set, FORCED(token[c], STARTER(c)))
  }
}

inline copy_log(f, l) {
  assert(branch[f] <= branch[l] || (writes[f] & acknowledged[branch[f]]) == 0);
  adopt(f, token[l]);
  last[f] = last[l]; writes[f] = writes[l]; members[f] = members[l]; branch[f] = branch[l]; date[f] = date[l];
  heard_of[f] = heard_of[l]
}

#define FOLLOWS(f, l) (HAS(members[l], f) && \
  (GIVES_WAY(f, l) || token[f] < token[l] || token[f] == token[l] && !HAS(leaders, f)))
inline replicate(f, l) { d_step { HAS(leaders, l) && FOLLOWS(f, l); copy_log(f, l) } }

inline begin(l) {
  d_step {
    HAS(leaders, l) && written < WRITES;
    accepted = 0;
    size = FIRST;
    writer = l;
    too_late = HAS(retired, branch[l])
  }
}

#ifdef ANY_DATE
#define DATE_FITS(s) true
#else
#define DATE_FITS(s) (fence_date[s] <= date[writer])
#endif
#ifdef ANY_RIVAL
#define IS_RIVAL(s) false
#else
#define IS_RIVAL(s) RIVALS(fence[s], token[writer])
#endif

#ifdef UNLISTED
#define FOLLOWS_ON(s) (DATE_FITS(s) && !IS_RIVAL(s))
#else
#define FOLLOWS_ON(s) (obeyed[s] == 0 || HAS(heard_of[writer], obeyed[s]))
#endif

#ifdef SWITCHES_SHRINK
#define FITS(s) true
#else
#define FITS(s) (largest[s] <= size)
#endif

#define OBEYS(s) (s < size && writer != N && fence[s] <= token[writer] && FOLLOWS_ON(s))

inline obey(s) {
  largest[s] = (size > largest[s] -> size : largest[s]);
  obeyed[s] = branch[writer];
  fence[s] = token[writer];
  fence_date[s] = date[writer]
}

inline answer(s) {
  d_step {
    OBEYS(s) && HAS(vouched, s) && FITS(s);
    obey(s);
#ifndef COUNT_BEFORE_KEEPING
    accepted = accepted | (s != 0 || kept == GENERATION(fence[0])) << s
#else
    accepted = accepted | BIT(s)
#endif
  }
}

#ifdef THE_ADDED_COUNT_AT_ONCE
#define LETS_IN(s) true
#elif defined(HALF_LET_ONE_IN)
#define LETS_IN(s) (2 * SIZE(accepted & (BIT(s) - 1)) >= s)
#else
#define LETS_IN(s) (2 * SIZE(accepted & (BIT(s) - 1)) > s || 2 * SIZE(accepted) >= size)
#endif

/* The leader's word comes in one command with its token, and the switch stores both in one record. */
inline vouch(s) {
  d_step {
    OBEYS(s) && !HAS(vouched, s) && LETS_IN(s);
#ifndef VOUCHED_WITHOUT_THE_TOKEN
    obey(s);
#endif
    vouched = vouched | BIT(s)
  }
}

#ifdef NO_ROUND
#define ENOUGH(l) true
#elif defined(ONE_ROUND_A_TERM)
#define ENOUGH(l) (2 * SIZE(accepted) > SWITCHES || writes[l] != 0 && elections == 0 && branch[l] == 0)
#elif defined(A_THIRD_WITNESS_ONLY_AFTER_FORCING)
#define ENOUGH(l) (GENERATION(token[l]) == 0 -> (accepted & 3) != 0 : SIZE(accepted) >= 2)
#elif defined(A_TIE_BREAKER_ONLY_AFTER_FORCING)
#define ENOUGH(l) (2 * SIZE(accepted) + (GENERATION(token[l]) == 0 || HAS(accepted, 0)) > SWITCHES)
#elif defined(HALF_AFTER_FORCING)
#define ENOUGH(l) (2 * SIZE(accepted) >= SWITCHES)
#else
#define ENOUGH(l) (2 * SIZE(accepted) >= size + (GENERATION(token[l]) != 0))
#endif
#define STORES(f, l, set) (f == l || !HAS(set, f) || FOLLOWS(f, l))

inline commit(l, set) {
  d_step {
    writer == l && written < WRITES && ENOUGH(l) && HAS(set, l) && MOST_OF(members[l], set) &&
      STORES(0, l, set) && STORES(1, l, set) && STORES(2, l, set);
    assert(!too_late);
    assert((acknowledged[branch[l]] & ~writes[l]) == 0);
    writes[l] = writes[l] | BIT(written);
    for (i : 0 .. N - 1) {
      if
      :: i != l && HAS(set, i) -> copy_log(i, l)
      :: else
      fi
    };
    acknowledged[branch[l]] = acknowledged[branch[l]] | BIT(written);
    written++;
    retired = (retired | (BIT(branch[l]) - 1) | active_branches) & ~BIT(branch[l]);
    active_branches = active_branches | BIT(branch[l]);
#ifdef DENY_GROWING
    /* Not a flaw: the counterexample shows that the added switches come to serve without the first. */
    assert(HAS(accepted, 0));
#endif
    writer = N; accepted = 0; size = FIRST;
#ifdef DENY_FORCING
    /* Not a flaw: the counterexample shows that a second forced resume can take over from a first. */
    assert(active_branches != 7);
#endif
    skip
  }
}

#define WITH(r, set) elect(r, set) :: force(r, set, false) :: force(r, set, true) :: commit(r, set)
#define STEPS(r, a, b) begin(r) :: answer(r) :: hear(r, a) :: hear(r, b) :: replicate(a, r) :: replicate(b, r) :: \
  WITH(r, BIT(r)) :: WITH(r, (BIT(r) | BIT(a))) :: WITH(r, (BIT(r) | BIT(b))) :: WITH(r, 7)

active proctype cluster() {
end:
  do
  :: STEPS(0, 1, 2)
  :: STEPS(1, 0, 2)
  :: STEPS(2, 0, 1)
#if FIRST < SWITCHES
  :: d_step { writer != N && accepted == 0 && size < SWITCHES; size++ }
  :: vouch(1) :: vouch(2)
#endif
#ifdef EMPTIED
  :: lose_disk(1) :: give_up(1, 0) :: give_up(1, 2)
#endif
  :: d_step { kept = GENERATION(fence[0]); kept_date = fence_date[0]; kept_obeyed = obeyed[0] }
#ifdef SWITCHES_FORGET
  :: d_step { fence[0] = 0; kept = 0; fence_date[0] = 0; kept_date = 0; obeyed[0] = 0; kept_obeyed = 0 }
#else
  :: d_step { fence[0] = kept << 3; fence_date[0] = kept_date; obeyed[0] = kept_obeyed }
#endif
  od
}
