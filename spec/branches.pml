/*
 * Every replica is put back from a copy, so terms and indexes are used a second time. Later one disk of the abandoned
 * history returns, and a switch may have held one of its epochs all along. See src/protocol/branches.h.
 *
 * Checked: a follower ends with its leader's very entries; a leader holds every write that was acknowledged since the
 * copies were put back; and a leader never takes a switch's epoch for one of its own log unless it is.
 *
 * A real log lists only its last branches, so it cannot compare itself with one that is far behind, and needs a majority
 * to prevail over it. A voter that can see both may say that the older is only the start of the newer. That is checked
 * too: its word is never wrong.
 *
 * A unanimous election starts a branch, named by the entry that opens its term. An election, its entry and the commit of
 * that entry are one step here; restart.pml has them apart.
 *
 * Each macro tested with #ifdef removes one safeguard; see spec/check.
 */
#define N 3
#ifndef ENTRIES
#define ENTRIES 6
#endif

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define AT(r, index) log[(r) * ENTRIES + (index)]

/* Entries are numbered from 1 in the order of their making. The copies end at entry 0, which is in every log. */
byte term_of[ENTRIES + 1], index_of[ENTRIES + 1], opens_branch, made;
byte log[N * ENTRIES], length[N], holds[N], term[N], trusted = 7, leader = N;
byte aside[ENTRIES], aside_length, aside_holds, aside_term;
byte epoch, epoch_branch; /* What the switch holds, and the last branch of the leader that sent it. */

/* Known only to the checker. */
byte acknowledged, stage;

hidden byte i, kept, parting;

#define BRANCHES(r) (holds[r] & opens_branch)
#define LAST(r) (length[r] == 0 -> 0 : term_of[AT(r, (length[r] + ENTRIES - 1) % ENTRIES)] * 8 + length[r])

/* a has a branch that b lacks, and b has gone on without it. */
#define ABANDONED(a, b) ((BRANCHES(a) & ~holds[b]) != 0 && (holds[b] & ~holds[a]) != 0)
#define SIDES(v, a, b) (ABANDONED(v, b) && !ABANDONED(v, a))
#ifdef ANY_BRANCH_PREVAILS
#define PREVAILS(a, b) ABANDONED(a, b)
#else
#define PREVAILS(a, b) (ABANDONED(a, b) && (!ABANDONED(b, a) || SIDES(0, a, b) + SIDES(1, a, b) + SIDES(2, a, b) >= 2))
#endif
#ifdef THE_HIGHER_TERM_WINS
#define GRANTS_IN_SIGHT(v, c) (LAST(c) >= LAST(v))
#else
#define GRANTS_IN_SIGHT(v, c) (PREVAILS(c, v) || !ABANDONED(v, c) && LAST(c) >= LAST(v))
#endif

/* a lists only its last LISTED branches, and b has none of them. */
#define LISTED 2
#define COUNT(set) (HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5) + HAS(set, 6) + HAS(set, 7))
#define OUT_OF_SIGHT(a, b) (COUNT(BRANCHES(a) & ~holds[b]) >= LISTED)
#define SHARES(w, a, b) ((BRANCHES(w) & holds[a] & ~holds[b]) != 0)
#ifdef OUT_OF_SIGHT_IS_BEHIND
#define GRANTS(v, c) (OUT_OF_SIGHT(c, v) -> LAST(c) >= LAST(v) : GRANTS_IN_SIGHT(v, c))
#else
#define GRANTS(v, c) (OUT_OF_SIGHT(c, v) -> SHARES(0, c, v) + SHARES(1, c, v) + SHARES(2, c, v) >= 2 : GRANTS_IN_SIGHT(v, c))
#endif
#define MOST(a, b) ((a) > (b) -> (a) : (b))

inline follow(f, l) {
  parting = ENTRIES;
#ifndef MATCH_BY_TERM_ALONE
  for (i : 1 .. ENTRIES) { parting = (HAS(BRANCHES(f) ^ BRANCHES(l), i) && index_of[i] < parting -> index_of[i] : parting) };
#endif
  kept = 0;
  for (i : 0 .. ENTRIES - 1) {
    kept = (i < parting && i < length[f] && i < length[l] && term_of[AT(f, i)] == term_of[AT(l, i)] -> i + 1 : kept)
  };
  for (i : 0 .. ENTRIES - 1) {
    assert(i >= kept || AT(f, i) == AT(l, i));
    AT(f, i) = AT(l, i)
  };
  length[f] = length[l]; holds[f] = holds[l]; term[f] = term[l];
  trusted = trusted | BIT(f)
}

inline take_office(c, v) {
  assert((acknowledged & ~holds[c]) == 0);
  term[c] = MOST(term[c], term[v]) + 1;
  made++;
  term_of[made] = term[c]; index_of[made] = length[c];
  AT(c, length[c]) = made; length[c]++;
  holds[c] = holds[c] | BIT(made);
  acknowledged = acknowledged | BIT(made);
  trusted = trusted | BIT(c);
  leader = c
}

inline elect(c, v) {
  d_step {
    made < ENTRIES && HAS(trusted, c) && HAS(trusted, v) && GRANTS(v, c);
    take_office(c, v);
    follow(v, c)
  }
}

inline elect_unanimously(c, a, b) {
  d_step {
    made < ENTRIES && GRANTS(a, c) && GRANTS(b, c);
#ifdef DENY_MENDING
    /* Not a flaw: the counterexample shows that two replicas outvote a third whose history has branches of its own. */
    assert(!ABANDONED(a, c) && !ABANDONED(b, c));
#endif
    term[c] = MOST(term[c], term[a]);
    take_office(c, b);
    opens_branch = opens_branch | BIT(made);
    follow(a, c);
    follow(b, c)
  }
}

inline catch_up(f) { d_step { leader != N && leader != f && term[f] <= term[leader % N]; follow(f, leader) } }

inline put_back_copies() {
  d_step {
    stage == 0;
    stage++;
    for (i : 0 .. ENTRIES - 1) { aside[i] = AT(2, i) };
    aside_length = length[2]; aside_holds = holds[2]; aside_term = term[2];
    for (i : 0 .. N * ENTRIES - 1) { log[i] = 0 };
    for (i : 0 .. N - 1) { length[i] = 0; holds[i] = 0; term[i] = 0 };
    trusted = 0; leader = N; acknowledged = 0
  }
}

inline return_disk() {
  d_step {
    stage == 1 && trusted == 7;
    stage++;
    for (i : 0 .. ENTRIES - 1) { AT(2, i) = aside[i] };
    length[2] = aside_length; holds[2] = aside_holds; term[2] = aside_term;
    trusted = 3; leader = (leader == 2 -> N : leader)
  }
}

inline command_switch() {
  d_step {
    leader != N && epoch == 0;
    for (i : 1 .. ENTRIES) { epoch_branch = (HAS(BRANCHES(leader), i) -> i : epoch_branch) };
    epoch = AT(leader, length[leader] - 1)
  }
}

/* `kept` says whether the leader finds the switch's epoch in its log. */
inline verify_switch() {
  d_step {
    leader != N && epoch != 0;
    kept = index_of[epoch] < length[leader] && term_of[AT(leader, index_of[epoch])] == term_of[epoch];
#ifndef EPOCHS_BY_TERM_ALONE
    kept = kept && (epoch_branch == 0 || HAS(holds[leader], epoch_branch));
    for (i : 1 .. ENTRIES) {
      kept = kept && !(HAS(BRANCHES(leader), i) && term_of[i] > term_of[epoch_branch] && term_of[i] <= term_of[epoch])
    };
#endif
    assert(kept == HAS(holds[leader], epoch))
  }
}

/* b's log is the start of v's, and a has a branch of v's that b lacks. */
#ifdef ANY_SHARED_BRANCH_LINKS
#define LINKS(v, a, b) SHARES(v, a, b)
#else
#define LINKS(v, a, b) ((holds[b] & ~holds[v]) == 0 && SHARES(v, a, b))
#endif

inline link(v, a, b) { d_step { LINKS(v, a, b); assert((holds[b] & ~holds[a]) == 0) } }

#define STEPS(r, a, b) elect(r, a) :: elect(r, b) :: elect_unanimously(r, a, b) :: catch_up(r) :: link(r, a, b) :: link(r, b, a)

active proctype cluster() {
end:
  do
  :: STEPS(0, 1, 2)
  :: STEPS(1, 0, 2)
  :: STEPS(2, 0, 1)
  :: put_back_copies()
  :: return_disk()
  :: command_switch()
  :: verify_switch()
  od
}
