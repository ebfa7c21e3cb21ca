/*
 * Founding a log, replacing its founders, and founding another after every disk was lost.
 *
 * Checked: a leader that the switches accept holds every write that was acknowledged since the operator last gave the
 * log up, and no write of another log. Of the present voters, one at a time may have an empty or old disk. Any other
 * replica may have either at any time, and its cluster file may still allow a founding. One switch may lose its store.
 *
 * Nor could the machines, once a write was acknowledged, found a log on folders that are all empty, the switches' too.
 * Marked shares may be copied over theirs at any time, and one may lose its share and get it again as it was issued.
 * With READ_ONLY no replica can write its share, and `cluster wait` runs in the first folder or in a copy of it.
 *
 * Every election is unanimous and one step, as is a change of voters; restart.pml and members.pml have the rest. A
 * position stands for a term and an index, which two logs can share.
 *
 * Each macro tested with #ifdef removes one safeguard; see spec/check.
 */
#define N 5
#define FOUNDERS 7
#define LATER 25  /* Replicas 0, 3 and 4. */
#define WRITES 4

#define BIT(r) (1 << (r))
#define HAS(set, r) (((set) >> (r)) & 1)
#define SIZE(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4))
#define EACH(test, c) (test(0, c) | test(1, c) << 1 | test(2, c) << 2 | test(3, c) << 3 | test(4, c) << 4)

/* A log's identity also stands for its generation. 0 is an empty disk, or a switch that has had no leader. */
typedef Disk { byte log, position, writes; bool changed }
Disk disk[N], backup;
byte kept_log[2];
bool kept_changed[2], store_lost;
byte marked = FOUNDERS;  /* Whose shares are marked as new. */
byte recorded;           /* Whose shares hold a record of the founding. */
bool first_folder_marked = true;

/* Known only to the checker. */
byte logs, true_log, true_voters = FOUNDERS, acknowledged, written, without_data;

hidden byte i;

inline copy(to, from) { to.log = from.log; to.position = from.position; to.writes = from.writes; to.changed = from.changed }
inline empty_disk(r) { disk[r].log = 0; disk[r].position = 0; disk[r].writes = 0; disk[r].changed = false }

#define VOTERS(c) (disk[c].changed -> LATER : FOUNDERS)
#ifdef ANY_LOG
#define SAME(v, c) (disk[v].log != 0)
#else
#define SAME(v, c) (disk[v].log == disk[c].log)
#endif
#define BLANK(v, c) (!SAME(v, c) && disk[v].log < disk[c].log)
#define BACKS(v, c) (BLANK(v, c) || SAME(v, c) && disk[v].position <= disk[c].position)
#define ENOUGH_DATA(c) (SIZE(EACH(BLANK, c) & VOTERS(c)) < 2)
#define ELECTED(c) (disk[c].log != 0 && HAS(VOTERS(c), c) && (VOTERS(c) & ~EACH(BACKS, c)) == 0 && ENOUGH_DATA(c))
#ifdef ANY_VOTERS
#define ACCEPTS(s, c) (kept_log[s] <= disk[c].log)
#else
#define ACCEPTS(s, c) (kept_log[s] < disk[c].log || kept_log[s] == disk[c].log && kept_changed[s] <= disk[c].changed)
#endif
/* Both answer here; forced.pml has the rounds, and how many must. */
#define ACCEPTED(c) (ACCEPTS(0, c) && ACCEPTS(1, c))

inline tell_switches(c) {
  kept_log[0] = disk[c].log; kept_log[1] = disk[c].log;
  kept_changed[0] = disk[c].changed; kept_changed[1] = disk[c].changed
}

inline begin_log() {
  logs++;
#ifdef READ_ONLY
  first_folder_marked = false;
#endif
  for (i : 0 .. 2) { empty_disk(i); disk[i].log = logs; disk[i].position = 1 };
  tell_switches(0)
}

#define FOUNDERS_EMPTY (disk[0].log == 0 && disk[1].log == 0 && disk[2].log == 0)
#ifdef NO_WITNESS
#define NEW_CLUSTER true
#elif defined(ONE_WITNESS)
#define NEW_CLUSTER (kept_log[0] == 0)
#else
#define NEW_CLUSTER (kept_log[0] == 0 && kept_log[1] == 0)
#endif

#ifdef NO_RECORD
#define SEEM_NEW marked
#else
#define SEEM_NEW (marked & ~recorded)
#endif
#if defined(READ_ONLY) && !defined(A_COPY_GIVES_LEAVE)
#define MARKS_ALLOW(set) ((set) == FOUNDERS && first_folder_marked)
#elif defined(ONE_MARK)
#define MARKS_ALLOW(set) ((set) != 0)
#else
#define MARKS_ALLOW(set) ((set) == FOUNDERS)
#endif

/* A follower that holds the leader's position takes only what comes after it. */
inline replicate(f, c, news) {
  if
  :: f != c && SAME(f, c) && disk[f].position == disk[c].position - 1 && disk[f].log != disk[c].log ->
    disk[f].position++; disk[f].writes = disk[f].writes | news; disk[f].log = disk[c].log
  :: else -> copy(disk[f], disk[c])
  fi;
#if !defined(MARKS_STAY) && !defined(READ_ONLY)
  marked = marked & ~BIT(f);
  recorded = recorded | BIT(f) & FOUNDERS;
#endif
  without_data = without_data & ~BIT(f)
}

inline write(c, absent, change) {
  d_step {
    written < WRITES && absent != c && ELECTED(c) && ACCEPTED(c) && !(change && disk[c].changed);
    assert(disk[c].log == true_log && disk[c].writes == acknowledged);
#ifdef DENY_REFOUNDING
    /* Not a flaw: the counterexample shows that a second log takes writes beside a disk of the first. */
    assert(true_log < 2 || disk[0].log != 1);
#endif
    disk[c].position++;
    disk[c].writes = disk[c].writes | BIT(written);
    disk[c].changed = disk[c].changed || change;
    for (i : 0 .. N - 1) {
      if
      :: HAS(VOTERS(c), i) && (i != absent || change) || change && i != absent -> replicate(i, c, BIT(written))
      :: else
      fi
    };
    acknowledged = acknowledged | BIT(written);
    written++;
    true_voters = VOTERS(c);
    without_data = without_data & true_voters;
    tell_switches(c)
  }
}

#define MAY_LOSE(r) (!HAS(true_voters, r) || (without_data & ~BIT(r)) == 0)
inline lose(r) { without_data = without_data | BIT(r) & true_voters }

#define STEPS(r) write(r, N, false) :: write(r, 0, false) :: write(r, 2, false) :: write(r, 2, true) :: \
  d_step { MAY_LOSE(r); empty_disk(r); lose(r) }

active proctype cluster() {
end:
  do
  :: STEPS(0) :: STEPS(1) :: STEPS(2) :: STEPS(3) :: STEPS(4)
  :: d_step { backup.log == 0; copy(backup, disk[0]) }
  :: d_step { MAY_LOSE(0); copy(disk[0], backup); lose(0) }
  :: d_step { !store_lost; store_lost = true; kept_log[0] = 0; kept_changed[0] = false }
  :: d_step { logs < 2 && FOUNDERS_EMPTY && NEW_CLUSTER; begin_log(); true_log = (true_log == 0 -> logs : true_log); without_data = 0 }
  :: marked = FOUNDERS
  :: assert(written == 0 || !MARKS_ALLOW(SEEM_NEW | BIT(0)) && !MARKS_ALLOW(SEEM_NEW | BIT(2)))
  /* The operator gives the log up, and forces a resume on empty disks. */
  :: d_step { logs == 1; begin_log(); true_log = logs; true_voters = FOUNDERS; acknowledged = 0; without_data = 0 }
  od
}
