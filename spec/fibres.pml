/*
 * One agent that drives a spine of several devices (src/agents/switch/cabled_view.cpp, mover.cpp). spec/device.pml shows
 * that each device's word can be trusted, and spec/handshake.pml that a release or the end of a lease stops a ToR.
 *
 * Checked at every step: light passes from end to end of whatever a ToR sends on, even under an earlier boot's lease;
 * a committed circuit that has its fibre keeps it; a circuit is withdrawn only for a commit, a prepare, or the loss of
 * one of its own devices.
 * Checked whenever the messages stop: each fibre that a committed circuit wants, and whose devices answer, carries one.
 *
 * Two senders enter device 0. Fibre 1 leads from there to device 1, which has receivers 1 and 2, so circuits compete for
 * it. Fibre 2 leads to device 2, which has receiver 3. Each device carries out its settings when it likes, and may stop
 * answering or lose power. Any commit or prepare may come at any time, even one that the fibres cannot hold. The agent
 * may restart, and then reaches the devices one by one.
 * Left out: blocking, and the timeout of a prepare, which spec/prepare.pml has.
 *
 * Each macro tested with #ifdef removes one safeguard; see spec/check.
 */
#define SENDERS 2
#define FIBRES 2
#define RECEIVERS 3
#define FIBRE_TO(d) (d == 3 -> 2 : 1)  /* Also the number of the device at its far end. */

/* The mirrors: the fibre that each sender is joined to, and the receiver that each fibre is. 0 is none. */
byte first[SENDERS], second[FIBRES + 1];

/* The agent. It has asked for the mirrors to be so, and has read a device if it is `known`. */
mtype = { none, held, recalled };
byte asked_first[SENDERS], asked_second[FIBRES + 1];
bool in_contact[FIBRES + 1] = true, known[FIBRES + 1] = true;
byte target[SENDERS], prepared[SENDERS], route[SENDERS];
mtype grant[SENDERS] = none;
bool restarted, waiting;  /* It moves nothing while it waits for the leases of its last boot to end. */
byte faults;

/* The ToRs. */
byte sends_to[SENDERS], old_sends_to[SENDERS];

hidden byte i, j, round, other;

#define REACHES(d) (in_contact[0] && in_contact[FIBRE_TO(d)])
#define SHINES(s, d) (first[s] == FIBRE_TO(d) && second[FIBRE_TO(d)] == d)
#ifdef CONFIRM_ON_THE_FIRST_DEVICE
#define TUNED(s) (first[s] == FIBRE_TO(route[s]))
#else
#define TUNED(s) SHINES(s, route[s])
#endif
#if defined(A_LOSS_ENDS_THE_SPINE)
#define VOUCHED(s) (in_contact[0] && in_contact[1] && in_contact[2])
#elif defined(A_LOSS_ENDS_NOTHING)
#define VOUCHED(s) true
#else
#define VOUCHED(s) REACHES(route[s])
#endif
#define LIT(s) (route[s] != 0 && VOUCHED(s) && (!REACHES(route[s]) || TUNED(s)))
#define SHARES_FIBRE(s, d) (route[s] != 0 && FIBRE_TO(route[s]) == FIBRE_TO(d))

/* ---- Messages ---- */

inline commit(s, d) {
  if :: d != 0 && target[1 - s] == d -> target[1 - s] = 0 :: else fi;
  if :: d != 0 && prepared[1 - s] == d -> prepared[1 - s] = 0 :: else fi;
  target[s] = d; prepared[s] = 0
}

inline prepare(s, d) { if :: target[s] == 0 && prepared[1 - s] != d -> prepared[s] = d :: else fi }

/* ---- Ports ---- */

inline recall(s) {
  if
  :: grant[s] == held -> assert(target[s] != route[s] || !REACHES(route[s])); grant[s] = recalled
  :: else
  fi
}

inline release(s) { if :: grant[s] == recalled -> grant[s] = none; sends_to[s] = 0 :: else fi }

inline disconnect(s) {
  if
  :: route[s] != 0 ->
    assert(route[s] != target[s]);
    asked_first[s] = 0; asked_second[FIBRE_TO(route[s])] = 0; route[s] = 0
  :: else
  fi
}

#if defined(TAKE_AN_UNRELEASED_FIBRE)
#define YIELDS(s) (route[s] != target[s])
#elif defined(TAKE_A_COMMITTED_FIBRE)
#define YIELDS(s) (grant[s] == none)
#elif defined(A_PREPARE_KEEPS_ITS_FIBRE)
#define YIELDS(s) (route[s] != target[s] && grant[s] == none && route[s] != prepared[s])
#else
#define YIELDS(s) (route[s] != target[s] && grant[s] == none)
#endif

/* Only a committed circuit takes the fibre of another. */
inline connect(s, d) {
  disconnect(s);
  if
  :: REACHES(d) && (!SHARES_FIBRE(1 - s, d) || d == target[s] && YIELDS(1 - s)) ->
    if :: SHARES_FIBRE(1 - s, d) -> disconnect(1 - s) :: else fi;
    if :: asked_first[1 - s] == FIBRE_TO(d) -> asked_first[1 - s] = 0 :: else fi;
    route[s] = d; asked_first[s] = FIBRE_TO(d); asked_second[FIBRE_TO(d)] = d
  :: else
  fi
}

inline step(s) {
  if :: !LIT(s) || route[s] != target[s] -> recall(s) :: else fi;
  other = (target[s] != 0 -> target[s] : prepared[s]);
  if
  :: grant[s] == none && route[s] != other && !waiting ->
    if :: other == 0 -> disconnect(s) :: else -> connect(s, other) fi
  :: grant[s] == none && route[s] == target[s] && LIT(s) -> grant[s] = held; sends_to[s] = route[s]
  :: else
  fi
}

/* ---- Devices ---- */

/* A device has at most one Set under way, and the agent takes no report from before it for an answer. */
inline follow(device) {
  if
  :: in_contact[device] && device == 0 -> for (i : 0 .. SENDERS - 1) { first[i] = asked_first[i] }
  :: in_contact[device] && device != 0 -> second[device] = asked_second[device]
  :: else
  fi
}

/* What is sent between a loss of power and the releases is lost whatever the agent does, so they are one step here. */
inline lose(device, power) {
  in_contact[device] = false;
  for (j : 0 .. SENDERS - 1) {
    if :: !LIT(j) -> recall(j) :: else fi;
    if
    :: power ->
      release(j);
      if :: device == 0 || device == FIBRE_TO(old_sends_to[j]) -> old_sends_to[j] = 0 :: else fi;
      if :: device == 0 -> first[j] = 0 :: else fi
    :: else
    fi
  };
  if :: power -> second[device] = 0 :: else fi
}

#ifdef CLEAR_WHAT_CANNOT_BE_TRACED
#define BOTH_READ(f) true
#else
#define BOTH_READ(f) (known[0] && known[f])
#endif

/* Finds the circuits on a fibre from the mirrors at its ends, and removes a half that leads nowhere. */
inline find_circuit(f) {
  other = (asked_first[0] == f -> 0 : (asked_first[1] == f -> 1 : SENDERS));
  if
  :: other != SENDERS && asked_second[f] != 0 -> route[other] = asked_second[f]
  :: other != SENDERS && asked_second[f] == 0 && BOTH_READ(f) -> asked_first[other] = 0
  :: other == SENDERS && BOTH_READ(f) -> asked_second[f] = 0
  :: else
  fi
}

inline make_contact(device) {
  in_contact[device] = true;
  if
  :: !known[device] && device == 0 -> for (i : 0 .. SENDERS - 1) { asked_first[i] = first[i] }
  :: !known[device] && device != 0 -> asked_second[device] = second[device]
  :: else
  fi;
  known[device] = true;
  for (j : 1 .. FIBRES) { find_circuit(j) }
}

inline restart() {
  restarted = true;
#ifndef NO_WAIT_AFTER_BOOT
  waiting = true;
#endif
  for (i : 0 .. FIBRES) { in_contact[i] = false; known[i] = false; asked_second[i] = 0 };
  for (i : 0 .. SENDERS - 1) {
    old_sends_to[i] = sends_to[i]; sends_to[i] = 0; grant[i] = none; route[i] = 0; prepared[i] = 0; asked_first[i] = 0
  }
}

inline end_old_leases() { waiting = false; for (i : 0 .. SENDERS - 1) { old_sends_to[i] = 0 } }

/* ---- Checks ---- */

inline check_every_port() {
  for (j : 0 .. SENDERS - 1) {
    assert(sends_to[j] == 0 || SHINES(j, sends_to[j]));
    assert(old_sends_to[j] == 0 || SHINES(j, old_sends_to[j]))
  }
}

inline come_to_rest() {
  end_old_leases();
  for (round : 1 .. 4) {
    for (j : 0 .. SENDERS - 1) { step(j); release(j) };
    for (j : 0 .. FIBRES) { follow(j) }
  };
  for (j : 0 .. SENDERS - 1) {
    assert(target[j] == 0 || !REACHES(target[j]) || sends_to[j] == target[j] ||
           SHARES_FIBRE(1 - j, target[j]) && sends_to[1 - j] == target[1 - j] && target[1 - j] != 0)
  }
}

active proctype agent() {
  byte port, number;  /* A sender, and a receiver or a device. */
  do
  :: atomic {
      select (port : 0 .. SENDERS - 1);
      select (number : 0 .. RECEIVERS);
      if
      :: d_step { commit(port, number); skip }
      :: d_step { prepare(port, number); skip }
      :: d_step { number == 0; step(port); skip }
      :: d_step { number == 0; release(port); skip }
      :: d_step { number <= FIBRES && port == 0; follow(number); skip }
      :: d_step { number <= FIBRES && in_contact[number] && faults == 0; faults++; lose(number, port); skip }
      :: d_step { number <= FIBRES && port == 0 && !in_contact[number]; make_contact(number); skip }
      :: d_step { number == 0 && port == 0 && !restarted; restart(); skip }
      :: d_step { number == 0 && port == 0; end_old_leases(); skip }
      :: d_step { number == 0 && port == 0; come_to_rest(); skip }
      fi;
      d_step { check_every_port(); port = 0; number = 0 }
    }
  od
}
