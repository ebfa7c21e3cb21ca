/*
 * A design that was not taken: growth does not wait for a removed voter whose key is revoked, and the switches make up
 * for it. After a unanimous election, the voters are trusted only once most switches have accepted their leader.
 *
 * Replica 0 of {0, 1, 2} is removed while down, and three are added. Replicas 1 and 2, a minority of those five, may go
 * back to disks from before the removal. A switch refuses a leader with fewer changes of voters than its disk has.
 *
 * Checked: the first three are never trusted again by their own election, once the fifth voter has committed.
 * members.pml shows that no replica can prevent that election.
 *
 * It holds only with OWN_MACHINES. Otherwise switch r keeps its folder beside that of replica r, as on three
 * machines, and a machine's disk goes back as a whole.
 */
#define CHANGES 4
#define MOST(a, b, c) ((a) + (b) + (c) >= 2)

byte changes;  /* Committed so far. */
byte disk[3];  /* The changes that each of the first replicas has stored. */
byte kept[3];  /* And each switch. */

#ifdef GROW_BEFORE_THE_SWITCHES_KEEP
#define MAY_CHANGE true
#else
#define MAY_CHANGE (changes < CHANGES - 1 || MOST(kept[0] > 0, kept[1] > 0, kept[2] > 0))
#endif
#ifdef ASK_NO_SWITCH
#define ACCEPTED true
#else
#define ACCEPTED MOST(kept[0] == 0, kept[1] == 0, kept[2] == 0)
#endif

inline go_back(r) {
  d_step {
    changes == CHANGES;
#ifndef OWN_MACHINES
    kept[r] = 0;
#endif
    disk[r] = 0
  }
}

inline keep(s) { d_step { disk[1] == changes || disk[2] == changes; kept[s] = changes } }

active proctype cluster() {
end:
  do
  :: d_step { changes < CHANGES && MAY_CHANGE; changes++; disk[1] = changes; disk[2] = changes }
  :: keep(0) :: keep(1) :: keep(2)
  :: go_back(1) :: go_back(2)
  :: d_step { disk[0] + disk[1] + disk[2] == 0 && ACCEPTED; assert(changes < CHANGES) }
  od
}
