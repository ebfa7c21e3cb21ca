/*
 * When a switch's word counts, as src/control/controller/cluster/switch_quorum has it. One resume is forced, and the
 * replicas that it gave up keep a leader. Any switch may lose its folder, and is then blank until a leader vouches for it.
 *
 * Checked: once the survivors have served, those that were given up never do. With REVOKED_KEY, the resume is forced with a
 * key that the other side revokes: then it never serves once that revocation is done.
 *
 * A round of questions is one step, so this assumes that no switch answers a leader, loses its folder and is vouched for
 * by another within one round. An operator who vouches for a switch overrules all of this, and is left out.
 *
 * Each macro tested with #ifdef removes one safeguard; see spec/check.
 */
#ifndef SWITCHES
#define SWITCHES 2
#endif
#define ALL ((1 << SWITCHES) - 1)
#define HAS(set, s) (((set) >> (s)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))

/* Sets of switches. */
byte later, blank, know_revoked, reached;
bool forced, survivors_served, revoked, revocation_done;

#ifdef THE_BLANK_COUNT
#define WITNESSES (reached & ~later)
#else
#define WITNESSES (reached & ~later & ~blank)
#endif
#define FIRST_SIDE_SERVES (2 * SIZE(WITNESSES) >= SWITCHES)

#ifdef A_MAJORITY_OF_REPLICAS_VOUCHES
#define EVERY_MEMBER_FOLLOWS true
#else
#define EVERY_MEMBER_FOLLOWS (!forced)
#endif
#ifdef ONE_SWITCH_VOUCHES
#define VOUCHES (WITNESSES != 0)
#else
#define VOUCHES (FIRST_SIDE_SERVES || EVERY_MEMBER_FOLLOWS && 2 * SIZE(reached & ~later) > SWITCHES)
#endif

#ifdef ANY_KEY_FORCES
#define OBEYING reached
#else
#define OBEYING (reached & ~know_revoked)
#endif
#ifdef DONE_BEFORE_IT_IS_STORED
#define STORED true
#else
#define STORED (2 * SIZE(know_revoked & ~later) >= SWITCHES)
#endif

active proctype cluster() {
end:
  do
  :: reached = (reached + 1) & ALL
  :: forced = true
  :: d_step { forced; later = later | OBEYING; blank = blank & ~later }
  :: d_step { 2 * SIZE(reached & later) > SWITCHES; assert(!revocation_done); survivors_served = true }
  :: d_step { FIRST_SIDE_SERVES; assert(!survivors_served) }
#ifdef REVOKED_KEY
  :: d_step { FIRST_SIDE_SERVES; revoked = true }
  :: d_step { revoked; know_revoked = know_revoked | reached }
  :: d_step { revoked && STORED; revocation_done = true }
#else
  :: d_step { later = later & ~reached; blank = blank | reached }
  :: d_step { VOUCHES; blank = blank & ~reached }
#endif
  od
}
