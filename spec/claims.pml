/*
 * The agents of two spines have been given one gNMI device, which forgets its election id when it restarts
 * (src/drivers/gnmi/device_claim.h). spec/device.pml has the Sets of one spine's agents.
 *
 * Checked: the two never use the device at once, though an agent that finds it untouched does not wait.
 *
 * An agent that stops in order and one that loses contact are alike: each knows the id of its last contact, and makes
 * the next with a higher one. A check is a Set like any other, so a device that obeys it keeps its id.
 * A wait is long enough for an agent that uses the device to find that it has been deposed.
 * Left out: a lock on the configuration (bug 3183); and a restart of the device, or the other agent's checks, in the
 * middle of a claim (bug 3251, which CHECKS_OVERLAP shows).
 *
 * Each other macro tested with #ifdef removes one safeguard, or denies that a state is reached; see spec/check.
 */
#define LOWEST 1
#define ADMISSIONS 5
#define AWAY 0
#define CHECKING 1
#define CLAIMING 2
#define WAITING 3
#define USING 4

byte master, admissions, phase[2];
bool restarted;

#ifdef CHECKS_OVERLAP
#define MAY_CHECK true
#else
#define MAY_CHECK (phase[1 - _pid] != CHECKING && phase[1 - _pid] != CLAIMING)
#endif

inline send(election) {
  obeyed = election >= master;
  if :: obeyed -> master = election :: else fi
}

active [2] proctype agent() {
  byte id, last;
  bool obeyed, alone;
end:
  do
  :: d_step { phase[_pid] == AWAY && admissions < ADMISSIONS; admissions++; id = 2 * admissions + 2 }
  :: d_step { phase[_pid] == AWAY; alone = false } /* It is killed. */
  :: d_step { phase[_pid] == USING; phase[_pid] = AWAY }
  :: d_step { phase[_pid] == AWAY && id > last && MAY_CHECK; phase[_pid] = CHECKING };
#ifndef TRUST_THE_LAST_CONTACT
     if
     :: alone ->
#ifndef SEEK_ONLY_HIGHER_IDS
        d_step { send(LOWEST) };
        if :: !obeyed -> d_step { send(last - 1); alone = !obeyed } :: else fi;
#endif
        if :: alone -> d_step { send(last); alone = obeyed } :: else fi
     :: else
     fi;
#endif
     phase[_pid] = CLAIMING;
     d_step {
       send(id);
       if
       :: obeyed -> last = id; phase[_pid] = (alone -> USING : WAITING)
       :: else -> alone = false; phase[_pid] = AWAY
       fi;
#ifdef DENY_THE_SHORTCUT
       assert(!(restarted && phase[_pid] == USING));
#endif
       restarted = false
     }
  :: d_step {
       phase[_pid] == WAITING && (phase[1 - _pid] != USING || master != id);
#ifdef GO_ON_WHEN_DEPOSED
       alone = true;
#else
       send(id); alone = obeyed;
#endif
       phase[_pid] = (alone -> USING : AWAY)
     }
  od
}

active proctype device() {
end:
  do
  :: d_step { phase[0] == AWAY && phase[1] == AWAY; master = 0; restarted = true }
  :: assert(phase[0] != USING || phase[1] != USING)
  od
}
