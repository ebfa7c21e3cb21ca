/*
 * A switch agent and one port of its gNMI device (src/drivers/gnmi). spec/handshake.pml takes it from there.
 *
 * Checked: whenever the agent takes the port for lit, the hardware has it tuned to the peer that the agent wants, and
 * no Set that is on its way will change that.
 *
 * A Set is checked against the election id on entry, and lands later, even after its agent has died or given up on
 * it. The hardware follows the configuration when it likes, and may skip steps. The state follows the hardware in the
 * same way, and its peer may be the configuration's. Notifications come in order, but late, and have no timestamps.
 * The agent may give up on a move whose report is yet to come. Its port then rests: it is disconnected, and is not
 * connected again until the device has acted on that and its state has caught up. A new contact waits for that too.
 * Left out: faults of the device, which cut a circuit whatever the agent does; and a Set that lands later than the
 * device's timeout allows.
 *
 * Each macro tested with #ifdef removes one safeguard; see spec/check.
 */
#define SETS 5
#define CONTACTS 2
#define DARK 0
#define TUNING 1
#define TUNED 2
#define ASKED 3

/* The device. Peer 0 is none. */
byte config_peer, peer, status, shown_peer, shown_status, master;
bool config_open, open, peer_first, marked;
chan orders = [SETS] of { byte, bool };
chan notifications = [2] of { byte, byte };

/* The Set that each contact has under way, and whether it is past the check of its id. */
bool flying[CONTACTS], entered[CONTACTS], flying_open[CONTACTS];
byte flying_peer[CONTACTS];

/* The agent. A restart and a lost contact both start the next contact. */
byte contact, sets, set_peer, light;
bool in_contact, set_open, peer_shown, awaited, lit, doubted, resting;

hidden byte said_peer, said_status;

#ifdef THE_TOKEN_ALONE_IS_THE_ID
#define ELECTION_ID(c) 1
#else
#define ELECTION_ID(c) (c + 1)
#endif

/* A contact that finds the device marked waits for as long as a Set may take. */
#ifdef READ_A_MARKED_DEVICE_AT_ONCE
#define WRITES_ARE_OVER true
#else
#define WRITES_ARE_OVER (!marked || !entered[0])
#endif

/* Marking may fail, so it is a step of its own. A device that always refuses it is always waited for. */
#ifdef SET_WITHOUT_THE_MARK
#define MAY_SET true
#else
#define MAY_SET marked
#endif

#ifdef UNMARK_WITH_A_SET_UNANSWERED
#define MAY_UNMARK true
#else
#define MAY_UNMARK !flying[contact]
#endif

#ifdef REMAKE_WITHOUT_A_REST
#define DOUBT false
#else
#define DOUBT true
#endif

#ifdef A_NEW_CONTACT_ENDS_THE_REST
#define REST_IS_OVER true
#else
#define REST_IS_OVER !resting
#endif

inline make_contact() {
  d_step {
    !in_contact && WRITES_ARE_OVER && REST_IS_OVER;
    doubted = false; resting = false;
#ifndef READ_BEFORE_CLAIMING
    master = ELECTION_ID(contact);
#endif
    do :: nempty(notifications) -> notifications ? _, _ :: empty(notifications) -> break od;
#ifdef ADOPT_BY_THE_STATE_ALONE
    set_peer = shown_peer; set_open = shown_status != DARK;
#else
    set_peer = config_peer; set_open = config_open;
#endif
    in_contact = true; peer_shown = shown_peer == set_peer; awaited = false;
    light = (shown_status == DARK && set_open -> ASKED : shown_status);
#ifdef ADOPT_WHAT_IS_NOT_TUNED
    lit = set_open
#else
    lit = set_open && peer_shown && light == TUNED
#endif
  }
}

#ifdef CHANGE_BEFORE_IT_HAS_SHOWN
#define MAY_CHANGE true
#else
#define MAY_CHANGE (peer_shown && light != ASKED)
#endif

#ifdef OPEN_BEFORE_THE_LIGHT_HAS_ENDED
#define MAY_OPEN true
#else
#define MAY_OPEN (light == DARK)
#endif

inline send_set(p, o) {
  d_step {
    in_contact && MAY_SET && !flying[contact] && sets < SETS && (p != set_peer || o != set_open) &&
        (MAY_CHANGE || o && p == set_peer) && (!o || MAY_OPEN) && (p == 0 || !doubted && !resting);
    resting = resting || doubted; doubted = false;
    sets++; peer_shown = peer_shown && p == set_peer || p == 0 && resting; set_peer = p; set_open = o; awaited = o; lit = false;
    if :: o -> light = ASKED :: else fi;
    flying[contact] = true; flying_peer[contact] = p; flying_open[contact] = o
  }
}

inline enter_set(c) {
  d_step {
    flying[c] && !entered[c];
    if :: ELECTION_ID(c) >= master -> master = ELECTION_ID(c); entered[c] = true :: else -> flying[c] = false fi
  }
}

inline land_set(c) {
  d_step {
    entered[c];
    flying[c] = false; entered[c] = false; config_peer = flying_peer[c]; config_open = flying_open[c];
    orders ! config_peer, config_open;
    flying_peer[c] = 0; flying_open[c] = false
  }
}

#define STATE_PEER (peer_first -> config_peer : peer)

inline give_up() {
  d_step {
    in_contact && !flying[contact] && set_peer != 0 && (light == ASKED || light == TUNING);
    peer_shown = true; light = DARK; awaited = false; doubted = DOUBT
  }
}

inline end_rest() {
  d_step {
    resting && !flying[0] && !flying[1] && len(orders) == 0 && len(notifications) == 0 &&
        shown_peer == STATE_PEER && shown_status == status;
    resting = false
  }
}

inline take_notification() {
  d_step {
    nempty(notifications);
    notifications ? said_peer, said_status;
    peer_shown = peer_shown || said_peer == set_peer;
    if
    :: said_status == TUNED -> light = TUNED
    :: said_status == TUNING -> light = (light == ASKED || light == TUNING -> TUNING : DARK)
    :: said_status == DARK -> light = (light == ASKED -> ASKED : DARK)
    fi;
    if :: in_contact && awaited && light == TUNED && said_peer == set_peer -> lit = true :: else fi
  }
}

active proctype port() {
  if :: peer_first = true :: skip fi;
  do
  :: make_contact()
  :: d_step { in_contact && !marked; marked = true }
  :: d_step { in_contact && contact < CONTACTS - 1; contact++; in_contact = false; lit = false }
  :: d_step { in_contact && contact < CONTACTS - 1 && MAY_UNMARK; marked = false; contact++; in_contact = false; lit = false }
  :: send_set(0, false) :: send_set(1, false) :: send_set(1, true) :: send_set(2, false) :: send_set(2, true)
  :: enter_set(0) :: enter_set(1) :: land_set(0) :: land_set(1)
  :: d_step { nempty(orders); orders ? peer, open; status = (open -> TUNING : DARK) }
  :: d_step { status == TUNING; status = TUNED }
  :: d_step {
       nfull(notifications) && (shown_peer != STATE_PEER || shown_status != status);
       shown_peer = STATE_PEER; shown_status = status; notifications ! shown_peer, shown_status
     }
  :: take_notification() :: give_up() :: end_rest()
  :: assert(!lit || status == TUNED && peer == set_peer && config_peer == set_peer && config_open)
  od
}
