/*
 * The circuit handshake with leases, between a ToR host (src/agents/tor) and a demand-aware switch (src/agents/switch).
 *
 * Checked: a circuit that the host has installed is lit; no port moves under a circuit that the host may still
 * use, even one from before the switch restarted.
 * Frames are not modelled: a host sends only on what it has installed, and frames keep no order with these messages.
 *
 * Two of the host's ports compete for one receiver, so a move can evict the sender's circuit or its rival's.
 * The switch may recall or move any port at any time, which covers every sequence of epochs. A message stays
 * in its slot until a later one takes it, and may be delivered at any time, often, or never.
 * Either side may restart. With SHORTER_LEASE, later boots of the switch grant a tick less. With DEVICE_OUTLIVES_AGENT
 * the optics keep their circuit meanwhile: the new agent may confirm it at once, and it stays lit under old leases.
 * The host's clock may lose one tick.
 * With DUPLEX the two ports are instead the ends of one link. Each direction has a mirror and a grant of its own, and a
 * circuit counts as lit only while both directions are. The ends of a link on two hosts differ in nothing that a move
 * waits for, which is that `held` is empty.
 * An earlier boot of the host may run on, unheard, and keep its circuits until its lease ends.
 * Left out: the grant number in a release, which the order of a session makes redundant, and refusals, which do no
 * more than a host that gives up by itself.
 *
 * Each macro tested with #ifdef removes one safeguard; see spec/check.
 */
#ifndef SESSIONS
#define SESSIONS 2
#endif
#ifndef MESSAGES
#define MESSAGES 2  /* In each direction of a session, not counting the one that asks for it. */
#endif
#ifndef HOST_BOOTS
#define HOST_BOOTS 1
#endif
#ifndef SWITCH_BOOTS
#define SWITCH_BOOTS 1
#endif
#ifndef LEASE
#define LEASE 2
#endif
#ifdef SHORTER_LEASE
#define CUT (boot > 1 -> 1 : 0)
#else
#define CUT 0
#endif
#ifdef NO_MARGIN
#define MARGIN 0
#else
#define MARGIN 1
#endif
#define LEASE_AT_SWITCH (LEASE - CUT + MARGIN)
#ifdef HOST_KEEPS_ITS_OWN_LEASE
#define GRANTED(asked) asked
#else
#define GRANTED(asked) (asked > CUT -> asked - CUT : 0)
#endif
#ifdef WAIT_OUT_THE_NEW_LEASE
#define BOOT_WAIT LEASE_AT_SWITCH
#else
#define BOOT_WAIT (LEASE + MARGIN)
#endif

#define PORTS 3  /* Sets of ports are masks: 1, 2, or both. */
#define COUNT_DOWN(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)

typedef Message {
  unsigned session : 2;  /* 0 in an empty slot. Numbered across boots, so it also names the host's boot. */
  unsigned boot : 2;     /* Of the switch. */
  unsigned sequence : 2;
  unsigned lease : 2;    /* What is left, on the host's clock, of a lease counted from the message's host_time. */
  unsigned circuits : 2; /* Down: confirmations. */
  unsigned releases : 2  /* Up: releases. Down: requests for them. */
};
Message up[2], down[2];
byte host_of[SESSIONS + 1];   /* The boot of the host that asked for each session, once it has. */
byte ask_lease[SESSIONS + 1];

/* The host. `h_boot` is 0 unless its session is open. */
byte h_incarnation = 1, h_asks, h_session, h_boot, h_in, h_out, h_lease, installed, owed;
byte old_installed, old_lease, old_boot;  /* Of a boot that has been replaced, but may still run. */
bool may_lose_tick = true;

/* The switch. */
mtype = { void, open, broken };
mtype state = void;
byte boot = 1, s_session, s_in, s_out, s_lease, s_asked, boot_wait, held, recalled;
byte predecessor_wait;  /* While above 0, `held` is an earlier boot's, and the session gets no circuits. */
byte newest_session[HOST_BOOTS + 1];
byte pointed;  /* The port that the optics join to the receiver, if any. With DUPLEX, those joined to each other. */
byte lit;      /* Those of `pointed` whose light passes. */

hidden byte i, asked_back, granted;

inline put(m, a_session, a_boot, a_sequence, a_lease, a_circuits, a_releases) {
  m.session = a_session; m.boot = a_boot; m.sequence = a_sequence; m.lease = a_lease;
  m.circuits = a_circuits; m.releases = a_releases
}

/* ---- The host ---- */

inline host_close() { h_session = 0; h_boot = 0; h_in = 0; h_out = 0; h_lease = 0; installed = 0; owed = 0 }

inline host_ask() {
  d_step {
    h_asks < SESSIONS;
#ifdef KEEP_CIRCUITS_ACROSS_SESSIONS
    h_boot = (installed -> h_boot : 0); h_in = 0; h_out = 0;
#else
    host_close();
#endif
    h_asks++;
    h_session = h_asks;
    host_of[h_session] = h_incarnation;
    ask_lease[h_session] = LEASE
  }
}

inline host_restart() {
  d_step {
    h_incarnation < HOST_BOOTS && old_installed == 0;
    h_incarnation++;
    if :: installed != 0 -> old_installed = installed; old_lease = h_lease; old_boot = h_boot :: else fi;
    host_close()
  }
}

inline host_send(m) {
  d_step {
    h_boot != 0 && h_out < MESSAGES;
    put(m, h_session, h_boot, h_out, LEASE, 0, owed);
    h_out++;
    owed = 0
  }
}

#ifdef LEASE_FROM_ANSWER
#define LEASE_IN(m) LEASE
#else
#define LEASE_IN(m) m.lease
#endif

inline host_receive(m) {
  d_step {
    m.session != 0 && m.session == h_session && (h_boot == 0 || m.boot == h_boot) && m.sequence >= h_in;
    if
    :: m.sequence == h_in && LEASE_IN(m) > 0 ->
      h_boot = m.boot;
      h_in++;
      h_lease = LEASE_IN(m);
      installed = (installed | m.circuits) & ~m.releases;
      owed = owed | m.releases
    :: else -> host_close()
    fi
  }
}

/* ---- The switch ---- */

inline switch_void() {
  state = void; s_in = 0; s_out = 0; s_lease = 0; s_asked = 0;
  if :: predecessor_wait == 0 -> held = 0; recalled = 0 :: else fi
}

#ifdef REOPEN_AFTER_ANOTHER_BOOT
#define IS_NEW(s) (host_of[s] != host_of[s_session] || s > s_session)
#else
#define IS_NEW(s) (s > newest_session[host_of[s]])
#endif
#ifdef ANY_BOOT_TAKES_OVER
#define HAS_PREDECESSOR(s) false
#else
#define HAS_PREDECESSOR(s) (state != void && host_of[s] != host_of[s_session])
#endif
#ifdef CONFIRM_DURING_THE_WAIT
#define SPEAKS_FOR_CIRCUITS true
#else
#define SPEAKS_FOR_CIRCUITS (predecessor_wait == 0)
#endif

inline switch_open(s) {
  d_step {
    s <= h_asks && IS_NEW(s);
    if :: HAS_PREDECESSOR(s) && predecessor_wait == 0 -> predecessor_wait = s_lease :: else fi;
    switch_void();
    state = open;
    s_session = s;
    newest_session[host_of[s]] = s;
    s_lease = LEASE_AT_SWITCH;
    s_asked = ask_lease[s]
  }
}

inline switch_break() {
#ifdef BREAK_FREES_PORTS
  switch_void()
#else
  state = broken; s_in = 0; s_out = 0; s_asked = 0
#endif
}

#ifdef ANY_ORDER
#define FRESH(m) true
#define IN_ORDER(m) true
#else
#define FRESH(m) (m.sequence >= s_in)
#define IN_ORDER(m) (m.sequence == s_in)
#endif

inline switch_receive(m) {
  d_step {
    state == open && m.session == s_session && m.boot == boot && FRESH(m);
    if
    :: IN_ORDER(m) ->
      s_in = m.sequence + 1;
      s_lease = LEASE_AT_SWITCH;
      s_asked = m.lease;
      held = held & ~(SPEAKS_FOR_CIRCUITS -> m.releases & recalled : 0);
      recalled = recalled & held
    :: else -> switch_break()
    fi
  }
}

#ifdef DUPLEX
#define CARRYING (lit == PORTS -> PORTS : 0)
#else
#define CARRYING lit
#endif

#if defined(CONFIRM_WHILE_DARK)
#define CONFIRMABLE (pointed & ~held)
#elif defined(CONFIRM_ONE_DIRECTION)
#define CONFIRMABLE (lit & ~held)
#else
#define CONFIRMABLE (CARRYING & ~held)
#endif

/* Confirms what it can, and may ask for some ports back. */
inline switch_send(m, recall) {
  d_step {
    state == open && s_out < MESSAGES;
    i = (SPEAKS_FOR_CIRCUITS -> CONFIRMABLE : 0);
    held = held | i;
    asked_back = (SPEAKS_FOR_CIRCUITS -> held & ~recalled & recall : 0);
    granted = GRANTED(s_asked);
    put(m, s_session, boot, s_out, granted, i, asked_back);
    recalled = recalled | (held & recall);
    s_out++
  }
}

#if defined(MOVE_BEFORE_RELEASE)
#define IN_THE_WAY(port) (held & ~recalled)
#elif defined(FORGET_THE_RIVAL)
#define IN_THE_WAY(port) (held & (port == 0 -> pointed : port))
#elif defined(FORGET_THE_FAR_END)
#define IN_THE_WAY(port) (held & port)
#else
#define IN_THE_WAY(port) (held & (port | pointed))
#endif

#ifdef DUPLEX
/* Turns one mirror, onto the link or away from it. */
inline switch_move(port) {
  d_step {
    boot_wait == 0 && port != 0 && IN_THE_WAY(port) == 0;
    assert(installed == 0 && old_installed == 0);
    pointed = pointed ^ port;
    lit = lit & ~port
  }
}
#else
/* Port 0 takes the receiver's circuit elsewhere. */
inline switch_move(port) {
  d_step {
    boot_wait == 0 && pointed != port && IN_THE_WAY(port) == 0;
    assert(installed == 0 && old_installed == 0);
    pointed = port;
    lit = 0
  }
}
#endif

inline tune(port) { d_step { pointed & ~lit & port; lit = lit | port } }

inline switch_restart() {
  d_step {
    boot < SWITCH_BOOTS;
    boot++;
    predecessor_wait = 0;
    switch_void();
    s_session = 0;
#if !defined(DEVICE_OUTLIVES_AGENT) || defined(CLEAR_THE_DEVICE_AT_BOOT)
    pointed = 0; lit = 0;
#else
    pointed = lit;  /* What is not tuned is removed. */
#endif
    for (i : 0 .. HOST_BOOTS) { newest_session[i] = 0 };
#ifndef NO_WAIT_AFTER_BOOT
    boot_wait = BOOT_WAIT;
#endif
    skip
  }
}

/* ---- Time ---- */

inline switch_clock() {
  COUNT_DOWN(boot_wait);
  if :: predecessor_wait == 1 -> held = 0; recalled = 0 :: else fi;
  COUNT_DOWN(predecessor_wait);
  COUNT_DOWN(s_lease);
  if :: s_lease == 0 -> switch_void() :: else fi
}

inline host_clock() {
  for (i : 0 .. 1) { COUNT_DOWN(up[i].lease); COUNT_DOWN(down[i].lease) };
  for (i : 1 .. SESSIONS) { COUNT_DOWN(ask_lease[i]) };
  COUNT_DOWN(s_asked);
  COUNT_DOWN(old_lease);
  if :: old_lease == 0 -> old_installed = 0; old_boot = 0 :: else fi;
  COUNT_DOWN(h_lease);
  if :: h_boot != 0 && h_lease == 0 -> host_close() :: else fi
}

#ifdef DEVICE_OUTLIVES_AGENT
#define WENT_WITH_ITS_AGENT(b) false
#else
#define WENT_WITH_ITS_AGENT(b) (b != boot)
#endif

active proctype link() {
  do
  :: host_ask() :: host_restart()
  :: host_send(up[h_out % 2]) :: host_receive(down[0]) :: host_receive(down[1])
  :: switch_open(1) :: switch_open(SESSIONS - 1) :: switch_open(SESSIONS)
  :: switch_receive(up[0]) :: switch_receive(up[1])
  :: switch_send(down[s_out % 2], 0) :: switch_send(down[s_out % 2], PORTS)
#ifdef DUPLEX
  :: switch_send(down[s_out % 2], 1)
#endif
  :: switch_move(0) :: switch_move(1) :: switch_move(2)
  :: tune(1) :: tune(2)
  :: d_step { state == open; switch_break() }
  :: switch_restart()
  :: d_step { host_clock(); switch_clock(); skip }
  :: d_step { may_lose_tick; may_lose_tick = false; switch_clock(); skip }
  :: assert(WENT_WITH_ITS_AGENT(h_boot) || (installed & ~CARRYING) == 0)
  :: assert(WENT_WITH_ITS_AGENT(old_boot) || (old_installed & ~CARRYING) == 0)
  od
}
