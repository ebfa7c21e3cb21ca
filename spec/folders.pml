/*
 * Data folders that are put in the wrong place, among three replicas that are upgraded, taken back to the earlier
 * version on copied folders, and upgraded again.
 *
 * Checked: every leader holds the writes that were acknowledged since the operator last went back, and none of another
 * cluster. One replica may be given a folder that it had before, or one from another cluster of either version.
 *
 * An election and its first commit are one step; restart.pml has the rest. A position stands for a term and an index,
 * which two histories can share. The earlier version neither reads nor writes memos, and its logs name no cluster.
 *
 * Each macro tested with #ifdef removes one safeguard; see spec/check.
 */
#define N 3
#define ALL 7
#define WRITES 5
#define FOREIGN 128

#define BIT(r) (1 << (r))
#define HAS(set, r) (((set) >> (r)) & 1)
#define MAJORITY(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) >= 2)

typedef Folder { byte position, writes, upgraded_after, id; bool upgraded, other_name, lone }
Folder disk[N], before_upgrade[N], backup;
byte memo_position[N], memo_id[N];  /* No memo has id 0. */
byte phase;                         /* Even while the earlier version runs. */
bool led, misplaced;
byte acknowledged, written, ids;

hidden byte i;

inline copy(to, from) {
  to.position = from.position; to.writes = from.writes; to.upgraded_after = from.upgraded_after;
  to.upgraded = from.upgraded; to.other_name = from.other_name; to.lone = from.lone
}

#define CURRENT (phase % 2 == 1)
#ifdef ANY_CLUSTER
#define OPENS(r) true
#else
#define OPENS(r) (!disk[r].other_name)
#endif
#ifdef ANY_FOLDER
#define VOUCHED(r) (memo_id[r] != 0 && disk[r].position >= memo_position[r])
#else
#define VOUCHED(r) (memo_id[r] != 0 && disk[r].position >= memo_position[r] && disk[r].id == memo_id[r])
#endif
#define ANCESTRY(r) (disk[r].upgraded -> disk[r].upgraded_after : disk[r].position)
#ifdef ANY_ANCESTRY
#define STRANGERS(a, b) false
#else
#define STRANGERS(a, b) (disk[a].upgraded && ANCESTRY(b) > ANCESTRY(a) || disk[b].upgraded && ANCESTRY(a) > ANCESTRY(b))
#endif
#define BACKS(v, c, set) (!HAS(set, v) || OPENS(v) && disk[v].position <= disk[c].position && \
                          (!CURRENT || !STRANGERS(v, c) && (set == ALL || VOUCHED(v))))
#ifdef A_LONE_VOTER_OPENS
#define ENOUGH(c, set) (disk[c].lone -> set == BIT(c) : MAJORITY(set) && BACKS(0, c, set) && BACKS(1, c, set) && BACKS(2, c, set))
#else
#define ENOUGH(c, set) (!disk[c].lone && MAJORITY(set) && BACKS(0, c, set) && BACKS(1, c, set) && BACKS(2, c, set))
#endif

inline write(c, set) {
  d_step {
    written < WRITES && ENOUGH(c, set);
    assert((acknowledged & ~disk[c].writes) == 0 && disk[c].writes < FOREIGN);
    disk[c].upgraded_after = (CURRENT -> ANCESTRY(c) : 0);
    disk[c].upgraded = CURRENT;
    disk[c].position++;
    disk[c].writes = disk[c].writes | BIT(written);
    acknowledged = acknowledged | BIT(written);
    written++;
    led = true;
    for (i : 0 .. N - 1) {
      if
      :: HAS(set, i) && CURRENT ->
        if
        :: !VOUCHED(i) -> ids++; disk[i].id = ids
        :: else
        fi;
        copy(disk[i], disk[c]);
        memo_position[i] = disk[i].position; memo_id[i] = disk[i].id
      :: HAS(set, i) && !CURRENT -> copy(disk[i], disk[c])
      :: else
      fi
    };
    skip
  }
}

inline change_version() {
  d_step {
    led && phase < 3 && !misplaced;
    for (i : 0 .. N - 1) {
      if
      :: phase == 0 -> copy(before_upgrade[i], disk[i])
      :: phase == 1 -> copy(disk[i], before_upgrade[i]); disk[i].id = 0; acknowledged = 0
      :: else
      fi
    };
    phase++;
    led = false
  }
}

/* The replicas are alike, so only replica 0 is given the wrong folder. */
inline misplace() { copy(disk[0], backup); disk[0].id = backup.id; misplaced = true }

/* Two folders of the earlier version say nothing of their clusters, so this waits until the upgrade is done. */
inline bring_foreign(its_position, current) {
  d_step {
    CURRENT && led && !misplaced;
    backup.position = its_position; backup.writes = FOREIGN; backup.upgraded_after = (current -> ANCESTRY(1) : 0);
    backup.upgraded = current; backup.other_name = current; backup.lone = false; backup.id = 0;
    misplace()
  }
}

#define STEPS(r, a, b) write(r, BIT(r)) :: write(r, (BIT(r) | BIT(a))) :: write(r, (BIT(r) | BIT(b))) :: write(r, ALL)

active proctype cluster() {
  backup.lone = true;  /* From before the earlier version grew the cluster from one replica. */
end:
  do
  :: STEPS(0, 1, 2)
  :: STEPS(1, 0, 2)
  :: STEPS(2, 0, 1)
  :: change_version()
  :: d_step { !misplaced; copy(backup, disk[0]); backup.id = disk[0].id }
  :: d_step { CURRENT && !misplaced; misplace() }
  :: bring_foreign(WRITES + 1, false)
  :: bring_foreign(WRITES + 1, true)
  od
}
