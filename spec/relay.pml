/*
 * A packet that crosses other pairs' circuits while they move (src/emulation/data_plane/dispatcher.cpp,
 * src/emulation/packet, src/drivers/linux/first_hops.cpp).
 *
 * Checked: a ToR sends only into a circuit that is lit and leads where it meant, so promise 1 needs no lease besides
 * each ToR's own; the packet crosses at most two circuits; and it never waits for a circuit that its ToR has released.
 *
 * ToR 0 sends to ToR 3, and ToRs 1 and 2 relay. Each of the first three has one port. Its handshake is the one that
 * handshake.pml proves: the switch moves a port only once its ToR holds no circuit there. What a ToR has heard of
 * the others' circuits may be of any age, so here it picks any relay at all.
 *
 * Each macro tested with #ifdef removes one safeguard; see spec/check.
 */
#define RECEIVER 3
#define NOBODY 4

byte pointed[3] = NOBODY;    /* Where the mirror of each ToR's port points. */
bool lit[3];
byte installed[3] = NOBODY;  /* Where the ToR has been told that it leads. */

byte here;                   /* The ToR that holds the packet. */
byte queued_for = NOBODY;    /* The far end of the circuit that it waits for. */
bool marked;                 /* It has left its source, and is offered no other first hop. */
bool last_hop;               /* This ToR was chosen for its circuit to the receiver. */
bool missed;                 /* That circuit was gone, and the packet is offered no other. */
byte circuits, legs;         /* Crossed so far. A leg is a way over rotors, static spines or the packet network. */

inline arrive(tor) {
  here = tor;
  queued_for = NOBODY;
#ifndef TRANSIT_IS_NOT_MARKED
  marked = true;
#endif
  assert(circuits <= 2 && legs <= 2);
#ifdef DENY_THREE_PARTS
  assert(!(here == RECEIVER && circuits == 2 && legs == 1))
#endif
}

inline miss_last_hop() {
#ifndef ANOTHER_LAST_HOP
  missed = missed || last_hop;
#endif
  last_hop = false
}

active [3] proctype port() {
  do
  :: atomic {
       installed[_pid] == NOBODY;
       lit[_pid] = false;
       if :: pointed[_pid] = (_pid + 1) % 4 :: pointed[_pid] = (_pid + 2) % 4 :: pointed[_pid] = (_pid + 3) % 4 fi
     }
  :: d_step { pointed[_pid] != NOBODY; lit[_pid] = true }
  :: d_step { lit[_pid]; installed[_pid] = pointed[_pid] }
  /* A release, or the end of a lease. */
  :: d_step {
       installed[_pid] != NOBODY;
       installed[_pid] = NOBODY;
#ifndef TRANSIT_OUTLIVES_THE_RELEASE
       if :: here == _pid && queued_for != NOBODY -> queued_for = NOBODY; miss_last_hop() :: else fi
#endif
     }
  od
}

#define UNROUTED (here != RECEIVER && queued_for == NOBODY)
#ifdef TRUST_THE_ROUTE
#define HAS_LAST_HOP (last_hop || installed[here] == RECEIVER)
#else
#define HAS_LAST_HOP (installed[here] == RECEIVER)
#endif

active proctype packet() {
  do
  :: d_step { UNROUTED && !marked && !last_hop && installed[here] != NOBODY; queued_for = installed[here] }
  :: d_step { UNROUTED && HAS_LAST_HOP; queued_for = RECEIVER }
  :: d_step { UNROUTED && last_hop && !HAS_LAST_HOP; miss_last_hop() }
  :: atomic {
       UNROUTED && !last_hop && !missed;
       legs++;
       last_hop = true;
       if :: here != 1 -> arrive(1) :: here != 2 -> arrive(2) fi
     }
  :: d_step { UNROUTED && !last_hop; legs++; arrive(RECEIVER) }
  :: d_step {
       queued_for != NOBODY;
       assert(lit[here] && pointed[here] == queued_for && installed[here] == queued_for);
       circuits++;
       arrive(pointed[here])
     }
  od
}
