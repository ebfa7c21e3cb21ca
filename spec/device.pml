/*
 * A switch agent and one port of its gNMI device (src/drivers/gnmi). spec/handshake.pml takes it from there.
 *
 * Checked: whenever the agent takes the port for lit, the device has it tuned to the peer that the agent wants.
 *
 * A Set may land at any time, even after its agent has died or given up on it. Notifications come in order, but
 * late, and not in order with Sets. The device tunes when it likes. An agent that makes contact adopts what it finds.
 * Left out: faults of the device, which cut a circuit whatever the agent does.
 *
 * Each macro tested with #ifdef removes one safeguard; see spec/check.
 */
#define SETS 4
#define CONTACTS 3

/* The device. Peer 0 is none. */
byte peer, master, clock;
bool tuned;
chan notifications = [2 * SETS] of { byte, byte };  /* "Tuned", to a peer, at a time. */

/* The Set that each contact has under way. */
bool flying[CONTACTS];
byte flying_peer[CONTACTS];

/* The agent. A restart and a lost contact both start the next contact. */
byte contact, sets, wanted, last_set_at, news_after;
bool in_contact, lit;

hidden byte said_peer, said_at;

#ifdef THE_TOKEN_ALONE_IS_THE_ID
#define ELECTION_ID(c) 1
#else
#define ELECTION_ID(c) (c + 1)
#endif

inline make_contact() {
  d_step {
    !in_contact;
#ifndef READ_BEFORE_CLAIMING
    master = ELECTION_ID(contact);
#endif
    do :: nempty(notifications) -> notifications ? _, _ :: empty(notifications) -> break od;
    in_contact = true; wanted = peer; last_set_at = clock; news_after = clock;
#ifdef ADOPT_WHAT_IS_NOT_TUNED
    lit = peer != 0
#else
    lit = tuned
#endif
  }
}

inline send_set(p) {
  d_step {
    in_contact && !flying[contact] && sets < SETS && wanted != p;
    sets++; wanted = p; lit = false; news_after = last_set_at;
    flying[contact] = true; flying_peer[contact] = p
  }
}

inline land_set(c) {
  d_step {
    flying[c];
    flying[c] = false;
    if
    :: ELECTION_ID(c) >= master ->
      master = ELECTION_ID(c); peer = flying_peer[c]; tuned = false; clock++;
      if :: c == contact -> last_set_at = clock :: else fi
    :: else
    fi;
    flying_peer[c] = 0
  }
}

#ifdef ANY_TUNED_COUNTS
#define FRESH true
#else
#define FRESH (said_at > news_after)
#endif

inline take_notification() {
  d_step {
    nempty(notifications);
    notifications ? said_peer, said_at;
    if :: in_contact && said_peer == wanted && FRESH -> lit = true :: else fi
  }
}

active proctype port() {
  do
  :: make_contact()
  :: d_step { in_contact && contact < CONTACTS - 1; contact++; in_contact = false; lit = false }
  :: send_set(0) :: send_set(1) :: send_set(2)
  :: land_set(0) :: land_set(1) :: land_set(2)
  :: d_step { peer != 0 && !tuned; tuned = true; clock++; notifications ! peer, clock }
  :: take_notification()
  :: assert(!lit || tuned && peer == wanted)
  od
}
